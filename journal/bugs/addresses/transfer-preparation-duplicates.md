# Both owners delivered a shared source's packets as a transfer began

- **Found by:** The project's own test, in one of three full runs.
- **Symptom:** The old owner pauses repeatedly. In the first half second of a transfer to another top-level alliance, a few packets
  reached both owners. Their source may be used in both regions.
- **Cause:** A border infers the direction of a packet that a sibling relays, and took it to lead to the owner in its upper
  alliance. It did not see that its own participant was the previous owner there. So a border that had installed the move from the
  upper alliance, but not yet from the lower one, reversed those packets. Borders also relayed any first transmission, although the
  previous hop could still resend it, and they inferred the direction of a lost return.
- **Fix:** The inferred direction leads to the previous owner until both alliances have switched. A border returns a packet with the
  other direction to the previous hop, and never relays it. A lost return keeps its direction.
- **Cost:** While an alliance has a transfer, its borders look up the addresses of each relayed packet once more.
- **Tests:** `life_cycle/test_transfer_faults.py`, and the tests of siblings in `TransferRulesTest`.
