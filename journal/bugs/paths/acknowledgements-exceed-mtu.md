# Acknowledgements exceeded a narrow reverse path

Found by an independent tester (a model), who tested the packet path.

**Symptom.** With a reverse MTU of 1,000 at 30,000 packets/s, 35 to 59% of the packets counted as `unacknowledged`. With
1% of forward loss too, 27% were lost.

**Cause.** An acknowledgement repeats the previous ones, in up to 128 blocks or 1,126 bytes. No MTU search covers it.

**Fix.** `IncomingStream` divides the blocks among up to three acknowledgements that each fit 576 bytes. A sender of any
release takes the later ones for overtaken acknowledgements, and applies their bitmaps. Truncating the blocks instead would
have left late datagrams unacknowledged.

**Cost.** From about 12,000 datagrams/s in one stream, each acknowledgement takes two or three datagrams.

**Tests.** `DatagramLimitsTest.AcknowledgesAWholeWindowWithinTheMinimumMtu`, and
`tests/failures/test_large_acknowledgements.py` (long).
