# Signals: control messages that travel hop by hop

## The problem

Filters, traces and the offers of direct peers each need a message between routers that share no key. Only the hierarchy can authenticate it, and
each border must check something about it. Three mechanisms would have had three rate limits, three ownership checks and three ways to avoid a dead border.

## The design

A signal is the optional record `0x07`, alone in an acknowledgement datagram. The first worker verifies it like any datagram, applies a token bucket for the
sender's participant and the kind, and queues it. The control thread runs `SignalRouter` and the handlers, and queues their output for that worker.

| Choice | Rejected | Reason |
|---|---|---|
| In tagged datagrams | The control connections | Member routers accept no connection, and a trace must meet the firewall that a packet meets. |
| Acknowledgement datagrams | Data datagrams | A filter matters most during an overload, when the data queue is full. Data is also retained and resent, which no signal needs. |
| Handlers on the control thread | On the workers | They allocate, and read the states. A trace's round trips thus include two thread switches per hop. |
| One worker | A queue pair for each | A sender could choose the worker, and so multiply its rate limit by their number. |
| The rate limit before the queue | In the handlers | One member would fill the queue, and displace the others' signals. |
| The rules for an empty packet route a signal | A lookup of its own | Transfers, shares and embedded addresses then need no second implementation. The source is also checked on trial, where a packet's is not. |

A route that carries only signals has no acknowledgements, so a dead border would stay selected. Each routed signal therefore probes its next hop, at most
every 100 ms. With one dead border at each of four levels, `AvoidsDeadBordersWithoutPackets` loses no signal after 10 s.

Signals use the epoch key. A copy can therefore be accepted again within 1.5 s of a restart. An offer has its own challenge, and a repeated rule or trace changes nothing.

## Traces

One request gives all hops, because each router answers and forwards it. A hop limit as in traceroute would need six requests, and could mix paths.

The first plan routed replies by their addresses. That fails in the cases for which a trace exists: a border without a route or a lease cannot answer. Replies
therefore return by labels, which each router keeps for 3 s. A label is a hash of a secret and a counter, so that no other peer can add replies.

The request carries the packet's lane, so the first worker selects the routers that the packet's worker would. They can differ while workers have different views
of a border's load or distance, and on a route's first packets, which take the first router that answers. `TakesTheRoutersOfARealPacket` compares 50 flows.

A border that reaches no router of the next participant relays a packet through a sibling, and so does a request. For a dead destination, that added a hop which said
nothing, and made the count of hops depend on the number of borders. A relay that gets no further is omitted. The first version always chose the same sibling, which
could be cut off too.

A request for a direct peer first checked only the channel of its lane. Only the first channel is probed, so with several workers one seed in five kept a dead link selected.

A contact is checked where it is configured, and again by each router that passes it on. One function of fmt decides what is printable, which also excludes the
characters that reverse the direction of text.

## Figures

`python3 -m bench.scale.signals --shape 5x4x25` ran 500 members, 75 borders and 78 replicas on 12 CPUs that other work shared.

| 200 traces between random members, in each of two runs | Median | 90% | Last |
|---|---|---|---|
| The command, with the start of its process | 35 and 33 ms | 57 and 61 ms | 132 and 171 ms |
| The round trip to the last hop | 4.9 and 4.0 ms | 10.2 and 6.6 ms | 27 and 14 ms |

No lab of 3,000 members has been run. A trace passes six routers whatever the federation's size.
