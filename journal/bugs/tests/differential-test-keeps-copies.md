# The differential test took a killed router's copies for new output

- **Found by:** A developer (a model), from one failure under AddressSanitizer.
- **Symptom:** The first burst of a variant had one packet, and 121 arrived.
- **Cause:** The test, not the router. The previous variant's process can resend its last burst just before it is killed,
  if an acknowledgement is late. Those copies stayed in the test's sockets, and the next comparison did not know them.
- **Fix:** Each comparison reads its process's remaining output, and requires that it contains only copies.
- **Test:** `test_router_agrees_with_the_model`.
