# A delayed traffic class was dropped as replays

Found by an independent tester (a model), who tested the packet path.

**Symptom.** Beside 400,000 packets/s of DSCP 0, a class that the network delayed by 30 ms lost 80% of its packets.

**Cause.** All classes shared one stream, and so one replay window of 8,128 datagrams. Each resend had the same class, and
was too old again.

**Fix.** Once a channel advances by a window between two resends, `ClassStreams` gives each DSCP value its own stream
identifier, and so its own window. The classes share the channel's sequence numbers, so one `OutgoingStream` still applies
all acknowledgements. The format is unchanged. Resending with DSCP 0 would have evaded the network's policy, and would not
help where DSCP 0 is the delayed class.

**Cost.** The packets before the separation need up to two resends, and their late copies count as `replay` (22 in the
test). For the next 10 minutes, each class in use has its own acknowledgements. Values of one service class, such as AF11
and AF13, share a window only if a worker sends over 15 values to the peer.

**Tests.** `DelayedClassTest`, and `tests/failures/test_delayed_traffic_class.py` (long).
