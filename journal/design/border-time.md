# A border's own time per packet

## Problem

The [memif driver](memif-driver.md) had made a border faster, but the router's own stages were those of 0.4.0, and its profile was flat.

## Method

A temporary probe read the time-stamp counter after each stage, and switched between variants every 60,000 packets. Two equal variants
then differ by 1% or less, although the host changes the total between 240 and 470 ns within a second. The machine is a virtual AMD Zen 5
whose other CPUs ran compilers. A dependent load takes 270 to 360 ns there.

## Where the time went

A saturated worker on `wire`, in a slow period of the host:

| Stage | ns | Waits for |
|---|---|---|
| Driver: receive | 48 | One page walk per buffer |
| Parse the frames, and list their lines | 27 | |
| Check headers | 27 | Level 2, for the header's second line |
| First MAC | 68 | Level 2, for the payload |
| Accept | 29 | |
| Look up both addresses | 36 | 76 ns with 1.22 million prefixes |
| Classify, select, write and record | 60 | |
| Second MAC, with the retention copy | 56 | |
| Outer headers, and the driver's transmit | 30 | |
| Timers, with the own acknowledgements | 20 | Cold channels |
| Peers' acknowledgements | 25 | Memory, for each line of the records |
| The rest | 10 | |
| Total | 435 | |

## Each change by itself

| Change | Gain, ns | Kept |
|---|---|---|
| The first MAC prefetches its own group again, from level 2 to level 1 | 12 | Yes. Egress gains 18 in that stage and loses 7 in others. |
| Prefetch both lines of each header before the check | 6 | Yes |
| Prefetch the records that an acknowledgement covers or releases | 6 | Yes |
| Prefetch the channels that the timers poll | 2 | No. The timers now skip the channels that are not due. |
| Prefetch the next group into level 2 only, with and without the first change | -25 to -35 | No |
| Non-temporal prefetches; groups of 32; groups of 16 | -10; -4; -21 | No |
| Spread the next group's prefetches evenly over both MACs | 0 | No |
| Prefetch each selected channel | 0 | No |
| Spread the driver's mbuf prefetches over a MAC | -25 | No |
| A buffer pool that hands out buffers by ascending address | about 20, from separate runs | No |

**The driver's prefetch.** It had 11% of the samples, and the plan was to hide it behind the MAC. The driver did fall from 49 to 22 ns, but the MAC rose by 52.
A prefetch that misses the TLB blocks retirement until its walk ends. Many in a row overlap their walks, and single ones do not.
The guest's buffers are on huge pages, so the host probably maps small ones.

**The ordered pool** makes neighbours share a page, and their page-table entries share a line. It would need an allocator of our own for several
threads, and it gains nothing where the host has huge pages. On a real card, it would also cycle through more memory than the level 3 cache holds.

**Small batches.** The worker prefetches one batch ahead, so a batch of a few acknowledgements or forged datagrams left the next one cold. The port now fills
a batch from several queues. The mean batch rose from 59.6 to 63.9 frames, so one in 14 had been small. Each source can still add as many datagrams as the others have.
