# An upgrade left an address on the inside device

- **Found by:** A model that tested the upgrade from 0.2.0.
- **Symptom:** `zm-inside` kept its copy of a host address until the operator removed it.
- **Cause:** Later releases no longer managed the device's addresses. Such a copy can exempt the address from its XFRM
  block.
- **Fix:** The watcher deletes the device's global addresses.
- **Cost and limits:** None.
- **Test:** `test_address_of_an_earlier_release_leaves_the_inside_device` in `tests/tun/test_host_conditions.py`.
