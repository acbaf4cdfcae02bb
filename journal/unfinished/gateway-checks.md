# Gateway: what remains

This entry has no patch. [The design](../design/gateway-kernel-path.md) has the figures and limits, and [the independent test](../testing/gateway-and-keys.md) its findings.

Each scenario has passed under QEMU on Linux 6.1, with both boots. They ran one by one with `tests/installation/run.sh`, and never through `make`.

| Scenario | Code that passed |
|---|---|
| `first_member`, `run-programs.sh` | The present code |
| `ipsec`, and `upgrade` from 0.4.0 | Before inspected packets returned through `zm-upstream`. The tests of transport mode and of a VRF were added to `ipsec` after that run. |
| `operation` | Before all fixes of the independent tester's findings |

1. Run `make test-installation` and `make test-upgrade` on the final code, with four idle CPUs. `operation` took 40 minutes with under two CPUs. On a starved guest,
   the first `lab load` fails with a loss. The first test of `operation` selects tests by the word "filter", and so now also some that were not in that run.
2. A receiving member is at 0.26 to 0.29 of plain forwarding, and 0.3 is required. The design has the profile and the options.
3. `test_inspected_packets.py`, `test_nat_corner_cases.py` and `test_member_customer.py` in `tests/tun` are marked `long` only because they have run fewer than 10 times.
4. `test_resumed_member_sends_its_backlog_gradually` has little margin. With the kernel's arrival times, one run measured 0.192 s against its lower bound of 0.2 s.
5. `src/gateway` has 5,705 lines against 5,706 in 0.4.0, and 1% more bytes. Removing `previous_release.cpp` in the next release frees about 180 lines.
