# A customer's gateway with NAT dropped its provider's ICMP

- **Found by:** An independent tester (a model) of the gateways' fixes. No release had the bug.
- **Symptom:** A provider's host got 1 of 20 answers to its pings through a customer's `dnat` rule. The customer's
  router dropped the others as `missing_tag`.
- **Cause:** The [first fix for NAT](nat-admits-spoofing.md) copied every translated ICMP packet into the upstream
  device, before the rule that leads a provider's sources into the inside device.
- **Fix:** A forwarded packet keeps its translation, and takes the same way as any other.
- **Cost:** None beyond that of the linked fix.
- **Test:** `tests/tun/test_customer_nat.py`.
