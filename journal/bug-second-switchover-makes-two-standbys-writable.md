# Two standbys took over from one primary

**Found by** an independent model's test.

**Symptom.** After a switchover whose former primary did not follow yet, or concurrently with it, a second standby's switchover succeeded. Both accepted writes.

**Cause.** The fence of a cluster was a plain `super_read_only`, which does not show who has set it.

**Fix.** The control session names its cluster in a user variable, and the commit that sets the fence records that owner. Another cluster's fence then fails, and the abort of its attempt does not lift the owner's. A promoted standby that fences its returning primary becomes the owner too.

**Rejected.** An admin operation for the claim: those are not forwarded to the leader, and it was a second commit. Refusing every read-only primary: that misses concurrent attempts, and refuses one that an operator has fenced.

**Limits.** With `--external-fence` the cluster sets no fence. A primary of `96ea947` ignores the variable.

**Test.** `second_switchover_makes_two_standbys_writable.py`.

**Cost.** One statement for each control session.
