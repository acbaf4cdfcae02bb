# The cost of sampling and filters, and other open points of the operators' tools

**State.** The patch is a measuring aid, and is not meant for main. It makes the benchmark's router switch every 80 ms between no sampling, two sampling intervals
and two filter tables, and print the ratios of the rates as lines with `SAMPLING`. Run `zanmere-bench trial --workload wire --role ROLE --rate RATE --duration 20`, at 1.4 times
the saturation. The results are in the entries on the [flow export](../design/flow-export.md#figures) and on [filters](../design/filters.md).

**Next steps.**

1. The medians have a standard error of 1 to 2%. Run 5 minutes for each role to bound the cost of sampling below 2% with confidence.
2. Compare the rate of DPDK peers with a region's. `lab peer` connects them by sockets, so `bench.peering --dpdk` needs a memif link first.
3. Test `unchanged` against a lying leader, and all new commands beside nodes of 0.4.0.
4. Export the link of a DPDK router's packets, and of a gateway's first 1,000 drops per second.
5. Start `zanmere-sync@` under a real systemd. So far, `systemd-analyze` checks the unit, and a test checks the notification.
6. `prefix sync` does not share its planning across levels with the lab.
7. Read, but not reproduced: if the link of a gateway's default route is set administratively down, `bpf_redirect` drops acknowledged inbound packets until the watcher has selected another link.
