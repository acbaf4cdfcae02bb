# A provider cuts off a customer that has set its own endpoint (open)

- **Found by:** An independent tester (a model) of the forwarding rules.
- **Symptom:** A customer moved its router to an address of its provider with its own key, while the provider was no member. The provider
  joined, and listed the link's subnet as the manual said. Deliveries to the customer fell from 50 to 0 of 50.
- **Cause:** A subnet exempts only an endpoint that an administrator of the whole alliance has approved.
- **No fix:** Compare a customer that names an ordinary host of the provider in that subnet. The provider's router has the same state and
  configuration in both cases, and must [not exempt that host](member-endpoint-admits-spoofing.md). Refusing the provider's join would give
  the customer a veto.
- **Remedy:** The manual now has the condition. The provider lists the /32 or /128, or an administrator repeats the `router update`.
- **Test:** `test_customer_has_set_its_endpoint_before_its_provider_joins` in `tests/carrier/test_customers.py`, which is expected to fail
  without the approval.
