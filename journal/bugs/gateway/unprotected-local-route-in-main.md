# An unprotected `local` route in the table `main` is unreachable (open)

- **Found by:** An independent tester (a model) of the fixes to gateways.
- **Symptom:** 0 of 50 datagrams from the upstream arrived, and a service behind `dnat` from such an address did not answer.
- **Cause:** By reading: the routing rules lead that input to the router, which does not own the address. Commit 5ea868f8 also
  removed these routes from `native`, which ended the NAT case again. Undoing that would break port forwarding into a subnet of a
  `local` aggregate.
- **Fix:** None has been tried. The table `local` works.
- **Test:** `tests/tun/test_unprotected_local_routes.py`, which is expected to fail.
