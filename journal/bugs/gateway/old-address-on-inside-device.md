# An upgrade left an address on the inside device

- **Found by:** A developer (a model), in an upgrade from 0.2.0.
- **Symptom:** `zm-inside` kept its copy of a host address until the operator removed it.
- **Cause:** Later releases no longer managed the device's addresses. Such a copy can exempt the address from its XFRM
  block.
- **Fix:** The watcher deletes the device's global addresses. It waits for a withdrawal or a time without BGP sessions,
  because FRR would [lose its next hop](../../design/routing-withdrawal.md).
- **Cost and limits:** A member's only gateway keeps the copy for as long as it keeps a BGP session. The copy
  exempts nothing any more, because the devices [have no `disable_policy`](first-ipsec-policy-applies-late.md).
- **Test:** `test_address_of_an_earlier_release_leaves_the_inside_device` in `tests/tun/test_host_conditions.py`.
  `test_address_of_an_earlier_release_stays_until_the_sessions_end` in `tests/carrier/test_host_faults.py`.
