# A `local` route in another table admits spoofed packets (open)

- **Found by:** An independent tester (a model) of recent gateway fixes. It is a gap in [an earlier fix](bug-local-route-not-validated.md), and no regression.
- **Symptom:** With `ip route add local PREFIX dev lo table main`, or another table and a rule, 50 of 50 spoofed packets from an unlisted link reached that prefix. Its IPv6 packets for a member were lost.
- **Cause:** The watcher lists only the table `local`, which is the default of that command.
- **Why it is open:** It was found too late to test a fix, and none was tried. Listing other tables would make the kernel walk a full BGP table at each check, and a transparent proxy's
  `local default` route would claim every address. The watcher could instead follow the kernel's route notifications, and skip tables that only `fwmark` rules select.
- **Test:** `tests/tun/test_local_route_tables.py`, whose case `main` is an expected failure.
