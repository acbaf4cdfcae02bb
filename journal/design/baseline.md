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

Tagged Mpps of c96ad83 and 95b9e38 in three alternating runs, with short trials and real prefixes, as
median (worst). Each commit ran its own benchmark program. The host withheld CPU time in one run of
the baseline and two of the later commit, which explains the worst values and hides the gain of the
`fanout` border.

| Workload | Role | Baseline | 95b9e38 |
|---|---|---|---|
| `imix` | ingress | 2.22 (1.12) | 3.01 (2.02) |
| `imix` | border | 1.84 (1.17) | 2.54 (1.73) |
| `imix` | egress | 2.11 (0.90) | 2.47 (2.18) |
| `small` | ingress | 6.16 (4.44) | 6.36 (5.83) |
| `small` | border | 5.11 (5.07) | 6.52 (5.85) |
| `small` | egress | 3.58 (3.51) | 4.75 (3.68) |
| `fanout` | ingress | 1.00 (0.01) | 1.21 (0.79) |
| `fanout` | border | 1.20 (0.05) | 1.44 (0.08) |
| `fanout` | egress | 0.42 (0.20) | 0.84 (0.15) |

`packet-path.md`, `datagram-format.md` and `packet-io.md` give each change by itself.
[socket-tuning.md](socket-tuning.md) compares the path with recovery against the baseline and the release.
