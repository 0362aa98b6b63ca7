# Documented limits that have a script

Found by independent models' tests of 443ddc7. They follow from the design, and no fix is recorded. Each script is in `test/repro/open/limits`, and is expected to fail.

| Script | Symptom | Cause |
|---|---|---|
| `follower_with_only_leader_refuses_reads.py` | One of five nodes that reaches only the leader answers reads with 1290. | It [confirms the term](../docs/internals/consensus.md) with the other voters itself. |
| `mysql_faults_give_other_answers.py` | Some answers differ from MySQL's, without error 1235. | [MySQL's faults](../docs/reference/sql-compatibility.md) are not reproduced. |
| `operators_do_not_spill.py` | Large windows, hash joins, `IN` subqueries, `INTERSECT` and `EXCEPT` get 3170. | They stayed in memory, and now [spill](report-spills.md). |
| `weaker_row_locks_than_innodb.py` | A session proceeds where InnoDB blocks it, within its isolation level. | [Fewer rows and gaps](../docs/reference/sql-compatibility.md) are locked. |
