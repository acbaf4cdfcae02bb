# Both owners deliver a shared source's packets as a transfer begins (open)

- **Found by:** The project's own test, in one of three full runs.
- **Symptom:** The old owner pauses repeatedly. In the first half second of a transfer to another top-level alliance, a few packets
  reach both owners. Their source may be used in both regions. With many runs at once, release 0.3.0 showed it in 7 of 32, and the
  present code in 1 of 32.
- **Cause:** Not traced. Borders learn of the transfer at different times. Probably one of them takes a relayed or returned
  packet for one that travels towards the new owner, because its source is valid on both sides.
- **Not tried yet:** Dropping a packet that is marked as returning if `accept_returned_packet` refuses it. It now gets the
  ordinary rules.
- **Test:** `test_transfer_delivers_once_while_the_old_owner_pauses` ends as an expected failure if two owners deliver that
  source's packet within 2 s of the start of a transfer between regions. Any other duplicate, and any loss, still fails it.
