# The set-up cut off the hosts of a bridge from each other

- **Found by:** An independent tester (a model) of the gateways.
- **Symptom:** Two hosts on an inside bridge exchanged 0 of 200 packets after the set-up.
- **Cause:** With `br_netfilter`, bridged frames pass the forward hook, where the gateway dropped them.
- **Fix:** The gateway accepts packets that leave on the bridge on which they arrived, unless a listed link is one of
  its ports. Such a packet cannot pass from one side to the other.
- **Cost and limits:** A new bridge reloads the tables.
- **Test:** `test_hosts_of_an_inside_bridge_reach_each_other` in `tests/tun/test_host_conditions.py`.
