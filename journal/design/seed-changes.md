# Seed changes

**Problem.** A seed change must lose no packet, trust no other node's clock, and have the old seed
rejected within 20 s.

**Options.** These were compared on paper; only the last was built.

1. *Peers report their newest seed*, and a sender uses the newest that is reported or settled. This
   puts a feedback channel and per-peer state on the packet path, and an idle or one-way peer reports
   nothing, so the settlement rule is needed anyway.
2. *Phases in the registry's state*: pending, active, retiring, each step after the previous one is
   settled. The packet path only reads the state. But a router that is down delays each settlement by
   a lease: 15 + 15 + 1.5 = 31.5 s until the old seed is rejected.
3. *Phases, with the second wait cut short* at 18 s after the change was confirmed, and no sooner than
   one renewal interval after the activation was.

**Cost of option 3.** A change is three revisions instead of one. If one router is down and a second
is cut off from the registry and all witnesses just before the activation, the second loses its
traffic with the rotated participant up to 12 s before its lease would have stopped it. The second wait is therefore
[no longer cut short](../bugs/registry/seed-expires-within-lease.md).

**Bounds.** Back-to-back changes could accumulate seeds, and a pair accepts every combination. A
router keeps at most 4 pending and 3 retiring seeds. A fifth pending seed replaces the newest, not the
oldest: replacing the oldest would starve activation under continuous changes.

## The cost of `seed rotate --all`

Release 0.1.0 repeated X25519 for every combination of seeds. We expected that to be nearly all of the cost, but
three revisions at every router remained. The table has the CPU-seconds of all nodes, less their idle time. The rows
were measured at different times on a busy machine, where runs of one version differ by up to 18%.

| Step | 50 members | 200 members |
|---|---|---|
| Release 0.1.0 | 1.04 | 12.9 |
| The shared secret is kept | 0.47 | 4.4 |
| One HMAC context is reused | 0.35 | 2.58 |
| HMAC on `SHA256_CTX` (the derivation was 31% of a router's time), libsodium (signatures were 9%), and appending to small state files | | 1.57 |
| A state omits trailing default fields (decoding was 23%), and a small one causes no `malloc_trim` (4%) | 0.22 | 1.36 |
| No pair seed combines an old and a new seed that change together | 0.21 | 1.11 |

Sharing even the smallest address lists between revisions gained nothing (1.34 against 1.33), so they are still
decoded each time.

Side by side with the release on one machine, the change is 11.7 times cheaper with 200 members (1.14 against
13.4), and 4.5 times with 50 (0.21 against 0.95). A tenth at 50 members would be 0.095 s. The replicas took 0.07 s
when last profiled there, and the routers' signature checks take 0.025 s. That needs fewer revisions, and each of the
three tells the routers something that only the registry knows.

**Packet delay.** With 50 members on 4 cores, the 99th percentile rises from 0.7 to 2.2 ms, where the release's rose
to 10.2 ms. A worker ran for 10.6 ms in the 2.5 s of a change, and for 10.3 ms without one. Real-time priority for
the workers did not remove the rise with 200 members (3.4 to 9.2 ms on a busy machine). Also moving the control threads
to other cores than the workers and the load generator did: the medians of 7 runs were 4.3 ms without a change and
3.5 ms with one.
