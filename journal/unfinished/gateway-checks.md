# Gateway: checks that remain

This entry has no patch. [The design](../design/gateway-kernel-path.md) has the figures and limits.

| Check under QEMU, on Linux 6.1 | State |
|---|---|
| `upgrade` from 0.4.0, and `ipsec` | Both boots passed, before the programs were made faster. |
| `run-programs.sh` | It passes with the present programs. |
| `first_member` | Its first test passed. The second lacked a route, which the test now adds. Later runs were starved of CPU time. |
| `operation` | It found that the verifier refused the programs, which is fixed. None of its tests has passed with the kernel path. |

1. Run `make test-installation` and `make test-upgrade` with four idle CPUs. The first test of `operation` now selects 17 tests of over a minute each.
2. Run `tests/tun` and `tests/carrier` repeatedly under load. Neither has run in full more than twice since the programs were made faster.
3. Compare members' traffic with 0.4.0 in alternating runs, and then speed up the receiver. The project has no command yet for the flood's rate.
4. Let an independent tester try to get a spoofed packet through. The review read the code, and tried only its own findings.
5. `src/gateway` is within 15 lines of its size in 0.4.0. Removing `previous_release.cpp` in the next release frees about 180.
