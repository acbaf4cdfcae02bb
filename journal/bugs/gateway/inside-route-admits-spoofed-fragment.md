# An inside route admitted a spoofed fragment

- **Found by:** An independent tester (a model) of the gateways' fixes.
- **Symptom:** With connection tracking and a route to the sender through an inside link, an inside host altered 10 of
  10 datagrams.
- **Cause:** The [first fix](conntrack-joins-spoofed-fragment.md) took that route as proof of an own source.
- **Fix:** Fragments from inside links have [reassembly queues of their own](fragments-bypass-nat.md).
- **Cost and limits:** See there.
- **Test:** `test_connection_tracking_joins_no_spoofed_fragment[inside]` in `tests/tun/test_fragments.py`.
