# The router's own memif driver

## Problem

Six DPDK routers in series lost a quarter to a half of 2 Mpps ([wire-time.md](wire-time.md)). A lab's links are memif devices, and
DPDK 22.11's driver took 42% to 62% of a router's time on them. It copies each frame without a prefetch, so every line costs a full
memory latency. Its zero-copy mode, which stands for a card in the benchmarks, reads both lines of each mbuf to refill and to free.

The overload then sustained itself. Acknowledgements shared a ring with data, so a router that was behind discarded data to find them.
Its predecessor resent that data, became slower, and discarded too.

The driver also trusts the other process. It follows any region index and offset in a descriptor, and unmaps the rings while a worker is
inside a burst. The router had to interpose a function of DPDK to survive a client's exit.

## Options

| Option | Result |
|---|---|
| Replace only the burst functions | The prototype did so, and gained 1.3 to 1.6. It needs the layouts of three private structures, which Debian's headers omit. |
| Write an ethdev driver | It needs the same private headers. |
| A `Device` of our own that speaks the protocol | Chosen. The handshake is 300 lines, which the benchmark's card now shares. The interposition and the reconnection through DPDK's interrupt thread are gone. |
| Read frames in place, in the shared memory | The prototype saved 80 ns at ingress. Rejected: the other process could change a packet between its validation and its tag. |

The driver copies with a prefetch 48 lines ahead, and writes with streaming stores. `memif-load` keeps DPDK's driver, so every lab test
also checks that the two work together.

Two of our programs recognize each other by the name in the handshake, and then add one ring for acknowledgements. A worker discards no
data where acknowledgements have their own queue. Acknowledgements also overtake the output that waits for a full ring.

## Measurements

Six routers at 2 Mpps, on 11 CPUs of a busy machine:

| Variant | Loss |
|---|---|
| Release 0.4.0, 22 s | 25.6% |
| This driver, 22 s | 0.08% |
| This driver, 4 s, with rings of 2^14 and of 2^10 slots | 0 and 0. The profiles do not differ. |
| A prefetch into each output buffer's page, for its TLB entry, 4 s | 0. The profile does not differ. |
| Cached stores after a write prefetch, with rings of 2^10 slots, 4 s | 62% |

I expected that a small ring with cached stores would keep the frames in the level 3 cache. That one run collapsed instead, and a fifth to a
third of its time then went to page faults of the growing retention. The likely cause is that the virtual CPUs share no cache, so the reader
fetches each line from the writer's core. With streaming stores the ring's size does not matter, so the prototype's packing of frames into
a small area was not built.

A streamed frame is padded to a whole line. Without care, the padding is the rest of an earlier packet in the same mbuf, so the driver
writes zeros.

## Checks

Each descriptor is loaded once, and must lie inside a region. A frame with an invalid one is dropped and counted. A counter that claims
more slots than the ring has counts as no progress. The handshake checks each region against the size of its file, and each ring against its
region. It runs on a thread of its own, so a silent client delays no other.

One hole remains: a client can shrink its file after the handshake, and the router then gets `SIGBUS`. The server cannot require a seal,
because the memory of DPDK's zero-copy client cannot be sealed. The manual therefore tells operators to restrict the socket.

## Cards

The same two savings apply to physical drivers. The router enables `RTE_ETH_TX_OFFLOAD_MBUF_FAST_FREE`, and frees its own buffers without
reading their second line. Both require that a buffer has one segment, so the port joins a chain before it parses it.
