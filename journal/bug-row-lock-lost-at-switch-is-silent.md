# A read-only commit hid a row lock that a switch had ended

Found by an independent model's test.

A transaction locked a row, a cutover or rollback moved the writes, and its first plain read then showed half of a transfer that involved that row. Only locking reads and commits with changes checked for a switch.

**Fix.** So does each new snapshot of a transaction with locks. An earlier snapshot stays consistent with them.

**Cost.** Error 1213 even if no locked row has changed.

**Test.** `TestSnapshotAfterASwitchEndsATransactionWithRowLocks`.
