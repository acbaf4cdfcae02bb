# recvmmsg and sendmmsg, or io_uring

The kernel takes 45 to 50% of a worker's time on `imix`, and nearly all of it on `plain`. Commit
622ec19 has an io_uring worker (`ZANMERE_EXPERIMENT=uringN`): multishot `recvmsg` into a ring of N
provided buffers, one submission per batch of `sendmsg`, and deferred task work.

Mpps forwarded under overload for 1 s, median (worst) of 3, both at the same time on separate CPUs:

| Workload, role | mmsg | io_uring |
|---|---|---|
| `imix`, ingress | 2.59 (2.57) | 2.61 (2.46) |
| `imix`, border | 2.37 (1.99) | 2.47 (2.11) |
| `imix`, egress | 2.53 (2.44) | 2.50 (2.15) |
| `small`, border | 7.74 (7.37) | 6.36 (6.33) |
| `fanout`, border | 2.10 (1.93) | 1.82 (1.67) |
| `fanout`, egress | 0.64 (0.60) | 0.61 (0.61) |
| `plain`, border | 0.14 (0.14) | 0.16 (0.14) |
| `flood`, border | 3.75 (3.52) | 3.69 (3.64) |

Both already pay one system call per batch. The cost is the copies and the UDP stack, which io_uring
traverses too. We kept mmsg, which is shorter and which containers rarely forbid. AF_XDP was not
built: it needs privileges that the default path must not.

## Batch size

The first version received 32 messages per batch. That is up to 2 MiB of GRO batches, but too few
single datagrams to give each of 50 next hops a bundle. A batch now ends at 256 KiB or 512 messages.
This alone took `fanout` ingress from 0.84 (0.82) to 1.23 (1.20) Mpps, where the generator was the
limit. We also expected the smaller working set to help `imix` egress; it did not (2.81 and 2.85).

A test showed that the kernel segments a GSO batch of 65,507 bytes in software, because its headers
take it past 64 KiB. Batches stop at 65,400 bytes.

## Time per packet

From `perf` on a saturated worker, scaled to its rate in that run. The CPUs are virtual, and one
binary's rate varies by half between runs.

| ns per packet | `imix` border | `imix` egress | `small` border |
|---|---|---|---|
| Kernel: two copies | 99 | 67 | 13 |
| Kernel: the rest | 85 | 93 | 20 |
| MAC | 88 | 42 | 12 |
| Two lookups | 38 | 32 | 20 |
| Parsing, rules, queues, copy into the datagram | 100 | 85 | 49 |
| Total | 410 | 319 | 114 |

The copies and the MAC grow with the bytes, padding included. The last row is the one with headroom.
We guessed that it suffered from store-forwarding stalls of vectorized structure copies, but
`-fno-tree-slp-vectorize` showed no gain above the noise. Not tried: one pass that verifies, copies
and tags, and choosing the bundle size per run to cut padding.
