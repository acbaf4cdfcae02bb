# A provider's hosts did not reach the gateway of its customer

- **Found by:** An independent tester (a model) of NAT on gateways, and shown without NAT by a developer (a model).
- **Symptom:** Over an interior link, 0 of 10 packets reached the protected inside address of the customer's TUN gateway. Those of a non-member all did.
- **Cause:** Packets for the host's addresses were copied into `zm-upstream` before the rule for interior sources applied. The router dropped them as untagged.
- **Fix:** Such a packet is copied into `zm-inside`, like a transit packet with that source.
- **Cost and limits:** One more routing rule on a gateway with an interior link.
- **Test:** `test_provider_reaches_the_gateway_of_its_customer` in `tests/carrier/test_customers.py`.
