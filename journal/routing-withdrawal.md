# Withdrawal from routing

## Problem

Readiness moved only tagged traffic. In the testbed with BIRD and BFD, release 0.2.0 kept all sessions up when a TUN router
was killed or any router was drained. A router without a lease lost its traffic for as long as that lasted.

## Options

Only the last was built. The others were rejected from the daemons' and the kernel's behaviour.

| Mechanism | Weakness |
|---|---|
| Switch the links off | It cuts the path to the next lease, and loses the packets in flight. |
| A sentinel route on which the daemon's announcements depend | Only originated routes can depend on it, and it does nothing for a hardware router behind a DPDK router. |
| A hook that reconfigures the daemon | Each daemon needs a script, and the watcher needs access to its socket. |
| Block BFD alone | BGP reconnects without BFD. |
| Block the routing sessions, and keep forwarding (chosen) | Sessions must reconnect afterwards, and a daemon on the gateway loses its routes. |

`docs/routing.md` has the figures. A TUN gateway needs about 0.25 s longer than DPDK for a dead router, because the watcher
must first miss the heartbeat.

## Consequences

- A router withdraws only while a sibling answers that it is ready. A withdrawal that isolates it therefore ends.
- That is not enough when the sibling is on the same LAN. The watcher copies the daemon's routes, and blocks nothing while the
  host has no route to the registry.
- The decision has its own thread. A long state installation on the control thread would look like a hang on all of a member's
  gateways at once, and a hung worker blocks that thread.
- We first planned to report a returning router as unready until its sessions had had time to start. Its failed sibling
  could then not pass packets to it. The wait is therefore on the other side: a planned withdrawal starts 5 s after the
  sibling has become ready.

## Wrong guesses

- The first test of a hang passed on 0.2.0, because the resumed router delivered its backlog. Late packets now count as lost.
- The FRR drain test failed in 3 of 14 runs, and we suspected the withdrawal. The other gateway's IPv6 route had been missing
  from the start: BIRD rejected an IPv4-mapped next hop from FRR. We blamed FRR's start, but delaying its sessions made it worse: 12 of
  20 set-ups failed, and 0 of 14 without a gateway. FRR clears a session's next hop when any link reports the removal of that
  address, which points to the copy on `zm-inside`. With an explicit next hop, 0 of 14 failed. The example sets one.
