# Many new links delayed the watcher's repairs

- **Found by:** An independent tester (a model) of host faults.
- **Symptom:** After 4,000 new links, a repair took 5 to 10 s.
- **Cause:** The watcher rewrote its settings for each link's sysctl, and kept the entries of deleted links.
- **Fix:** It saves once for all links, and forgets deleted ones.
- **Cost and limits:** None.
- **Test:** `test_new_links_cost_the_watcher_few_writes` in `tests/tun/test_host_conditions.py`.
