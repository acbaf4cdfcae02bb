# Another program's large nftables set delayed a withdrawal

- **Found by:** An independent tester (a model) of host faults.
- **Symptom:** Beside 200,000 prefixes, a dead gateway attracted traffic for 4 s, or for all 30 s observed if rules
  changed meanwhile.
- **Cause:** libnftables reads all interval sets before it adds an element, and starts again after each transaction.
- **Fix:** The watcher sends that transaction on a netlink socket of its own. The outage is 0.5 s in both cases.
- **Cost and limits:** None.
- **Test:** `test_large_set_of_another_program_does_not_delay_a_withdrawal` in `tests/carrier/test_host_faults.py`.
