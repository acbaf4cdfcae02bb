# Counting drops by prefix

## Problem

Drop samples are limited to 10 per second, so 10,000 and 104 forged packets showed as 3 and 13 samples.
An operator needs the largest groups within 5%, at any rate, in fixed memory, and without a lock on a
worker.

## Options

- **Sampling** one packet in 16 is nearly free, but by calculation a count is within 5% only from about
  57,000 packets up. It would miss the 104.
- **A count-min sketch** overstates small groups in a flood and has no keys to list.
- **Space-Saving** in its usual form moves list nodes for each packet.
- **Space-Saving in buckets of four**, one cache line each, was chosen. It reports the exact count since a
  key last entered, and a bound on what came before.

A flood with random sources inside one IPv6 /32 has 65,536 different /48 keys, and none of them stands
out. A second sketch of /16 and /32 blocks shows it. It gets only the counts that the first one evicts, so
it costs nothing while the keys fit.

## Cost

`build/bin/drop_summary_benchmark`, in nanoseconds per dropped packet for its source and its destination
together. These are two interleaved runs on an AMD EPYC whose cores were all busy with other work, which
makes other benchmarks about 1.6 times slower.

| Version | 1 source | 1,000 sources | Random sources |
|---|---|---|---|
| One branch-free minimum for a hit and a miss | 18, 20 | 22, 24 | 35, 48 |
| **Find the key first, and the minimum only on a miss** | 12, 13 | 13, 15 | 26, 40 |

We expected the branch-free form to win. It makes each packet wait for the weight that the previous one
stored. The aim of a few nanoseconds is missed; only skipping packets would reach it.

## Accuracy

In a million packets with random IPv4 sources, divided between two workers, ten groups of 0.1% each are all
listed within 5%, and nothing else is. No summary of fixed size can promise that for arbitrarily small
groups, so each row also has its upper bound.

## Accuracy in 0.5.0

The true number of a row's packets lies between `COUNT` and `MAX_COUNT`. The two are equal until a list has several
hundred different rows. In a flood of random addresses, `COUNT` is within 5% for every row that has at least 0.1% of the
packets. Rows that cannot be told from such a flood are left out. Beyond 327,680 drops per second for one reason and worker, the
router examines one in 16. That reason's bounds then hold to five standard deviations, and the 5% for rows of 400,000 packets or more. The lists take at most 768 KiB for each worker.
