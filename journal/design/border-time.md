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

## The border and its limit in the same millisecond

A temporary probe in the worker ran the limit's two loops for 2,048 packets after each 30,000 real ones. The first loop reads each frame and one line of its mbuf from 100,000
shuffled buffers, and streams the retention copy. The second computes a MAC from the level 1 cache, and counts twice. The table has the medians, in ns.

| Host | Memory traffic | Two MACs | The border | Ratio (10th to 90th percentile) |
|---|---|---|---|---|
| Idle Zen 3 | 116 | 79 | 286 | 1.47 (1.35 to 2.53) |
| Another idle Zen 3 | 97 | 78 | 280 | 1.59 (1.44 to 1.72) |
| Zen 5 beside compilers | 178 | 78 | 505 | 1.91 (1.33 to 2.64) |

A ratio of 1.4 needs 15 to 35 ns less on the idle hosts. The profile blamed loads of keys, stream records and channels, so the guess was that prefetching them would gain that.
It was wrong. The probe drew a random combination of these variants for each 12,000 packets. The table has the change of the time per packet in percent, with a standard error of 0.2 to 0.4.

| Variant | Zen 5, busy | Zen 3 | Zen 3, 8 workers, 1.3 million prefixes |
|---|---|---|---|
| Prefetch six lines of the key, three MACs ahead | +1.8 | +1.4 | -0.3 |
| Also prefetch its other powers (active in half of these samples) | +0.5 | +1.7 | +1.1 |
| Reduce every 640 bytes, so that a key takes fewer lines; every 320 | -0.3; +0.2 | 0; +1.1 | +0.2; -0.2 |
| Prefetch the stream records in a pass of their own | +0.7 | +0.2 | -1.1 |
| Select routers and channels in two passes | -0.1 | -1.4 | -0.5 |
| Run the timers of a busy worker every 3 ms instead of 1 | -2.6 | -1.3 | -2.1 |
| Poll all channels every 16 ms instead of 4 | | +0.2 | +0.4 |
| Invert the choice whether to prefetch the lookup's pages | +0.5 | +0.1 | +3.0 |

None was kept. The slower timers would delay acknowledgements and failure detection.

## The address table on huge pages

The control thread builds the table on small pages. A DPDK router now moves the heap memory that holds it to huge pages. With 1.3 million prefixes, the samples in the lookup
per sample in the MAC fell from 0.52 and 0.54 to 0.46 and 0.48 on Zen 3, which is 2% of a packet's time. Beside compilers on Zen 5, they fell from 0.94 to about 0.77, with `glibc.malloc.hugetlb=1`
in place of the move. One pair of runs with 8 workers took 657 and 594 ns per frame, which is within the host's noise.
