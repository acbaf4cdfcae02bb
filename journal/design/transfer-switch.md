# Delivering once in a transfer

**Problem.** Each router changed a prefix's owner when it installed the new state. A packet that the old owner had
received but not acknowledged was then resent to the new owner, whose duplicate filter had not seen it. The history checker
found 4 such copies in 30 minutes. With the old owner paused for half of the time, release 0.2.0 duplicates packets in the
first transfer of `tests/life_cycle/test_transfer_faults.py`.

Only one participant chooses a packet's direction: the one that brings it onto the path between the two owners. Every
later border has one way forward. So only the routers of one alliance need to agree.

The options were compared on paper, and only the chosen one was built.

| Option | Why not |
|---|---|
| A resend keeps the route of its original | A copy can pass a sibling border, which has not seen the original. This rule remains as a second defence. |
| The first router marks the owner in the stamp | That router may be in an alliance that knows nothing of the transfer, and the stamp has no free bit. |
| The new owner asks the old one about each copy | A paused old owner would delay or lose the new owner's packets. |
| One switch time, passed down in grants | It must cross every registry on the path before it is due. A paused registry then delivers a time in the past. |
| One switch time per alliance, compared with the stamp | Chosen |

## The delay

The leader chooses the time once the move is settled, so every router with a lease has just answered.

| Delay | A border that misses the revision | A transfer takes |
|---|---|---|
| 1.5 s, the clock tolerance | Still gets its share of the traffic | 4.5 s |
| 4.5 s (chosen) | Is unready by then, and gets traffic only if no sibling is ready | 7.5 s |
| 16.5 s | Has no lease by then, if the revision was confirmed in time | 19.5 s, or beyond the default timeout beside one dead router |

No delay closes the gap, because the registry can fail after it has told only some routers. The routers cannot agree on
a time over links that may fail, unless those in doubt stop forwarding.

The leader's own clock is not used, because a replica's clock may be wrong without any other effect. Routers send their
time with each lease request, and the leader takes the median.

## Cases that the switch time alone does not cover

- **A late state.** In 1 of 30 simulated schedules, repeated cuts kept the switch time from a member's router for 5.5 s.
  Its originals had gone to the old owner, and their stamps selected the new one. A resend therefore keeps its original's party.
- **A source that is valid on both sides of a border**, because it is shared. A sibling that relays such a packet cannot
  tell its direction, and assumes that of the previous owner until both of its alliances have switched. The switch times differ
  slightly, so some packets travel the other way. The border returns those to the previous hop.
- **A parent at version 2** ends the transfer 1.5 s after its children's reports. A child at version 3 then reports only
  after its own grace period.

## Checks

`TransferTest` follows copies of each packet through random borders for 2 s, while routers lose their control connections
and one replica's clock per alliance is up to a minute off. In 300 schedules of two transfers each, no copy was dropped or reached
the other owner.
With the leader's own clock in place of the median, 12 of 30 schedules fail.
