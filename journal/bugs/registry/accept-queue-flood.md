# A flood of connections delayed known peers

**Found by.** The developers (models) had recorded it as a limit.

**Symptom.** A known peer's new connection waited in the kernel's accept queue behind every connection of a flood.

**Cause.** A server accepted one connection for each pass through its queue of handshake steps, and served that queue in
the order of arrival.

**Fix.** It accepts up to 64 connections per iteration. Source networks take turns at handshakes. At the limit of
unknown clients, a source from which no known key has connected counts twice, and a handshake in progress outlasts a
newer connection. Without the last rule, more than 1,024 honest clients could evict each other's handshakes without end.

**Cost.** Beyond 1,024 simultaneous handshakes, a client is reset and retries instead of waiting. A flood that fills the
link, or exceeds one core's rate of `accept`, still delays new connections.

**Tests.** `AdmissionQueueTest`.
