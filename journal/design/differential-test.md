# The differential test

## Problem

The pipeline reorders its checks into stages, and rewrites frames in place. Its unit tests share its author's reading of the
protocol, and an in-memory port does not reuse buffers as a device does.

## Options

| Option | Result |
|---|---|
| Drive the `Forwarder` class through a pipe | It controls the clock and the group size exactly, but omits the ports and the handoff. Not built. |
| **Drive a running router** | It covers both back ends and the metrics, and needs no knowledge of the code. |

The test stops the process while it sends a burst, so the router finds exactly that many frames. A Python model of
`docs/protocol.md` and `docs/rules.md` gets the same bytes. Both must agree on each output packet, on the order within each
flow, and on each drop counter. The DPDK router uses TAP devices.

The test cannot control the clock, so its timestamps stay away from the limits. It covers enforced addresses only, and
members without customers or second routers.

## Differences found

None changed which valid packets are delivered.

| Difference | Resolution |
|---|---|
| A timestamp with its highest bit set counts as expired, not as future. | The protocol now calls the field signed. |
| A payload with two acknowledgements is accepted. | The protocol now says that the last one counts. |
| A stamp that is both expired and older than the process counts as `before_restart`. | The protocol ranks neither reason, so the test adds the two counts. |
