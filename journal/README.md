# Journal

`design/` has one file for each design decision: the problem, the options with their measurements, and what failed. `bugs/` has one
file for each bug, named after its effect. An entry describes the code of its time, and the [manual](../docs/README.md) describes today's.

## Design decisions

### The packet path

- [The time of one packet](design/packet-path.md)
- [Where the time of the main job goes](design/wire-time.md)
- [A border's own time per packet](design/border-time.md)
- [The staged pipeline](design/pipeline.md)
- [The MAC: AES-128-GMAC with our own carry-less multiplication kernel](design/mac.md)
- [Tag validation: restarts, keys and queues](design/tag-validation.md)
- [The receiver's nonce in the data key](design/receiver-nonce.md)
- [Direct peering: offers through the hierarchy, and a fallback without a state of its own](design/direct-peering.md)
- [Address lookup: a static B+ tree over intervals](design/address-lookup.md)
- [Packets per kernel traversal](design/datagram-format.md)
- [Split packets fill their datagrams](design/split-packets.md)
- [Counting drops by prefix](design/drop-summary.md)
- [The queue secret: a flood gets its own queue](design/queue-secret.md)
- [Untagged traffic between members' addresses](design/native-exceptions.md)
- [One table of the packets that pass without a tag](design/exemption-table.md)
- [Addresses that a router with `pass_until_enrolled` may still carry](design/passing-routers.md)
- [A router's work per change](design/table-updates.md)

### Packet I/O

- [recvmmsg and sendmmsg, or io_uring](design/packet-io.md)
- [The socket path with recovery](design/socket-tuning.md)
- [Tuning the packet path on `wire`](design/wire-tuning.md)
- [The DPDK back end: a bump in the wire](design/dpdk-back-end.md)
- [DPDK on real cards and between real routers](design/dpdk-cards.md)
- [The DPDK port: lookahead and backlogs](design/dpdk-port.md)
- [The router's own memif driver](design/memif-driver.md)
- [Idle cost of a node](design/idle-cost.md)
- [Sparse traffic on sockets](design/sparse-traffic.md)

### Recovery and overload

- [Recovery instead of detection](design/recovery.md)
- [Border failover](design/failover.md)
- [Detecting a border's failure by round trips](design/failure-detection.md)
- [Dividing flows among borders](design/border-selection.md)
- [64 borders per alliance](design/many-borders.md)
- [A second copy instead of a loss](design/member-routers.md)
- [Loss under overlapping faults](design/overlapping-faults.md)
- [Congestion is not failure](design/congestion.md)
- [Rate control and fair queueing](design/rate-control.md)
- [Rate control between stalling workers, and with many sparse senders](design/stalls-and-full-queues.md)
- [Socket routers on a host that lacks CPU time](design/starved-hosts.md)

### Gateways

- [The gateway's kernel path](design/gateway-kernel-path.md)
- [A gateway that fails closed](design/gateway.md)
- [Real packets through TUN devices](design/tun.md)
- [Withdrawal from routing](design/routing-withdrawal.md)
- [Installation and systemd](design/installation.md)

### The registry and leases

- [Consensus on libraft's `raft_step`](design/consensus.md)
- [Restarting a replica while another is down](design/pair-promise.md)
- [Elections on slow disks and starved machines](design/elections.md)
- [Signatures against one faulty replica](design/signatures.md)
- [Witnesses that survive a carrier](design/witnesses.md)
- [The audit log outside the snapshot](design/audit-log.md)
- [Distributing the alliance state](design/state-distribution.md)
- [Transferring large states](design/state-transfer.md)
- [Two million prefixes](design/large-table.md)
- [Control transport and administration client](design/control-transport.md)
- [Recovering from overload](design/overload.md)
- [A fallback that costs less than normal operation](design/fallback.md)
- [Batching a stream of new blocks](design/grant-batches.md)
- [What delays or refuses a join](design/join-delays.md)
- [Seed changes](design/seed-changes.md)
- [Running the whole federation](design/scale.md)
- [The main job at full size, on five sites](design/full-size.md)
- [10,000 and 30,000 members, and 48 borders, on separate hosts](design/separate-hosts.md)
- [Versions and rolling upgrades](design/versions.md)
- [What remains of old protocol versions](design/old-versions.md)

### Addresses and commands

- [Signals: control messages that travel hop by hop, and traces](design/signals.md)
- [Filters that move to the source](design/filters.md)
- [The address life cycle](design/address-life-cycle.md)
- [Delivering once in a transfer](design/transfer-switch.md)
- [Importing prefixes](design/prefix-import.md)
- [Prefixes that follow the RPKI](design/rpki-sync.md)
- [Imports and enforcements that end no traffic](design/imports-without-outages.md)
- [Administration commands](design/administration-commands.md)
- [Commands that can be repeated](design/repeated-commands.md)
- [Alliance status, flow export and the log of floods](design/flow-export.md)
- [The lab's ports, processes and joins](design/lab.md)

### Tests and measurements

- [Deterministic simulation and fuzzing](design/simulation.md)
- [Checking the promises from outside](design/history-checker.md)
- [The differential test](design/differential-test.md)
- [Independent test of rate control, failover and direct peering](testing/paths-and-peering.md)
- [The gateway and the fixes of P1](testing/gateway-and-keys.md)
- [Independent test of registries, filters and imports](testing/registries-and-tools.md)
- [A testbed that is deployed like a carrier's network](design/carrier-testbed.md)
- [The duration of `make test`](design/test-duration.md)
- [Expected failures that can fail](design/expected-failures.md)
- [Measuring a rate that can be trusted](design/load-measurement.md)
- [The benchmark of the main job](design/main-job-benchmark.md)
- [The baseline commit](design/baseline.md)
- [Figures of release 0.1.0](design/release-figures.md)
- [Outcomes of the losses and limits that release 0.3.0 had recorded](design/recorded-limits.md)
- [Assumptions about libraries and the kernel](design/assumptions.md)
- [Plumbing that stays in the project](design/plumbing.md)

## Unfinished work

Each file in [unfinished](unfinished) has the state and the next steps of one area. A patch beside it applies with `git apply -3`.

## Bugs

| Directory | Subject |
|---|---|
| [addresses](bugs/addresses) | Transfers, shares, trials, exclusions and imports |
| [clocks](bugs/clocks) | Clock steps and the clock reference |
| [dpdk](bugs/dpdk) | DPDK routers |
| [gateway](bugs/gateway) | A Linux gateway's kernel set-up |
| [operations](bugs/operations) | Commands, input files, the lab and monitoring |
| [paths](bugs/paths) | Resends, overload, failover and the path MTU |
| [recovery](bugs/recovery) | Recovery of a registry, and replacement of replicas |
| [registry](bugs/registry) | Requests, witnesses, leases and storage |
| [routing](bugs/routing) | Interior routes, siblings and withdrawal from routing |
| [tests](bugs/tests) | Faults of the tests and load tools |
| [upgrade](bugs/upgrade) | Activation and mixed releases |
| [validation](bugs/validation) | Spoofed and replayed packets |
