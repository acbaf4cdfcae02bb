# Seed changes

**Problem.** A seed change must lose no packet, trust no other node's clock, and have the old seed
rejected within 20 s.

**Options.** These were compared on paper; only the last was built.

1. *Peers report their newest seed*, and a sender uses the newest that is reported or settled. This
   puts a feedback channel and per-peer state on the packet path, and an idle or one-way peer reports
   nothing, so the settlement rule is needed anyway.
2. *Phases in the registry's state*: pending, active, retiring, each step after the previous one is
   settled. The packet path only reads the state. But a router that is down delays each settlement by
   a lease: 15 + 15 + 1.5 = 31.5 s until the old seed is rejected.
3. *Phases, with the second wait cut short* at 18 s after the change was confirmed, and no sooner than
   one renewal interval after the activation was.

**Cost of option 3.** A change is three revisions instead of one. If one router is down and a second
is cut off from the registry and all witnesses just before the activation, the second loses its
traffic with the rotated participant up to 12 s before its lease would have stopped it.

**Bounds.** Back-to-back changes could accumulate seeds, and a pair accepts every combination. A
router keeps at most 4 pending and 3 retiring seeds. A fifth pending seed replaces the newest, not the
oldest: replacing the oldest would starve activation under continuous changes.
