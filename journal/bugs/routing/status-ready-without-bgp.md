# `router status` said ready while `/readyz` waited for BGP

**Found by** an independent tester (a model) of the routers' verdicts.

**Symptom.** An operator who trusted the command could restart a gateway's sibling too early.

**Cause.** The status took its reason from the data plane, and only `/readyz` added the wait for the sessions.

**Fix.** Both use one function.

**Cost.** None.

**Test.** `test_withdrawal_outlasts_the_watcher_and_readiness_waits_for_the_sessions`.
