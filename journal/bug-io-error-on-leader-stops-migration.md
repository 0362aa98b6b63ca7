# An I/O error on the leader stopped the migration for every later leader

Found by an independent model's test.

The load and the stream recorded any error that is not transient in the replicated state. That included `EIO` on the leader's own temporary files, so a healthy successor waited for `migrate resume` while the source purged its binlog.

**Fix.** `EIO` or `EROFS` under the data directory stops the node instead. So does such an error while the leader imports a bulk file, which clients' large transactions and index builds share. An error on a dump is still recorded, because it would stop each leader in turn. An error on a client's temporary file still fails only its statement.

**Cost.** None beyond the restart of that node.

**Tests.** `test/repro/regression/io_error_on_leader_stops_migration.py`, `TestOnlyADeviceErrorUnderTheDirectoryIsAFault`.
