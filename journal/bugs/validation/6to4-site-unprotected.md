# A 6to4 site's prefix was listed as enforced, but received spoofed packets

**Found by** an independent tester (a model) of the routers' verdicts.

**Symptom.** A member registered its own /48 of `2002::/16`. All 50 bare packets with another member's source reached it.

**Cause.** The fix for a relay's `2002::/16` had taken the stage from every prefix that embeds IPv4 addresses. The listings ignored that.

**Fix.** A site's prefix keeps its stage unless a relay has registered all of 6to4. Routers and listings share
`get_stageless_addresses`.

**Cost.** None known.

**Test.** `RulesTest.SixToFourSiteKeepsItsStageUnlessARelayHasRegisteredAllSites`.
