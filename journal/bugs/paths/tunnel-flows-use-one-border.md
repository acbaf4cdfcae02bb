# All tunnels between two addresses used one border and one worker

Found by an independent tester (a model).

**Cause.** `hash_flow` knew only the ports of TCP and UDP.

**Fix.** It also takes a GRE key, the SPI of ESP and AH, an L2TPv3 session, a GTP-U tunnel identifier and SCTP ports, and otherwise the IPv6 flow
label. With 256 flows, the busiest of three borders now gets 37% to 41%. TCP and UDP keep their inline code, with one more branch.

A field that changes within a flow would reorder it, so three cases need care. PPTP has a length in half of its key. A client may get port 2152 or
4500 by chance, so GTP-U needs a valid header, and ESP in UDP needs port 4500 at both ends. Linux changes the flow label of a TCP connection after a
timeout, so the label counts only without another identifier.

**Test.** `FlowHashTest`.
