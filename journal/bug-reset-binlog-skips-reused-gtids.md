# The stream skipped transactions after a reset of the source's binlog

Found by a tester.

**Cause.** After `RESET BINARY LOGS AND GTIDS`, new transactions get the numbers of applied ones. Once the source had passed the position again, the GTID sets looked healthy, and a cutover lost those rows.

**Fix.** Each connection, and each attempt of a load, records the oldest file's number, `gtid_purged`, and the oldest transaction's commit time (`stream/binlog_reset.go`). If they have changed as no purge can change them, and the binlog has applied GTIDs of that server, the migration stops. A connection that stays silent although the source has moved on repeats the check (`TestBinlogResetStopsConnectedStream`). A reset that restores `gtid_purged` to the position is harmless and accepted.
Reading the last applied transaction again was rejected, because the source scans up to a whole file to find it.

**What failed.** A tester showed that a purge between two of those reads looked like a reset. The record now has a lower bound of the file number.

**Test.** `TestBinlogResetIsNotInferredFromConcurrentPurge`, `TestBinlogResetStopsStreamOnlyIfGTIDsAreReused`, `TestBinlogResetStopsLoad`. **Cost.** Two short connections for each start of the stream.

## A load that began at an empty binlog

Suspected by an independent model, and reproduced by `TestBinlogResetStopsLoadThatBeganAtEmptyBinlog`. The record had no first transaction, and the load's short connections never completed it. They now do, and so does the first snapshot.
