# A handler caught the error of a full disk

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** On a nearly full disk, `BEGIN; INSERT; CALL p(); COMMIT` succeeded without the inserted row, if `p` had a `CONTINUE HANDLER`. A procedure that ended with `ROLLBACK` had committed its `DELETE`.
A one-time event whose handler resignals was dropped without having committed.

**Cause.** Error 1114 rolls the whole transaction back. The handler hid that, and the following statements ran under autocommit. Two functions listed the errors that no handler catches, and neither had this one.

**Fix.** `bypassesHandlers` is the one list, and has every storage failure. MySQL 8.4 lets no handler catch the error of a full tablespace either.

**Siblings.** The other errors that end a transaction are 1213: a true deadlock, which MySQL's handlers catch too, and the cluster's interruptions, which were on the list.

**Test.** `full_disk_handler_commits_half_of_transaction.py` and `full_disk_event_with_resignal_is_lost.py`.

**Cost.** None.
