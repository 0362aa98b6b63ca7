# Through a follower, a first read of a replaced view got error 1412

Found by an independent model's test.

The leader did not know which views and functions the follower had read, so it assumed all.

**Fix.** Each forwarded request names those that the follower has read since the last one. For a follower of an earlier release the leader still assumes all. A follower that meets a replaced object forwards the read, now also from inside a stored function, unless it has produced a row.

Asking for the follower's [metadata locks](bug-reads-take-no-metadata-lock.md) instead was rejected without a trial: they end early at `CALL` and `ROLLBACK TO SAVEPOINT`, so a repeated read could silently return other rows.

**Cost.** One byte in each forwarded request, and the names.

**Test.** `TestPlainReadsTakeMetadataLocks/shared_snapshot/replaced_object`.

**What failed.** At first the follower kept the metadata locks of the read that it forwarded. The leader took them for an earlier read, and answered from a table that a view had replaced. `test/repro/regression/repeated_read_after_ddl.py` caught that.
