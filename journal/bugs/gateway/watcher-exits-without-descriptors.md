# The watcher exited when file descriptors ran short

- **Found by:** The journal listed it. An independent tester (a model) of the gateways reproduced it.
- **Symptom:** With one free descriptor the watcher exited, and flushed tables stayed away.
- **Cause:** libnftables ends the process if it cannot open a socket. An unreadable sysctl also looked like a kernel
  without IPv6.
- **Fix:** The program overrides `mnl_socket_open` with a version that waits for a free descriptor. A check before each
  call was not enough, because the shortage can start during the call. Only a missing sysctl counts as absent.
- **Cost and limits:** The set-up command waits too.
- **Test:** `test_watcher_outlasts_a_lack_of_file_descriptors` in `tests/tun/test_host_conditions.py`.
