# `lab join` exited 3 for a refused join

- **Found by:** A model that compared the manual's promises.
- **Symptom:** While an alliance was unreachable, a join with new address space exited 3, although nothing was saved or
  unknown.
- **Cause:** After the root's refusal, the command waited for that alliance and reported the timeout.
- **Fix:** It reports the refusal, and exits 1.
- **Cost:** None.
- **Test:** `test_unreachable_alliance_delays_only_new_address_space`.
