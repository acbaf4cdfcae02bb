# Imports: two small changes, and what is left

**State.** The patch has not been compiled or tested.

- `read_file` reserves the size of the file. A third of an import's CPU time is the kernel's, mostly for the growing buffer. The gain is not measured.
- A time such as `2023-11-13 22:13:20Z` is accepted. It was the only ordinary form among 131 variants of the input files that an import refused.

**Next steps.**

1. Run `python3 -m bench.imports EXPORT.json` to its end, which takes about 75 minutes. No run has covered all 3,000 networks, and the script's
   own final steps have not run yet. Its function `count_violations` has. Then repeat it with `--regions /t0/r0 /t0/r1 /t1/r0 /t1/r1`.
   The first 1,226 networks had 28,173 exclusions, so watch the limit of 65,536 excluded ranges.
2. `resolve_claims` calls `RangeSet::select_overlapping` for each participant, which took a third of the time with about 500 of them.
   An import also reads the whole state. Without `--prune`, the addresses of its file would suffice.
3. A trial behind a firewall that blocks some peers is still a known issue. `journal/bugs/addresses/trial-behind-firewall.md` has a rule that
   would mend most of it.
4. `prefix add` without `--trial` ends a member's trial without asking its routers for unlisted traffic. `survey_traffic` would do that.
5. A router of 0.4.0 still drops an excluded range of its member, and an import does not check the routers' releases.
6. No test covers the delayed settlement in `restrict_report`, or `prefix enforce` beside nodes of 0.4.0.
