# Assumptions about libraries and the kernel

## Problem

Tests exercise a dependency only as its caller expects it to behave. So each call was read against
Debian's source of libraft 0.22.1 (equal to upstream's tag), SQLite 3.40.1, OpenSSL 3.0.20 and
Linux 6.1.176, and against the headers of Zstandard 1.5.4 and msgpack-cxx. Measurements ran on Linux 7.3.

## Mismatches

| Assumption | Behaviour | Effect | Remedy and test |
|---|---|---|---|
| An IPv6 source is never an IPv4 address | Linux gives a UDP datagram from `::ffff:a.b.c.d` to a dual-stack socket, and sends the reply to `a.b.c.d` | A bare IPv6 packet could claim a member's IPv4 address, against P1 | That /96 is always protected. `SpoofedIpv4Mapped` |
| An ICMP error fails one send | `sock_dequeue_err_skb` sets the pending error again whenever the queue is read | With one dead peer and a second thread reading errors, a live peer lost 4,229 and 4,428 of 160,000 datagrams | Only the prober's socket queues errors; then 0 and 0. `UnreachablePeerLeavesNoErrorThatCouldFailAnotherSend` |
| A queued error means unreachable | Path MTU errors are queued too | A healthy peer became suspect | Only other errors counted, until [recovery](recovery.md) replaced that check and its test |
| A sent datagram leaves the socket's buffer | Up to 208 KiB per unresolved neighbour stay charged to it | With `wmem_max=212992`, three dead peers on the link cost a live one 939 of 1,000 datagrams; two cost none, nor did three at 4 MiB | The package raises the limit |
| An append request may be shortened | libraft counts all of its entries as sent | Five entries of 1 MiB took 610 ms to commit at a 2 ms round trip | Each acknowledgement sends the next part: 10 ms. `BatchOfSeveralRequestsCommitsWithoutWaitingForHeartbeat` |
| SQLite's message names the cause | Only for `ENOSPC` in a write; otherwise it is "disk I/O error" | A quota looked like a failed device | `FailedWriteNamesItsCauseChangesNothingAndCanBeRepeated` |
| Synchronizing a new directory's parent makes it durable | Not if the parent is new too | By POSIX only; not reproduced | Every new entry is synchronized |

Options that were rejected:

- `sqlite3_system_errno` is the documented way to get the cause. It passed the test with a large write,
  and returned 0 for a small one, which fails inside `COMMIT`. The store reads `errno`.
- Retrying a send until no ICMP error is pending would keep the workers' failure hints, but a flood of
  errors would then stall a worker. The price of the chosen remedy is that the kernel no longer reports
  to a worker a datagram that the device's queue drops.
- Splitting a long append request into several at once is simpler than continuing it, but would send up
  to 16 MiB to a silent follower with every heartbeat.

## Confirmed

| Dependency | Checked |
|---|---|
| libraft, ownership | It frees a received batch unless it sets `RAFT_UPDATE_ENTRIES`, also on `RAFT_SHUTDOWN`; the caller frees its barrier; every step that takes a configuration frees or keeps it; `update.messages` is valid until the next step only |
| libraft, assertions | Debian builds it without them. Those on terms, `prev_log_term`, the order of entries, votes, rejections and a second leader are guarded in `decode_peer_message` and `RaftEngine`. [consensus.md](consensus.md) lists the other workarounds. |
| libraft, order | The vote is stored after every step, whatever the flags; nothing is sent or applied before the flush; time never decreases |
| SQLite | With `synchronous=FULL` a commit synchronizes the write-ahead log, and its directory when the log is new; a failed automatic checkpoint does not fail the commit; a failed statement can leave the transaction open |
| OpenSSL, TLS | The verify callback replaces chain validation only, and the state machine still requires CertificateVerify; `SSL_get_error` needs an empty error queue; a missing certificate gives a null key |
| OpenSSL, keys | X25519 fails on an all-zero result (`keys_test.cpp`). Ed25519 accepts public keys of small order, for which anyone can sign; connections and public files [refuse them](../bugs/validation/small-order-keys.md). |
| GMAC | The kernels equal OpenSSL at every payload size to 2,100 bytes and at 65,535. The nonce has the form of RFC 5116, section 3.2, but its fixed field is random: n streams under one 10 s key collide with probability n² / 2⁶⁵. The text of SP 800-38D was not available. |
| Zstandard | A prefix applies to one frame; single-pass decoding has no window limit, and the declared size is bounded before allocation |
| MessagePack | `unpack` allocates an array by its declared size, hence the counting pass |
| UDP offload | GSO is refused with `EIO`, `EINVAL` or `EMSGSIZE`; GRO joins at most 64 datagrams, by addresses and ports alone, so a forged datagram with a sender's port can take that batch to the wrong worker |
| `SO_REUSEPORT` | The program sees the UDP payload, and an index out of range falls back to the hash |
| TUN | A read never reports more than the buffer's size; `csum_start` and `gso_size` are zero unless they apply; a deleted device gives `EBADFD` |

## Second reading: tunnel, gateway and DPDK

The code that was added after release 0.1.0 was read against the text of RFC 2983, 3168, 6040, 8215 and 8899, against
the tags v0.22.1 of libraft and v22.11 of DPDK, and against `fib_rules.c`, `nft_dynset.c` and `nf_dup_ipv4.c` from
several versions of Linux. The XFRM requests were not compared with the kernel's source.

| Assumption | Behaviour | Effect | Remedy and test |
|---|---|---|---|
| An nftables `update` succeeds | A set without a size holds 65,535 entries, and the rule then stops | A scan of the gateway's high ports could fill `control_connections` through the resets | Resets and SYN-ACKs add no entry. `test_inbound_connections_take_no_entry_from_the_routers_own` |
| The ECN fields of fragments combine by OR | ECT(0) and ECT(1) give CE | A false congestion mark | `ReassemblyTakesTheMostSevereEcnField` |
| Any large packet may get Packet Too Big | An ICMP error must get none | An error about an error | `AnswersNoIcmpErrorWithAnother` |
| A new leader means a new connection | A replica can be elected again while a router is paused, and has then forgotten its report | A trial waited for ever for a running router | `RouterReportTest` |
| An acceptance concerns one transfer | It is a set of addresses, and covers a nested prefix whose transfer began later | That prefix moved before every router knew of its transfer | `NestedTransferDoesNotUseTheAcceptanceOfACoveringOne` |

These differences remain.

| Source | Difference | Reason or effect |
|---|---|---|
| RFC 8899, section 5.1.1 | A probe times out like data, well below 1 s, and the search repeats after 60 s instead of 600 | A wrong result only splits packets for a minute. |
| RFC 2983, section 4.1 | All traffic classes share one replay window | A datagram that over 8,128 others overtake is refused and resent. |
| RFC 8215, section 5 | It forbids assumptions about the layout of `64:ff9b:1::/48` | The layout is inferred from the zero suffix, so a source with another suffix is read as a /96. |
| RFC 6040, section 4.2 | Unused combinations are not logged | The one that drops is counted. |
| `dup` | It sets Don't Fragment | This concerns only packets for the gateway's own addresses. |
| DPDK, `net_af_xdp` | `imissed` has `rx_dropped`, but not `rx_ring_full` | Frames that find the ring full are not counted. |

Three findings in DPDK were fixed from reading alone. The pool's default ring is not preemptible, so it now uses
`ring_mt_rts`. Faulty frames (`ierrors`) had no counter. `net_af_xdp` writes past the statistics of 16 queues, so it gets no more.

libraft behaves as the newer workarounds assume. `electionStart` keeps the term while `in_pre_vote` is set and clears
the votes, a reply of the other phase is ignored, and `raft_set_election_timeout` draws a new timeout without
restarting the timer.

One of 3,100 schedules of a root without children failed the simulation's check of ownership. The old owner of a
transfer is removed one revision after the move, while a router is two revisions behind. That router lets the
removed member send, which P4 allows for 20 s. The check now allows exactly that case.

## Third reading: netlink, nftables, XFRM and TUN

The gateway and the TUN queue were read against Debian's source of Linux 6.1.197 and nftables 1.0.6, and the examples against
BIRD 2.0.12 and FRR 8.4.4. Fragmentation was read against the text of RFC 791, and the rebuilt pipeline's decapsulation against
figure 4 of RFC 6040. The MTU search and the traffic classes were compared with the second reading's notes only.

| Assumption | Behaviour | Effect | Remedy and test |
|---|---|---|---|
| Whatever arrives on `zm-inside` has been validated | A packet that the host decrypts keeps the device of its outer packet | An IPsec peer could send any source past the router, against P1 | `test_policy_tunnel_takes_no_packet_past_the_router` |
| A netlink request returns at once | It can wait for the RTNL lock, and so can libnftables whenever it resolves a link | A [late withdrawal](routing-withdrawal.md#a-slow-withdrawal-on-a-busy-host) | `test_sessions_end_while_the_check_of_the_host_hangs` |
| A second link may have a copy of an address | FRR identifies a next hop by the address alone | IPv6 routes without a valid next hop | `test_devices_get_no_copy_of_an_address` |
| The kernel splits at the segment size that we give it | `virtio_net_hdr_to_skb` raises a size below 8 | Tiny TCP segments were delivered with other boundaries | `CoalescingStopsAtEachLimit` |
| Every fragment has the whole header | Options without the copied flag belong in the first only | Record Route and Timestamp were repeated | `OnlyTheFirstFragmentHasOptionsWithoutTheCopiedFlag` |
| A request fits into 512 bytes | `RTA_MULTIPATH` takes 28 bytes for each IPv6 next hop | A withdrawal did not copy a route with about 16 next hops | The buffer grows. There is no test. |

| Dependency | Confirmed |
|---|---|
| XFRM | A zero field leaves that default policy alone; an update replaces the policy with the same selector and mark, whatever its priority, so the old one is deleted first; the lowest priority wins across the hashed and the inexact policies; a policy matches only packets with its `if_id`; `disable_policy` applies by the arriving device when forwarding |
| Routing rules | A deletion treats a zero mark mask as a wildcard and takes the first match, which is the old rule because a new one follows those of its priority |
| Netlink dumps | The final message has the error number, and can be the one that reports an interruption |
| nftables | Setting an IPv6 source updates the ICMPv6 checksum; setting the MSS only lowers it; a terse listing omits the elements of named sets only; `dup` decrements the hop limit before routing |
| libnftables | Contexts share the link cache, and freeing one releases it, so the calls take a mutex |
| TUN | Without `TUN_F_TSO_ECN` no large packet has CWR; only TCP is offloaded; closing a queue takes the RTNL lock, so a killed router's carrier is no fast signal |

Two differences remain. libnftables exits the process if it cannot open a netlink socket; systemd then restarts the watcher, and
the host stays closed. A copy of a route omits its metrics and its encapsulation.

## Third reading: libraft

`RaftEngine` and its callers were read again, against every file of libraft's tag v0.22.1 that `raft_step` reaches
with a fixed configuration: elections, replication, progress, the trail, timeouts and the handlers of each message.
The reading found no fault, so it changed no code.

| The engine assumes | libraft |
|---|---|
| A snapshot needs no disk, because a persisted event follows at once | `snapshot.installing` is set only between those two steps. It would otherwise drop entries and refuse votes. |
| The log in memory equals the trail | `RAFT_SNAPSHOT` with no trailing entry removes exactly the compacted prefix. `TrailRestore` removes every entry, as `install_snapshot` does. |
| A request never starts before the leader's snapshot | `replicationProgress` sends a snapshot, or a heartbeat at the snapshot's position, when it lacks the previous term. |
| A snapshot event has a new index | `TrailSnapshot` asserts that. `is_compaction_due` needs an applied entry, and the newest snapshot is restored before it is asked. |
| A follower's commit index never falls | It becomes the lower of the leader's and the request's last index, even if that is less. The engine bounds the leader's index first. |
| A full disk is no concern of libraft | `capacity_threshold` is 0 without a `raft_io`, so `RAFT_SUBMIT` cannot fail with `RAFT_NOSPACE`. |
| The fields that the engine writes have no dependent state | `commit_index`, `election_timer_start`, `in_pre_vote` and an empty replica's `configuration` are each read directly. The build links the version that it compiles against. |
| A reply in a newer term deposes a leader | It does, before the reply's indexes are read. A follower or candidate ignores it. |

Two behaviours were not known before, and neither needs a remedy.

- A follower that raises its term for a vote keeps `current_leader`. Until the winner's first request, or for one
  election timeout, the replica names the previous leader in its status and redirects. Clients ask every replica, and
  a lease needs a read that a leader has completed, so nothing relies on that name.
- A new leader counts every entry above `match_index`, which is 0, as in flight. With an index above 1,024, its first
  request therefore has no entries, and its barrier commits one round trip later.

## Fourth reading: the DPDK calls of release 0.3.0

[dpdk-cards.md](dpdk-cards.md) has the reading of the drivers. The calls that the rebuilt port added were then read against
their documentation in the headers of DPDK 22.11, but not against any driver. The reading found no fault.

| The port assumes | The header |
|---|---|
| Only a queue's own worker asks for a descriptor's status, and only after the start | `rte_eth_rx_descriptor_status` requires both, and checks neither. |
| A negative status means that the driver cannot tell | It is `-ENOTSUP`, or `-EINVAL` for an offset outside the ring. The offset is half of the adjusted ring size. |
| `rte_eth_tx_prepare` stops at the first refused frame | It leaves the others untouched. A frame that the full queue then refuses is prepared again, and the header does not say whether that is safe. |
| A chained frame that does not fit its first buffer stays intact | `rte_pktmbuf_linearize` needs tailroom in the first segment, and otherwise fails. |
| The MTU is set before the start | `rte_eth_dev_set_mtu` may return `-EBUSY` on a running port. |
| One flow rule serves frames with and without a VLAN tag | An Ethernet item without a type matches both. |
| Flow rules last as long as the process | Only a stop may remove them, and the router stops no card before it exits. A lost rule only costs a handoff. |
