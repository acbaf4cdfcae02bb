# The manual omitted the VLAN interface of a DPDK router's host

- **Found by:** An independent tester (a model) of the gateways, by reading.
- **Symptom:** With `vlan` and `host_device`, the manual put the addresses on the TAP interface. The host would then send untagged frames, and ignore the tagged ones.
- **Cause:** The router passes the host's frames with their tags, as it does all others, and the manual did not say so.
- **Fix:** The manual adds a VLAN interface on the TAP interface. The product is unchanged.
- **Test:** None. The development kernel has no VLAN interfaces, so neither the symptom nor the new step was run.
