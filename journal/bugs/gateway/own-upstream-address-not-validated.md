# A gateway's own addresses took spoofed packets (partly open)

- **Found by:** The project's earlier review, and shown by a developer and an independent tester (models) of the gateways.
- **Symptom:** An upstream link was numbered from the member's enforced prefix. Spoofed packets reached the gateway's address on it, and
  other members dropped the gateway's own untagged packets.
- **Cause:** Every address of an upstream link bypassed the router.
- **Fix:** On a TUN gateway, an own protected address passes the router on any link. Routing protocols and neighbour discovery still bypass it on
  an upstream link, because the next lease depends on them. Another network's address is not this router's to validate.
- **Cost and limits:** Such an address no longer works for SSH, DNS or NTP while the router is down or has no lease. After a boot, it bypasses the
  router until that has a state.
- **DPDK:** The host of a DPDK router had [the same bug](../dpdk/host-device-not-validated.md).
- **Still open:** An address of a TUN gateway's upstream link stays open if it is enforced while that router is down or has no lease. By reading, so does one of a DPDK router's host.
  The host cannot tell that from an outage in which nothing has changed, so the only fix is to close such addresses in every outage, like its [other ones](unprotected-address-outlasts-lease.md).
- **A failed attempt:** A build did so, with the exemptions for routing protocols and nodes, and passed the test. It also made an outage permanent. A gateway reached its registry through a VXLAN link
  that ended at such an address. After its lease had ended, the restarted router still had none 30 s later, because the tunnel's packets were dropped. The unchanged build was ready.
  A host without a management link would have no login to repair that. Exempting tunnels, logins and replies leaves the address open to the spoofed ones among them.
- **Test:** `tests/carrier/test_gateway_addresses.py`. One of its tests is expected to fail.
