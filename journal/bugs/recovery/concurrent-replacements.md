# Two overlapping replacements stopped a registry permanently

**Found by.** An independent tester (a model) of the registry.

**Symptom.** Two `replica replace` commands for different slots started together, or waited for the same election. Both were
saved. Every later change exited 3, while all replicas reported `ready`.

**Cause.** The rule "one replica at a time" covered only one request. A state with two new replicas cannot get two signatures
from both the old and the new set.

**Fix.** `ReplacementGuard` refuses a replacement while another is proposed or not yet certified.

**Cost.** None.

**Test.** `test_one_of_two_concurrent_replacements_is_refused`.
