# A returned packet stayed with the border that had no path

- **Found by:** A developer (a model), on new seeds of the path simulation.
- **Symptom:** One of three borders was dead, one lost 10% of its datagrams, and the third was cut off from its siblings and its member.
  On 5 of 400 seeds, up to 6 packets were lost as `peer_unreachable`.
- **Cause:** The third border returned a packet, which was then lost on its way to the lossy one. That one now counted as visited. When the packet came back
  again, no unvisited border was left, and the previous hop preferred the one without loss, which had just returned it.
- **Fix:** A returned packet goes back to the same border only if no other is ready and answers. None of the 400 seeds loses a packet.
- **Cost:** None measured.
- **Test:** `ReturnedPacketsTest`, on the seeds 7174 and 7218.
