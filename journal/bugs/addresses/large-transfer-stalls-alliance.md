# A large transfer stopped every timed step of its alliance

- **Found by:** An independent tester (a model) of address administration.
- **Symptom:** None of 30,000 prefixes moved, and other members could neither leave nor join on trial.
- **Cause:** The limit on the state's size was checked when the prefixes moved, which failed the whole log entry.
- **Fix:** The limit applies when the transfer is requested. Before version 4, the leader estimates the later size and
  refuses.
- **Cost and limits:** None.
- **Test:** `SizeOfATransferIsLimitedWhenItIsRequestedAndNotWhenItMoves` in `tests/unit/ledger/holder_test.cpp`.
