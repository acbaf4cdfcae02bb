# A gateway that went back to 0.3.0 kept its tc filters

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** With a routing rule for `fwmark 0x1/0x1`, 0 of 20 inbound packets arrived after the downgrade, and the
  status was "in force". `--undo` of 0.3.0 also left two XFRM policies.
- **Cause:** The [tc filters](../gateway/first-ipsec-policy-applies-late.md) still set the mark 0x20007301, which the tables of
  0.3.0 never clear. That release knows neither the filters nor the
  [policies](../gateway/decapsulated-packet-inherits-mark.md).
- **Fix:** The [procedure](../../../docs/upgrade.md#go-back) has two commands that remove them. The programs are unchanged.
- **Cost:** The operator has one more step, and nothing reports its omission.
- **Test:** `tests/tun/test_downgrade.py` runs those commands. It does not start 0.3.0.
