# An idle transaction on the old source stopped the reverse stream

**Found by** an independent model's test.

**Symptom.** The applier failed with error 1205, and stayed stopped.

**Cause.** The fence leaves row locks, and no failed applier was restarted.

**Fix.** The leader ends a client session for whose row lock the applier waits, and restarts an applier that has failed with 1205 or 1213.

**Test.** `test/repro/regression/open_source_transaction_ends_rollback.py`.

**Cost.** Such a client loses its connection.
