# A lab test of 64 borders

The patch adds one `long` test: 64 borders in each of two alliances, the busiest under 1.25 times the mean, and no loss when one is killed.

**State.** It fails at the balance, with 1.65 in its one run. That run shared its CPUs with compilers. Separate runs of the same kind gave 2.1 to 2.9, and lost no
packet in four kills. [64 borders](../design/many-borders.md) has the figures.

**Next steps.**

1. Run it on idle CPUs. It counts from the start, so add a warm-up if only the first answers skew it.
2. If it still fails, disable `nearer_count` in `NextHopSelector` to see whether the preference for near routers is the cause.
3. Repeat `bench/scale/border_cost.py` with version 5 and 64 borders, and replace the table in `docs/scale.md`.
4. Continue with [what remains of the joins](../design/join-delays.md#what-remains).
