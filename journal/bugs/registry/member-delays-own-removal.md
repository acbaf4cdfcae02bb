# A member's key delayed its own removal

**Found by.** An independent tester (a model) of the registry and control plane.

**Symptom.** A client with a router's key repeated a throttled request on seven connections, and opened four TCP
connections per second. `member remove` timed out after 30 s.

**Cause.** One iteration of the event loop handled up to 128 KiB of messages per connection, each with a signature to
verify, but only one handshake step or one new connection.

**Fix.** A connection of a participant or of an unknown key yields after 200 µs, whatever its messages are. Handshakes
get as much time as the other work has taken, up to 20 ms per iteration. Taking the rate limit's token before the
verification would have covered only this one message type. The removal now took 0.8 s on a busy machine.

**Cost.** One clock reading per control message.

**Tests.** `TlsTransportTest.BacklogOfOneClientDoesNotDelayANewClient`.
