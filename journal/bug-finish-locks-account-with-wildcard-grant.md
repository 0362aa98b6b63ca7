# `finish` locked an account whose grant also covered an unmigrated database

**Found by** an independent model's test of the fix of K32.

**Showed.** `GRANT SELECT ON my_shop.*` also covers `my-shop`, which was not migrated. After `finish` the account got error 3118.

**Cause.** The names in `mysql.db` were compared by equality, but are patterns unless `partial_revokes` is on.

**Fix.** An account stays unlocked if one of its patterns matches a database that is not completely migrated. The names in grants on tables and routines are no patterns.

**Test.** `TestFinishLocksTheStaleReadersOfASourceThatStaysReadable`. **Cost.** None.
