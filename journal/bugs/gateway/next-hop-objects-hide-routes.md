# Routes that name only a next hop object counted as missing

With `nexthop_compat_mode=0`, the kernel reports FRR's routes with `RTA_NH_ID` alone. The watcher saw no link in them, so it reported the interior
routes as lost. Its copies of those routes had no next hop either, and the kernel refused them. A drained gateway thus lost its path to the registry, and kept
returning to routing.

`expand_next_hops` now reads the object or group, and adds the attributes that the compatibility mode would. Every lookup and dump passes through it.
Test: `test_drained_gateway_stays_withdrawn_with_only_next_hop_objects`.
