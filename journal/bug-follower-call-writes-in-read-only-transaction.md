# A procedure wrote in a READ ONLY transaction through a follower

Found by an independent model's test.

The follower [ended the transaction before it forwarded the CALL](bug-follower-read-only-transaction-loses-savepoints.md), so the procedure's `START TRANSACTION` had nothing to inherit from.
The access mode and isolation level now travel with the session.

**Test.** `test/repro/regression/follower_call_writes_in_read_only_transaction.py`, which fails without the fix.
