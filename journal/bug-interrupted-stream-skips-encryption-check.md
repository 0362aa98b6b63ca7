# A restart of the stream skipped the check for encryption

Found by the regression script `encrypted_table_still_stored_without_consent.py`, which failed once in the suite, and then in 7 of 24 simultaneous runs.

**Cause.** The check followed the statement's commit. The recopy of the script's first table cancelled the stream between the two, and the next stream did not repeat the check. A crash at that point does the same.

**Fix.** The source is asked before the commit. The tables of a tablespace become invalid before the statement's GTID, and a renamed table in the same log entry.
Checking all tables at each connection was rejected: it would block those of a migration that 443ddc7 started with `--store-unencrypted`, since that release did not record the flag.

**Siblings.** The record of an unmigrated program that uses `foreign_key_checks` also followed its commit. After a crash there, a program that the source had dropped again was never noticed, and the cutover lost a child row. That record now precedes the GTID.
The check for substituted engines is repeated by each connection. All other checks of the stream precede the commit.

**Tests.** `TestEncryptionCheckSurvivesCrashAfterStatement`, `TestDroppedProgramIsRecordedBeforeCrash`, and the script with its original checks.

**Cost.** None: the queries are the same.
