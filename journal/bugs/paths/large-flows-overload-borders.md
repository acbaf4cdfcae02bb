# Very large flows overload one border after another

- **Found by:** A developer (a model), in the path simulation of [the rules for load](../../design/border-selection.md#rules-for-load).
- **Symptom:** Six borders are 80% used, and three flows each take half of a border's capacity. One of 12 seeds lost 3,237 of about 243,000 packets.
- **Cause:** A sender sheds flows by their hash, and does not know their rates. Such a flow overloads any border that it moves to.
- **Tried:** Four rules for shedding, and none avoided the loss. Splitting a flow among borders would reorder it, and was not tried.
- **Test:** `CapacityTest.DISABLED_FlowsOfHalfABordersCapacityLoseNothing`, in `tests/failures/test_path_known_issues.py`.

The [rate controller](../../design/rate-control.md) has replaced the limiter, and with it no seed of 100 fails.
