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
  20 set-ups failed, and 0 of 14 without a gateway. FRR's `bgp_interface_address_delete` clears a session's next hop when any link
  reports the removal of that address, and `zm-inside` had a copy of it. An explicit next hop in the example hid that (0 of 14).
  The copy is now [gone](gateway.md#failures-and-wrong-guesses), and the example uses `next-hop-self` again.

## Five IPv6 packets in a rolling restart

With 28 testbeds at once, one rolling restart of DPDK routers lost 5 IPv6 packets. We suspected that BIRD 2.0.12 replaces an
IPv6 route by a deletion and an addition. That was wrong: `nl_allow_replace` permits a replacement for every route with a
gateway, and `ip monitor` showed no deletion in 144 restarts. Four testbeds on four CPUs then showed two other faults.

**A starting router was not withdrawn.** One of those 144 restarts lost 10 packets of five IPv6 flows. The workers had started
0.8 s before the router had read its state and made its first decision. The sessions came up in that time, and routing moved to
a router whose lease arrived 25 ms later. A router now starts withdrawn. The test
holds the router in that phase with a named pipe in place of its state file. The next 144 restarts lost nothing.

**BIRD sent routes late.** Its main loop misses an event that a timer or its work list has scheduled, and then sleeps for up to
3 s. Version 2.17 does not. A sibling withdraws 5 s after this router is ready, so that delay uses up most of the margin.
A keepalive each second wakes both ends.

| Example | Restarts | Latest return of the IPv6 route, after `/readyz` | Later than 1 s |
|---|---|---|---|
| Before | 72 | 3.5 s | 10 |
| With `keepalive time 1` | 72 | 0.3 s | 0 |

With a process that also created and deleted 400 links in a loop on those CPUs, BFD timed out on every link, also on links
without a router. Those runs show nothing about the product.

## A slow withdrawal on a busy host

With 28 testbeds, killed TUN routers took 1.7 to 2.6 s in 6 of 11 runs. We suspected the kernel's RTNL lock, which all namespaces
share, and `strace` confirmed it. Four processes created and deleted 600 links each in a loop. The watcher then waited up to
0.28 s in each of five netlink calls: in the check that was under way, while it copied routes, and in the check that
loaded the block. It also read the last heartbeats late, which moved their deadline. The block came 1.2 s after the kill.

| Option | Weakness |
|---|---|
| Fewer requests before the block | The check that is under way still waits, and on Linux 6.1 every dump takes the lock. |
| A set element with a timeout, which a packet of the router refreshes | It covers silence, but not a router that reports a failure. |
| A second thread that follows the heartbeat and fills an nftables set (chosen) | The daemon can now delete its routes before they are copied. |

The watcher therefore takes a snapshot each second of the routes to the replicas, the default routes and the session count. A
drain still copies first, since it must lose nothing. Six alternating runs under that load gave these outages. The
neighbours' daemons share the lock in the testbed, which is the rest of the delay.

| Watcher | Outages, s |
|---|---|
| One thread | 0.64, 0.74, 0.83, 0.86, 0.95, 1.05 |
| Two threads | 0.51, 0.51, 0.52, 0.66, 0.77, 0.79 |

## Probes and copied routes in 0.5.0

The router also follows the routes to the destinations of its tagged packets, about 100 per second. A sibling delivers the
packets for a destination without a route to the inside, or passes them on or back if it lacks that route too. The first ones are
[lost](../../docs/known-issues.md).

| Router | How it finds the routes |
|---|---|
| TUN | The watcher asks the kernel. |
| DPDK | It sends the edge router 40 ICMP probes per second and IP version, and up to 200 for those destinations, with a hop limit of 2. A probe that returns has taken the default route. Let the edge router forward ICMP type 253 and ICMPv6 type 100. One more probe per second has a hop limit of 1. If the edge router stops answering those, a discard route has replaced its routes, and a sibling takes over after about 8 s. The router remembers earlier answers, so delete `DATA/probes` and restart it if you switch them off. |

A daemon on a TUN gateway deletes its routes when its sessions end. The router could then no longer reach its registry, and
would never get another lease. The watcher therefore keeps copies of these routes during a withdrawal:

- the default routes;
- the routes to the replicas and to the router's peers;
- about 2,000 further routes of each link. A gateway with a full table thus needs a default route too.

The copies have the metric 4290007301, so every other route to the same prefix precedes them. The watcher blocks nothing
while the host has no route to its registry.

A copy must not hide a working route to a shorter prefix through a link of the same side. The watcher deletes such a copy when its
link loses the carrier, or 3 s after the first session has returned.

After a withdrawal, such a gateway's `/readyz` fails until the host has as many BGP sessions as before, for at most 2 minutes.
The watcher then deletes the remaining copies.
