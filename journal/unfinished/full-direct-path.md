# A full direct path queues, and does not move to the hierarchy

On main, a rate limit or a growing queue moves all flows of a direct peer to the hierarchy for seconds. Near saturation, two peers are therefore
slower than two members of one region, and their traffic takes paid transit. `journal/design/direct-peering.md`, "A full path", has the figures.

The patch lets the direct route queue like one inside a region. `drop_excess` passes what it would drop to the hierarchy, `release_backlog` keeps
a queued packet direct while the offer covers it, and only a loss above 15% without a limit ends the use of the path.

## State

- On DPDK at 3 Mpps offered, no packet passes a border (52 to 78% on main), and the rate is 91 to 98% of a region's.
- The process-level peering tests pass with it, and so do the path simulations of peering, except the new one below. The history checker ran once, on an
  overloaded machine. It lost no packet and broke no promise, but failed its check of coverage. clang-tidy has not run.
- **`PeeringTest.FullLinkKeepsABurstAndPassesOnOnlyALastingExcess` fails for both router counts.** Its limits are the goal. With one router, a burst sends 18% through the
  borders (limit 10%), a lasting overload of twice the capacity 33% (expected 50%), and the status is still `direct`. With two routers, those are 44% and 90%.
- On sockets at 2 Mpps offered, on a starved host, most packets still passed the borders.

## Next steps

1. Find out why. The likely cause is `Route::has_heavy_loss`, which the overflow before the limit sets. Require that the loss lasts, or that a limit has been tried.
2. Measure bulk TCP between TUN gateways on an idle machine, with and without a narrow link. On a starved host, no limit started in either variant.
3. Replace the paragraph "No hold-down timer" of the journal entry.
4. Until then, main needs this test as an expected failure.
