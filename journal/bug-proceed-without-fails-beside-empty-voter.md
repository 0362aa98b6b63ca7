# `proceed-without` logged in to an empty voter

Found by an independent model's test.

**Symptom.** The command failed for every administrator but root with its first password.

**Cause.** It logs in to each remaining voter, and an empty one has no accounts.

**Fix.** The other voters report which nodes are joining, and the command ignores a failure there.

**Siblings and limits.** It also accepts an awaited address of `--peers` that is no member.

**Test.** `proceed_without_fails_beside_empty_voter.py`.

**Cost.** None.
