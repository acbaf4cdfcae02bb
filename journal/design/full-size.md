# The main job at full size

## Questions

The packet path, the rate controller and the failure detection were redesigned on one machine. That has no real round trips, no separate links and no host that can fail alone.

1. What do 3,000 members on five sites lose at 800,000 packets/s, beside a flood and churn? Release 0.4.0 lost 0.0116%.
2. At which rate does it break, and where does the time go?
3. What do the loss of a border's host and of a whole site cost at the peak, in packets and in delay?
4. How long do `trace`, `filter add` and `alliance status` take at that size?

The cluster is that of release 0.4.0, 60 hosts with 210 cores, so that the figures compare. Both releases run on it in turn.
