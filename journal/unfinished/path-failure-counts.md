# The last failure counts of the path simulation

**State.** The counts in `tests/failures/test_path_known_issues.py` are what the seeds 7000 to 7099 gave.
This entry has no patch. `RandomFaultsTest.LoseNothing/2` and the scenarios with single routers were
counted one commit before ae617302f. The scenarios of large jitter, unequal round trips and a slight lasting excess were not counted again after the fix for sparse senders.

## Next steps

1. Run that test file with `-m long`.
2. No seed shows [the expiry before a skipped sibling](../bugs/paths/packet-expires-before-sibling-is-skipped.md) any more, but its cause is not fixed. It needs a scenario of its own.
3. Lower [the cost of the allowance for stalls](../design/stalls-and-full-queues.md#next-steps).
