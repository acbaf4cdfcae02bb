# The federation of release 0.5.0 on separate hosts

## Questions

One machine has neither the memory for 10,000 members nor separate links.

1. Do 10,000 members with 1.3 million prefixes start cold within twice the limit, and which phase is the longest?
2. Do 1,000 simultaneous joins with new prefixes all complete within 20 s at that size?
3. With each border's link capped, do 48 borders carry at least 3.6 times what 12 do?
4. What stops 30,000 members?
5. Does a real control plane recover within 10 s from a minute without CPU time? The starved processes block the file system of
   their whole machine, so this needs a host of its own.
