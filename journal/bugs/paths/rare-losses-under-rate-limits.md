# Rare losses under rate limits and caps (open)

- **Found by:** A developer (a model), on the seeds 7001 to 7100 of the path simulation.
- **Cause:** None of these is traced. Each but the last has a seed in `tests/failures/test_path_known_issues.py`.

| Case | Seeds that lost packets | Lost |
|---|---|---|
| A light member behind three borders that share an overloaded link | 2 | 76 and 86 |
| A light member with 30% of a shared first link, whose own router started a limit | 1 | 172 |
| A light member after a change of the link's capacity | 1 | 1,185 |
| A light member beside a preferred class with a long queue | 1 | 22 |
| Two slow links and a fast one, over 10 s after an overload | 4 | 1 to 25 |
| A border's link capped at 1 Mbit/s | 1 | 1 |
| The same beside the failure of a member's router | 1 | 1 |
