# The source reused AUTO_INCREMENT values after a rollback

Scripts: `mysql57_reuses_committed_id_after_rollback` (part of K44), from independent models' tests.

**Cause.** A rollback carried no counters. An update advances none on MySQL 5.7, and a failed insert is not logged.

**Fix.** In the freeze, the leader raises each lower counter of an InnoDB table with an unlogged `ALTER TABLE`, and reads it again. If a metadata lock has prevented that, it ends the holders and repeats.

**Test.** The script, and `TestRollbackCarriesCounters`.

**Cost.** One query in the freeze, and one statement for each lower counter. A blocked one adds a second. After `--external-fence`, an account without the privileges of the fence carries none.
