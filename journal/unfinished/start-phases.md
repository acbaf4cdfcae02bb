# The phases of a start on several hosts, and large states between releases

## State

The patch has no C++, and is ready to apply.

- `bench/scale/start_phases.py` records each host's phases as JSON, and merges them into one table. `bench.scale.cold_start` now uses its functions,
  and has run that way once: 1.02 copies, and the last node ready after 12.9 s. The commands `record` and `summarize` have not run.
- `test_large_state_passes_between_the_releases` (`long`) sends 50,000 prefixes from 0.4.0 to 0.5.0 and back. Both cases passed once.

## Next steps

1. Run `taskset -c 0 python3 -m bench.scale.fallback recovery --shape 1x10x50` on an idle machine, for 0.4.0 too (`ZANMERE_BINARY`). **It has never run.** The recovery
   within 10 s is shown only in the simulation, and only with five times the idle CPU time.
2. Find why the simulation stays overloaded with twice the idle CPU time ([fallback.md](../design/fallback.md)). Count the messages and handshakes by type in `StarvationTest`.
3. Repeat the cold start and `bench.scale.fallback cost` on an idle machine, alternating with 0.4.0. All present times are from a busy one.
4. Answer the [questions for separate hosts](../design/state-transfer.md#questions-for-separate-hosts). Create the lab with `lab create --hosts`, start all hosts at once,
   and run `start_phases record` on each before any node restarts.
5. Split `src/control/subscription.cpp`, which has about 550 lines. The exchange of states is a job of its own. Move `offer_queue` and `state_publisher` into `src/control/transfer`.
6. The simulation's random schedules have small states, so only the scripted scenarios send chunks. Add a large import to some schedules.
7. When version 4 goes, delete the offers without a manifest and the single attestations.
