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

## The upgrade from 0.1.0

The stored files of 0.1.0 are test data, but they show neither the package's scripts nor a gateway that the old shell
script has set up. `make test-upgrade` therefore runs the changelog's steps in the emulated machine.

| Defect | Fix |
|---|---|
| Both releases were version 0.1.0 | This one is 0.2.0. |
| In a clone that had built 0.1.0, the guide's `zanmere_*.deb` would match two packages | A package build removes the older one. |
| The steps named no command for the restarts, and only one of the two new lines of `gateway.conf` | The changelog has the literal commands, and the test checks that it does. |

No program needed a change. The gateway passed no spoofed packet during the upgrade, and its rules, routes and tables were
the same as after a reboot.

A lab of 0.1.0 was also upgraded once in a worse condition. Two of its registries had been recovered, a witness was
switched off, and a removal, a seed change and a new block were incomplete. All three completed afterwards.

## The upgrade from 0.1.0 to 0.3.0

`make test-upgrade` had moved on to 0.2.0, so nothing ran the steps for a federation that skips that release. The scenario
now selects its steps by the installed version, and `FROM=0.1.0` runs the maintenance window and then the activation.

| Defect | Found by | Fix |
|---|---|---|
| Every QEMU test failed in a clean checkout, because debootstrap needs its target's parent directory | Running the target itself | `run.sh` creates the directory. |
| The steps from 0.1.0 omitted the preparations for BFD and IPsec that 0.3.0 needs | Reading them | The changelog has a section for this upgrade. |
| A removed alliance was attached again after its parent had activated version 3. It kept its old protected set, and passed spoofed packets with addresses that joined later. Every command exited 0. | Upgrading a lab of 0.1.0 that had a removed alliance, and running that release's lab commands on it | The parent waits for a child that has had a delegation, and an attachment completes only while grants can apply. |

The 228 JSON fields that 0.1.0 printed for twelve commands all remain.

## Following the first member's guide

The guide was followed on four network namespaces: a gateway, a subscriber, a non-member and a federation of three levels.
Each command worked. The test under systemd had not shown these gaps, because it asks only what the guide told it to:

| Surprise | Change |
|---|---|
| After enforcement, a prefix that the network had not registered lost all of its traffic, even with non-members. | The guide warns of it, and shows how the trial reveals such a prefix. |
| The last step of leaving, `zanmere-gateway --undo`, turned forwarding off and cut the network off. The carrier testbed's hosts had forwarded before, and the guide's had not. | The manual has a procedure to take a gateway out of service, and the test runs it. |
| A ping of 1,500 bytes to a member got Packet Too Big, and a ping from the gateway itself was not tagged. | The guide says both. |
| The package compressed most pages of the manual, so their links were dead. | It compresses only the changelog. |

## Users' files

About 200 variants of the members file, both RPKI formats, a configuration, a descriptor and a hosts file
(other separators, encodings, titles, line ends) gave no crash and no silent misreading. Trying an
operator's mistakes found three silent ones: a wildcard address in a public file, `upstream` equal to
`inside`, and an `outside` that differs from the registered endpoint. The first two are now refused. The
third can be intended behind NAT, so `router status` shows the registered endpoint.

For 0.3.0, 266 variants also covered plain prefix lists, bgpq4's output and hosts files with borders. None crashed or was
misread. Each refusal named the file and the cause.

## "Failed to start" in the guest's log

Two units cause those lines in the first member's scenario, and neither shows a fault. The gateway's router retries until the test has created its links.
The expelled member's replica is still enabled, and refuses a descriptor that no longer has its key.
