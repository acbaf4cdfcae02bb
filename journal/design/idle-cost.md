# Idle cost of a node

## Problem

3,400 processes must fit on one machine: an idle member router gets 4 MiB of proportional set size
(PSS) and 0.05% of a core.

## Measurements

`lab up --shape 1x2x50`, means over 15 s from `/proc/PID/smaps_rollup` and `schedstat`. One run each,
on a machine whose other load differed between them.

| Role | PSS before, after (KiB) | Core before | Core after |
|---|---|---|---|
| Member router | 2,392, 2,270 | 0.054% | 0.013% |
| Border | 2,727, 2,692 | 0.38% | 0.089% |
| Replica | 2,760, 2,641 | 0.65% | 0.42% |

CPU time follows wake-ups, at 150 µs or more each. The guess that TLS lease renewals dominate was
wrong: the prober woke 43 times in 15 s and the control thread 13 times. Probing an idle pair from one
end every 10 s, and not waking the prober for a lease renewal, left 2 and 10. The readiness check also
stopped reading socket statistics, which saves three system calls per control event; its gain was not
measured alone. The replica's wake-ups did not change, so its difference is the noise of the machine.

Memory is nearly all private: 1.2 MiB of heap, about half of it OpenSSL's tables, and 0.6 MiB of
relocated library data, 404 KiB of it libcrypto's. Static linking at a fixed address would share the
latter, but gives up address randomization and Debian's security updates, so it was not tried.

A router answers `/readyz` 32 ms after it is spawned (median of 11, worst 40 ms). `zanmere --version`
takes 16 ms. Readiness follows after 3 s, which the replay rule requires.

## Rejected: sd_notify

Linking libsystemd raised the private memory of an empty program from 108 to 244 KiB, or 450 MiB over
3,400 processes. Readiness depends on other hosts and has `/readyz`, so the units use `Type=exec`.

## A second replica for each lease

A lease needs the reply of a follower too ([signatures.md](signatures.md)). The estimate was 20% more idle
CPU time, but the follower woke for each router, and then cost as much as the leader.

These are medians of 3 runs of `5x12x50` on an otherwise idle 32-core machine, from `schedstat` over 12 s.
Each version alternated with release 0.1.0, and also has the other changes since then.

| Cores | Replicas | Borders | Members | All | Release 0.1.0 |
|---|---|---|---|---|---|
| Each router renews at its own time | 1.14 | 0.25 | 0.54 | 1.92 | 1.13 |
| An alliance's routers share one slot per second | 0.53 | 0.29 | 0.56 | 1.40 | 1.06 |

With shared slots a region's leader runs 19 times per second instead of 38, and its follower 13 instead of 33.
A member router still costs twice as much as in 0.1.0, because it sends two requests and wakes for two
replies.

Two options were not built. Asking the follower every 6 s would take 3 s from the margin of each lease.
Letting the leader relay a signed reply would replace the router's wake-up by a signature verification.

## An idle DPDK worker

A lab's idle border took 4.8% of a core: 950 wake-ups per second of 46 us each, two thirds of which were the virtual machine's context switch. After 100 ms without a frame,
a worker now sleeps for 2 ms instead of 1 ms, and the router takes 3.0%. The price is that a queue of 4,096 frames then covers a sudden start at 2 Mpps, and no longer at 4.
