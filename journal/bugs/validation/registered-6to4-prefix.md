# A registered 6to4 prefix ended other members' 6to4 traffic

**Found by** an independent tester (a model) of the validation core.

**Symptom.** After a member registered `2002::/16`, other members' 6to4 packets were dropped.

**Cause.** The prefix became enforced, which overrode the stage of the embedded address.

**Fix.** A prefix that embeds IPv4 addresses has no stage of its own. Its owner still sends and receives its packets
natively.

**Cost.** None known.

**Test.** `EmbeddedSourceTest.KeepsItsRulesIfAMemberRegistersItsIpv6Prefix`.
