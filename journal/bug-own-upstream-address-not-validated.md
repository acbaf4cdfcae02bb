# A gateway's own addresses took spoofed packets (partly open)

- **Found by:** The project's earlier review, and shown by a developer and an independent tester (models) of the gateways.
- **Symptom:** An upstream link was numbered from the member's enforced prefix. Spoofed packets reached the gateway's address on it, and
  other members dropped the gateway's own untagged packets.
- **Cause:** Every address of an upstream link bypassed the router.
- **Fix:** On a TUN gateway, an own protected address passes the router on any link. Routing protocols and neighbour discovery still bypass it on
  an upstream link, because the next lease depends on them. Another network's address is not this router's to validate.
- **Cost and limits:** Such an address no longer works for SSH, DNS or NTP while the router is down or has no lease. After a boot, it bypasses the
  router until that has a state.
- **DPDK:** The host of a DPDK router had [the same bug](bug-host-device-not-validated.md).
- **Still open, by a choice:** An address of a TUN gateway's upstream link stays open if it is enforced while that router is down or has no lease.
  Nothing else on the host can learn of the change. The host's [other addresses](bug-unprotected-address-outlasts-lease.md) close with the lease. Closing these
  too would leave a host without a management link no login, DNS or NTP in any outage.
- **Test:** `tests/carrier/test_gateway_addresses.py`. One of its tests is expected to fail.
