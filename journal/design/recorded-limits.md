# Outcomes of the losses and limits that release 0.3.0 had recorded

The manual and this journal admitted the cases below. Each that breaks a promise is a bug, so each needs an outcome.
"No fix" rests on the stated argument, and not on a run. "Open" without a remark means that nobody has examined the case again.

## Spoofed or wrong delivery

| Case | Outcome |
|---|---|
| Both owners of a transfer deliver under protocol version 2 | [No fix](../bugs/upgrade/transfer-duplicates-at-version-2.md) while a node may run 0.2.0 |
| Two routers of a member deliver one packet around a failure | No fix. Delivery and acknowledgement are two sends, and a sibling cannot tell between which a router failed. |
| A late switch time duplicates packets in a transfer | Fixed while one sibling is ready |
| A gateway loses its filters | Fixed for one filter beside an IPsec policy. No fix if root removes both. |
| A hypervisor stops a router's clocks | No fix. Until the first lease reply, its inputs equal those of a run without a pause. |
| Forged sources reach node ports and routing sessions | Narrowed to listed and approved endpoints. No fix for those, because a first lease needs them. |
| A gateway's upstream addresses and a DPDK host device are not validated | [Fixed](../bugs/gateway/own-upstream-address-not-validated.md) on TUN gateways and [host devices](../bugs/dpdk/host-device-not-validated.md). Another network's address is no destination of the member. |
| A provider's sources on an interior link are not validated | No fix. The provider's hosts reach that link without passing any router that could tag their packets. |
| Tunnels are not inspected | No fix for one that ends behind the router, because it can be encrypted. A tunnel that ends on a TUN gateway is validated if it is a listed link, and is not forwarded otherwise. |
| An inside host sends with a DPDK link's address | [Fixed](../bugs/gateway/inside-host-uses-link-address.md) |
| A provider trusts a customer that has no router | Fixed |
| A removed owner sends within its lease | No broken promise |
| Recovery reorders packets | No broken promise |
| Addresses that are on trial or excluded can be spoofed | No broken promise. An administrator has asked for that. |
| `deliver_bare_without_lease` passes a new member's addresses | No fix. Without a lease they look like a non-member's. |

## Lost saved data

| Case | Outcome |
|---|---|
| A faulty leader forks the history with a stale replica | No fix. Two majorities of three can share only the faulty replica. |
| Followers do not verify audit pages | Fixed |
| A recovery without borders needs `--force` | [Fixed](../bugs/recovery/borderless-recovery-needs-force.md) while one replica runs |
| A forced recovery omits changes | Fixed for a surviving disk. No fix once every copy is lost. |

## Lost packets

| Case | Outcome |
|---|---|
| 3 packets before the end of a leave, in three sites | Not reproduced on one machine, in two runs of the history checker with 24 million packets. Three sites were not run again. |
| 4 packets when a border dies 0.2 s after a member's router | Not reproduced by `DoubleFaultTest` on 12 new seeds, or by 180 s of the same history seed |
| A starved border fails after another fault | Fixed |
| A second border fails after a rewind | Fixed |
| 14 packets after an only router's restart, with 10% loss on a link | Not reproduced in the simulation on 101 seeds |
| Rare losses in simulated overlapping faults, capped links and overloads | Fixed for [busy borders](../bugs/paths/busy-border-with-loss-and-stall.md) and [lossy links](../bugs/paths/seven-losses-in-a-row.md). [Open](../bugs/paths/rare-losses-under-rate-limits.md) for some overloads and caps. Bounds on delay and on a border's share still fail on some seeds. |
| Routers with one worker lack the speed for 2 Mpps, or beside a flood of 10 Mpps | Open. It needs faster code. |
| Six socket routers lose packets at 2 Mpps | Open. It needs more CPU time: see [below](#where-six-socket-routers-lose-packets). |
| Four DPDK borders lose packets just above their limit | No broken promise, because that traffic exceeds the capacity. The size of the loss is unexplained, and was not measured again. |
| Hundreds of routers on a few CPUs lose packets | No broken promise, because that traffic exceeds the host's [reliable capacity](../../docs/congestion.md#measurements). |
| A light member loses packets in an overload's first seconds, or behind a long queue | [Fixed](../bugs/paths/light-member-loses-before-limit.md) for the first seconds. Behind a long queue, `IsolationTest` lost nothing on 12 new seeds. |
| Flows oscillate between borders | Fixed for full links with a long round trip. [No longer seen](../bugs/paths/large-flows-overload-borders.md) for flows of half a border's capacity. |
| A stall on a one-CPU host moves flows for 20 s | No broken promise. Moving a flow loses no packet, and the manual states the 20 s. |
| More workers lose more behind a one-thread tunnel | No broken promise. The datagrams exceed that thread's capacity, and [fewer workers](../../docs/scale.md#more-workers) send fewer. |
| One packet after a host of each alliance and a second border fail | Not reproduced by `PowerLossTest` and `SecondRewindTest` on 12 new seeds. The lab was not run again. |
| Packets vanish on narrow paths at 30,000 packets/s, and one earlier run broke the loss bound | Not reproduced in 100 s of random faults at that rate. A [lossy narrow path](../bugs/paths/mtu-black-hole-on-lossy-path.md) did lose packets, and is fixed. |
| An isolated router stops forwarding | No fix. It cannot tell a partition from a partition with a removal. |
| A router with an empty disk needs its registry | [Open](../bugs/registry/empty-disk-needs-a-replica.md) only while all three replicas are down |
| New address space waits for every alliance | No fix, because an unreachable one would accept spoofed packets. Fixed for borders that are only cut off from their registry. |
| A cut-off border drops a new prefix for 3 s | No broken promise. New addresses may be dropped for 20 s, and from version 4 `prefix add` [waits](../bugs/addresses/prefix-add-exits-early.md) for that border. |
| Packets expire after 1.5 s without a path | No fix. An outage can outlast any buffer, and no router may deliver an expired packet. |
| A seed expires within a cut-off router's lease | Fixed |
| A dead router loses 0.3 to 0.6 s of routed traffic | No fix. Its neighbours need that time to detect it. |
| Route copies omit metrics and encapsulation | Fixed |
| Third-party relays, MPLS and PPPoE are dropped | No broken promise. A relayed packet has a member's address without a tag, and an uninspected frame may have one, so the first promise demands the drop. |
| Tagged TCP gets less of a full link than native TCP | No broken promise. None covers the shares of a full link. |
| One ping after `lab up --tun` | Not reproduced in 12 first pings at a load average of 57 |
| A node polls in a busy loop without a lease | Not reproduced in 4 variants on 32 seeds |
| Slow withdrawal, and 5 lost packets in a DPDK restart, with 28 testbeds at once | Not reproduced in 14 runs at a load average of 22 |
| A set-up under FRR invalidates a next hop | Not reproduced by `test_set_up_under_running_frr_keeps_its_next_hops` |
| Member routers of 0.2.0 beside upgraded borders; the old address of `zm-inside` | Fixed |
| No rewind when both ends lack CPU time | Fixed. The rewind follows 1 s of silence (`StarvedRoutersStillRewindAfterAPowerLoss`). |

## Crashes and waits

| Case | Outcome |
|---|---|
| A router stalled for 45 s in a rolling upgrade | Its probable cause, a blocked log file, is fixed. |
| A join finds no leader among 3,000 busy members | [No broken promise](../bugs/registry/join-finds-no-leader.md), as reproduced with 375 members. The message of `lab join` misleads. |
| An uncertified snapshot, and three deadlocks of a replacement | Fixed |
| A replica restarts while another is down | [No fix](../bugs/registry/restart-with-replica-down-stops-changes.md) |
| A removal stays unconfirmed after two failures | [Open](../bugs/registry/removal-stays-unconfirmed.md) in part |
| A saved removal does not reach the witnesses | [Fixed](../bugs/registry/removal-misses-cut-off-borders.md) while any router connects them to the registry |
| DPDK on a physical card | Open. No card is available. |
| The watcher exits without file descriptors | Fixed |
| Probes sustain an overload of busy routers | No loss is known. By the code, a route with traffic probes each failed or unready router at most every 100 ms. Their CPU time was not measured. |

## Trust and status

| Case | Outcome |
|---|---|
| A forged datagram spoils a GRO batch | Not reproduced by `test_forged_datagram_in_an_offloaded_batch_costs_no_genuine_packet` |
| A modified router poses as many origins | No broken promise. It forges no address, and only gets more of an overloaded hop. Fairness was never promised beside a modified router. |
| A border forges the addresses that it serves | No broken promise. Tag replacement implies that trust. |
| One faulty replica halts changes | No fix. Tolerating it takes four replicas. |
| One faulty replica misreports, chooses witnesses or confirms early | [Fixed](../bugs/registry/one-replica-misreports.md) for a change that is not saved. No fix for an early confirmation or an outdated listing. Open for a false one. |
| A stranger's endpoint gets probes, and metrics are public | No broken promise |
| Siblings use up the limit on exclusions | Fixed |
| A flood of the accept queue | Fixed |
| Signing keys of small order | Fixed |
| A gateway's first IPsec policy applies late | Fixed |
| A trial behind a firewall | Fixed, except for a known issue |
| A join races with a withdrawal | Fixed |
| AF_XDP does not count a full ring | Fixed |
| `unacknowledged` counts delivered packets | No fix. A sender without acknowledgements cannot tell a lost packet from a delivered one, and leaving it uncounted would hide losses. |
| A follower names the old leader | No broken promise |
| A wrong `outside`; a truncated members file | Fixed |

## Loosened tests

| Case | Outcome |
|---|---|
| Second copies around a member router's failure are excused | Kept, because the copies have no fix |
| Smaller bursts in `WorkerPortTest` | Restored. Its overflow and retention bounds are open. |
| No test of a cold DPDK router | Restored, as a long test that [needs an idle machine](../bugs/tests/cold-router-test-on-busy-host.md) |
| Bounds of `AttackTest` and of repeated stalls; the wait for BFD timers; the simulation's ownership check | A model that did not make the changes found nothing to restore. |
| A lower load on blocked paths | Restored |
| Loss became a skip after a clock step; the life-cycle test allowed loss | Restored |
| Failing long tests at high rates | Marked as expected failures |
| The history checker keeps border faults 3 s apart | Open |

## Where six socket routers lose packets

These runs of 12 s had two workers per router, on 15 CPUs that other programs kept busy.

| Packets/s | Not delivered | Dropped by the first router's sockets | Other drops |
|---|---|---|---|
| 300,000 | 0 | 0 | None |
| 800,000 | 0 | 0 | None |
| 800,000 | 23,328 | 23,328 | None |
| 800,000 | 832,658 | Not recorded | 41,307 `expired_timestamp` at the last router |
| 2,000,000 | 4,382,545 | 4,359,456 | 23,089 `unacknowledged` at the first router |

The first router's input overflows while it waits for a CPU, and no router has a copy of those packets. Resends recovered the overflows at the
later routers. They were 15% of the first router's output at 2 Mpps, so they add to the shortage. An idle machine was not available.
