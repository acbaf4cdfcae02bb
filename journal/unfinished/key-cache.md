# Smaller key caches, and what remains of the holes in P1

With `key-cache.patch`, `KeyCache` allocates the slots of data keys separately. By calculation, that saves 5.5 KiB for each idle peer.

**State.** On 61d855ce, `forward_test`, `NonceTest`, 50 schedules of the fault simulation and the rolling upgrade from 0.4.0 passed with it. It
has not been built on later commits.

**Next steps.**

- One scenario gave no result in two runs on a saturated machine: `member apply --prune` replaces 9,990 members twice while the witnesses are cut off, and 140 small
  changes and a restart follow. A command of its set-up ended with the advice to retry. The cause is unknown, and 0.4.0 was not compared. `select_passing_ranges` and
  `refuse_passing_ranges` each add a pass over all participants to each addition of a request, so measure those first.
- The path simulation's states have version 1 by default, so its general scenarios use no nonce. Only the tests that set version 5 do. Make the newest version the default.
- The announcement of a nonce leaves a channel for each idle peer (16 KiB with its keys). Release those before alliances of thousands of members are supported.
- The packet rates have not been measured with and without data keys.
- No independent tester has tried to break the nonce, the records of passing routers, the follower's rule or the rule for a router's own host.
