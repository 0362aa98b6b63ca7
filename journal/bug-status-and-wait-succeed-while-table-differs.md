# `migrate status` and `wait` succeeded while a table differed

**Found by** an independent model's test.

**Showed.** After a comparison had found a difference, both exited with 0, although the table was unreadable and needed `migrate recopy`. The guide promises a failure.

**Cause.** They looked only at `failure`, which names blocked tables.

**Fix.** Both fail whenever the status has a recopy command. `wait` checks that once it has caught up. `failure` is unchanged, because the stream has not stopped.

**Siblings.** A test that calls `wait` while a comparison is pending could now fail by chance. 41 scripts that use dumps, replicas or differences ran with a build whose `wait` also waited up to 2 s for comparisons. Two scripts and three calls in Go tests were changed to check the new exit status.

**Tests.** `TestDifferenceAfterDDLSurvivesFailoverAndBlocksCutover`, `exchange_partition_serves_differing_rows.py`. **Cost.** A script that ignored a difference now stops at `wait`.
