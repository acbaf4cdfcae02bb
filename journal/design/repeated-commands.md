# Commands that can be repeated

**Problem.** An independent tester (a model) ran nine set-up commands twice with Ansible. Seven exited 1, and two added a revision.

| Option | Result |
|---|---|
| Treat certain refusals as success | It depends on the wording of messages, and leaves the two revisions. |
| The ledger compares the next state with the present one | It needs the activation of a version and a new outcome in the log. It finds no repetition that the editor refuses, which is most of them. |
| The client compares its changes with the state first | Chosen. `has_changes` has one rule for each type of change, and `submit_changes` is its only caller. It costs each command one read of the addresses concerned. |

A request that matches only in part goes to the registry, which refuses it as before. So does one whose idempotency key is already saved, one
that the key may not make, and any before version 4. That last rule came from a failing test: there, `router update` with the same endpoint
approves it, and only the audit log shows that.

The state can have a change that is not in force yet. The command then waits for what the first one would have waited for, so a repeated
`member remove` exits 3 until the removal is confirmed.

**One faulty replica.** Exit status 0 rests on two replicas, and a read rests on the leader alone. The command therefore also reads all three
replicas' own ledgers. Two must agree, and none that has the leader's revision may disagree. A lying leader can still succeed with the help of a follower that has not
applied the addition yet, if the third replica is unreachable. No test has a lying leader for this.

**Mistyped names.** My first version let the removal of any absent name succeed. An existing test showed what that means: `member remove` with a typing
error exits 0, and the real member stays. A removal of a name or prefix is now unchanged only if the audit log has the same removal. That search reads
the whole log, but only for a target that is already absent.

**Changed tests.** Two expected a refusal for what is now unchanged. `member add` of an existing member now names a further prefix, and the test of
`identity create` still checks that the key file stays the same.
