# A child that kept sending requests got no grant

- **Found by:** An independent tester (a model) of the fixes of the registry. No release had the bug.
- **Symptom:** A child sent four requests per second, and its parent took 0.8 s for a confirmation. None completed until
  the stream ended. An enforcement in a sibling exited 3, and the child's member still delivered untagged packets from
  those addresses.
- **Cause:** The [fix for a lost request](../recovery/recover-loses-request-of-child.md) sent a child no grant while its newest
  request was unconfirmed, and one always was.
- **Fix:** The child gets the confirmed states meanwhile.
- **Cost:** None beyond that of the linked fix.
- **Test:** `test_enforcement_reaches_a_region_that_keeps_sending_requests` in `tests/failures/test_request_stream.py`.
