# A rate controller and a fair queue in place of the limiter

**State.** Not ready for main. `git am rate-control.patch` applies four commits to 43b5aa9c. They have the rate controller, the fair queue,
the pure `select_action`, loss detection by round trips, and the corrected benchmark of TCP's share. The wire format is unchanged. The patch's
`journal/design/rate-control.md` has the design, the figures, the failed attempts and the successors of the deleted tests, which nobody has reviewed.

| Two alternating runs, mostly with high steal time | Main | Patch |
|---|---|---|
| Overloaded border: the light member's loss at the onset | 5.2%, 6.6% | 0, 0 |
| The same: its worst 99th percentile | 44, 50 ms | 113, 41 ms |
| Overloaded link: its 99th percentile, in full queues | 10 to 62 | 0.36 to 1.41 |
| Host that lacks CPU time: worst loss (a regression) | 0 | 5.9%, 0.77% |
| Tagged TCP's share beside native TCP (a regression) | 36% to 66% | 14% to 30% |
| Six overloaded DPDK routers: Mpps; millions of resends | 2.02, 1.96; 2.27, 0.71 | 1.66, 2.55; 0.25, 0 |

Two of 538 path simulations fail with seed 0: `FirstLinkWithLargeLightSender` at the onset, and `LimitEndsWithinEightSeconds/2`. `LongQueue` fails
with 12 of 20 new seeds, against 14% on main. The sanitizers, most process-level tests, large labs and a run beside 0.4.0 have not been tried.

## Next steps

1. Fix the host that lacks CPU time. One guess is not to limit or drop while the own worker or the peer waits for a CPU. Then fix the two
   simulations, TCP's share and `LongQueue`.
2. Add receiver credits, in record 0x04. A prototype for the simulation cut the 99th percentile at the onset in all six runs, at best from 748 to 7 ms.
   The steady one was worse in two. `rate-control-credits.txt` has it as calls of `sub(file, old_text, new_text)` on the patched `src/path`.
3. Run the missing checks, and count `test_path_known_issues.py` again over 100 seeds.
4. Update the tables and the paragraph on TCP in `docs/congestion.md`, and the README's count of known issues. The patch removes the known issue
   of the onset. Restore it unless those tests pass.
5. Shorten the failure timeout of 65 ms. Eight simulations fail at 45 ms, which is `kTimeoutMargin` at 25 ms, `kRecentReceptionTime` at 40 ms and
   `kMaxAnswerInterval` at 1.5 acknowledgement delays. Then shrink `src/path`, which the patch leaves as large as it is.
