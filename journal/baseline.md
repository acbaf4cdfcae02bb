# The baseline commit

The tag `baseline` is c96ad83, the first commit with a data plane and `make bench`. It already has
bundles, GSO and GRO, the fast MAC and the fast lookup, so the gains of those are not visible against
it. They are in `datagram-format.md`, `mac.md` and `address-lookup.md`.

Mpps with `make bench QUICK=1` and generated prefixes on 32 virtual CPUs of an AMD EPYC, median
(worst) of 3:

| Workload | Role | Tagged | Untagged |
|---|---|---|---|
| `imix` | ingress | 2.92 (2.51) | 4.95 (4.67) |
| `imix` | border | 2.67 (2.56) | 4.15 (3.92) |
| `imix` | egress | 2.57 (2.57) | 3.40 (2.68) |
| `plain` | ingress | 0.12 (0.11) | 0.12 (0.11) |
| `plain` | border | 0.12 (0.12) | 0.15 (0.10) |
| `plain` | egress | 0.14 (0.13) | 0.12 (0.09) |

That commit's sink took one trial's queue for corrupt packets of the next. This invalidated 4 of the
18 `plain` runs above, and all runs with 8 workers.

## Since then

`imix` has not measurably changed. At 56e5018, on another machine of the same kind and with real
prefixes, the rates that hold for 22 s are about a tenth below these short-trial rates, and the
worst run was 2.26 Mpps. At 9baf234, with the corrected rate search and the three roles running
concurrently, they are 18 to 27% below, and the worst run was 1.79 Mpps (`docs/performance.md`).
`plain` reads 0.14 to 0.15 (worst 0.135),
probably because the sink now polls. The gains are on `small` and `fanout`, and `datagram-format.md`
and `packet-io.md` give each by itself.
