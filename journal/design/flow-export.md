# Alliance status, flow export and the log of floods

**Problem.** An independent tester (a model) ran five alliances as a carrier would. `router list` showed a router without an inside link as
active and online. No metric counted bytes, 22,000 drops wrote no log line, and no collector could see members' packets, because tags hide them.

## `alliance status`

| Option | Result |
|---|---|
| The command reads each router's `/readyz` | The registry does not know metrics endpoints, and those of other networks are behind firewalls. |
| Routers add their health to each lease request | Costs every router bytes for ever, and the answer is up to 3 s old. |
| The leader asks on the connections that it has | Chosen. It costs nothing until somebody asks, and one round trip then. |

The leader waits only for connected routers of this release, so a dead router delays nothing, and a hung one costs 2 s. A border gives both
alliances the same answer, so it counts its failed peers and does not name them. One member's load is of interest to its competitors, so a
key that is limited to a participant gets only that one and the borders.

## Sampling

A worker keeps one countdown. Tagged packets are sampled from the lists of a whole frame group, so an ordinary packet costs nothing, and a
group costs one branch while the export is off. Drops and bare packets already take a path of their own, and have that branch each. A sample is
a copy of 80 bytes into a queue. The control thread parses and encodes it, with a fixed budget per 20 ms, so a small interval under a flood
loses samples and never a lease. A thread of its own would have needed a lock for the names, and for a gateway's table.

I first wanted to classify the selected packet again, which would have needed no knowledge of the later stages. It would also have missed
every verdict that is not one of `Rules`.

## The records

The project has no enterprise number, and collectors ignore private elements anyway. So the peer and the drop reason are interfaces, with
names in an options record, as tunnels and discard interfaces are on other routers. Every collector can group by those.

nfdump 1.7.1 decided the rest. Each of these was found by a failing test, and confirmed in its source:

| Expected | nfdump 1.7.1 | Consequence |
|---|---|---|
| It reads `forwardingStatus`. | Only from NetFlow 9. It also cannot filter by a range of interfaces. | Records also have `flowDirection`, and tshark checks the status. |
| It reads `samplingInterval` with `samplingAlgorithm`. | Only without it | The options record has the interval alone. |
| It reads `interfaceName`, with the interface as the scope. | Only a scope, the interface again and `interfaceDescription` | That layout |

libfixbuf's own UDP exporter blocks, so it writes to memory and the router sends. Without its automatic mode it refuses to export templates,
and with it, it overwrites a full message. The encoder switches the mode for the templates only.

## Floods

A fixed threshold of 1,000 drops per second is crude, but a threshold relative to the forwarded traffic would be silent on a busy border. The
end needs 10 s below half of that, so that a pulsed attack writes two lines and not hundreds. The counters are read when the control
thread wakes anyway, so an idle router has no new timer.

## Figures

`alliance status` took 72 ms (worst of seven: 82 ms) in a region of 303 routers, and `router list` 49 ms.

**The cost of sampling.** One saturated DPDK worker changed its interval every 80 ms, in random order, with the encoder in the same process, on an idle machine.
Cells are the median and the quartiles of the rate relative to that without sampling, over 48 rounds or more.

| Role | Without sampling | One in 1,000 | One in 100 |
|---|---|---|---|
| Ingress | 3.05 Mpps | 1.014 (0.934 to 1.076) | 0.988 (0.949 to 1.073) |
| Border | 2.81 Mpps | 1.033 (0.967 to 1.083) | 1.014 (0.950 to 1.140) |
| Egress | 3.82 Mpps | 0.998 (0.957 to 1.025) | 0.993 (0.956 to 1.032) |

No median shows a cost of 2%, but their standard error is 1 to 2%. On a busy machine, the same method had given medians from 0.80 to 1.33.
