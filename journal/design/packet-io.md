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

No one size suits all traffic. Mpps of one saturated worker, median of 3 to 5:

| Batch limit | 256 KiB | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|---|
| `fanout`, border | 0.57 | 0.90 | 0.89 | 0.88 |
| `fanout`, ingress | 0.46 | 0.58 | 0.58 | 0.51 |
| `fanout`, egress | 0.25 | 0.25 | 0.25 | 0.27 |
| `imix`, border | 3.17 | 2.86 | | |
| `imix`, egress | 2.77 | 2.37 | 2.14 | |

The limit is therefore 32 KiB for each next hop of the previous batch, from 256 KiB to 1 MiB. 2,048
receive buffers of 64 KiB would be 128 MiB per worker, so messages of up to 4 KiB are moved into
one array and their buffers reused. Written with `std::ranges::copy`, that move took 19% of `fanout`
ingress: GCC 12 copies a span byte by byte. Batches of 128 KiB gained nothing (3.08 against 3.17).

## What did not help

- **Connected sockets** save the route lookup and the IP identifier, 5% of a `plain` profile. `fanout`
  egress gave 0.28 Mpps against 0.29, and they need a descriptor per peer and worker.
- **Larger batches for `fanout` egress.** Its 1,337 sizes cannot be padded. A model of the sort
  gives 1.9 packets per traversal at 350 packets and 2.2 at 2,800.
