# Returned packets expired at a border without a path

**Found by.** A developer (a model), in the path simulation on seeds outside CI's.

**Symptom.** One border was dead, one had 10% loss, and the third was cut off from the next hop and its siblings. On 4 of 100 seeds, up to
28 packets were lost as `peer_unreachable`.

**Cause.** Returned packets came back to the third border. It returned only 250 per second and worker again, fewer than arrived.

**Fix.** The limit is 1,000 per second, with bursts of 256. None of 200 seeds fails. Higher rates of traffic were not tried.

**Cost.** While a member's only router and a border are both down, each worker can return that many packets in vain.

**Tests.** `ReturnedPacketsTest`.
