# A replay stopped inside a commit

Found by reading the change that gave a commit [several GTIDs](entry-version-8.md).

**Symptom.** `--stop-before-gtid` with the last GTID of an update of InnoDB and MyISAM tables restored only its MyISAM half.

**Cause.** The binlog did not show where a commit starts.

**Fix.** A flag marks each GTID event that continues a commit. The replay moves its target back to the first one. Equal commit times would not do, because two commits can share a microsecond.

**Siblings.** `CREATE TABLE ... SELECT` has the same flag. `--stop-before-time` was right, since the GTIDs of a commit have one time.

**Test.** `TestStopGTIDOmitsItsWholeCommit` in test/operations.

**Cost.** One more dump request for each GTID up to the target in its commit.
