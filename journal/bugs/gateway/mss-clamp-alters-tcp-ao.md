# The MSS clamp changed SYNs with TCP-AO

- **Found by:** An independent tester (a model).
- **Symptom:** A SYN with a TCP-AO option arrived with another MSS and its old MAC.
- **Cause:** The clamp had no exception, and that MAC covers the options.
- **Fix:** The clamp skips such a SYN.
- **Cost and limits:** Such connections rely on Packet Too Big. The test uses raw sockets, not a TCP-AO stack.
- **Test:** `tests/tun/test_authenticated_syn.py`.
