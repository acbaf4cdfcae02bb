# Installation and systemd

## Problem

`lintian` and `systemd-analyze verify` accepted the package, but it had only been run unpacked. Nothing
showed that a node works inside the sandbox, or that the maintainer scripts do.

## Where to test

| Option | Result |
|---|---|
| `systemd-nspawn` | Not tried: it shares the host's kernel and control groups, so it tests neither Debian 12's kernel nor the sysctl file nor a reboot |
| QEMU with KVM | The guest kernel never started on the development machine, itself a virtual one |
| QEMU with emulation (chosen) | Two boots take about 10 minutes, so the test is not part of `make test`. The emulated Westmere processor has no AVX. |

## What a real installation needed

| Defect | Found by | Fix |
|---|---|---|
| `make package` failed without `build-essential` | A clone in a minimal root | It installs that package |
| Removing the package left 13 nodes running | The test | `prerm`; debhelper ignores instances of templates |
| Nothing ran `zanmere-gateway` at boot | Writing the guide | A drop-in with `ExecStartPre=+` |
| An unprivileged router got 208 KiB socket buffers | Reading the unit | A sysctl file. `CAP_NET_ADMIN` would also do it, but would let a router change the rules that make its host fail closed. |
| With `Type=exec`, a start succeeds before the node reads its configuration | Reading the unit | `Type=notify` |

`READY=1` means started, not ready to forward. A router runs before an administrator registers it, and a
replica waits for the other two, so the second meaning would make the enrolment guide's starts time out.
`STATUS=` carries readiness. systemd 252 has no `Type=notify-reload`, and with `config check` followed by
`kill -HUP`, a reload that only the running node could refuse exited 0. `config reload` therefore sends the
signal and waits until `zanmere_config_reloads_total` grows. Reading only the failure gauge could return
the previous reload's result. A reload request over HTTP was rejected because that endpoint has no
authentication.

## Users' files

About 200 variants of the members file, both RPKI formats, a configuration, a descriptor and a hosts file
(other separators, encodings, titles, line ends) gave no crash and no silent misreading. Trying an
operator's mistakes found three silent ones: a wildcard address in a public file, `upstream` equal to
`inside`, and an `outside` that differs from the registered endpoint. The first two are now refused. The
third can be intended behind NAT, so `router status` shows the registered endpoint.
