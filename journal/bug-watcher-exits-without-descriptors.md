# The watcher exited when file descriptors ran short

- **Found by:** The journal listed it. An independent tester (a model) of the gateways reproduced it.
- **Symptom:** With one free descriptor the watcher exited, and flushed tables stayed away.
- **Cause:** libnftables ends the process if it cannot open a socket. An unreadable sysctl also looked like a kernel
  without IPv6.
- **Fix:** The watcher opens as many sockets itself before each call, and reports a failure as a fault. Only a missing
  sysctl counts as absent.
- **Cost and limits:** None. Another process can still take the system's last descriptor between the two steps; systemd
  then restarts the watcher.
- **Test:** `test_watcher_outlasts_a_lack_of_file_descriptors` in `tests/tun/test_host_conditions.py`.
