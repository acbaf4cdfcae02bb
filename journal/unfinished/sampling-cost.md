# The cost of sampling

**State.** The patch is a measuring aid, and is not meant for main. It makes the benchmark's router change its sampling interval every 80 ms, and print
the ratios of the rates as lines with `SAMPLING`. Run `zanmere-bench trial --workload wire --role ROLE --rate 5000000 --duration 15`.
On a busy machine its quartiles were 0.88 to 1.28, so the limit of 2% is not established.

**Next steps, on an idle machine.**

1. Run that for each role. Also compare the saturation with the commit before the flow export.
2. Run `python3 -m bench.sync EXPORT.json --networks 3000`, with and without `--regions`. A later change through three levels must take under 5 s.
3. Time `alliance status` in a lab of 3,000 members.
4. Test `unchanged` against a lying leader, and all new commands beside nodes of 0.4.0.
5. Export the link of a DPDK router's packets, and of a gateway's first 1,000 drops per second.
6. `prefix sync` has no systemd unit, and does not share its planning across levels with the lab.
The patch has not been compiled since its rebase.
