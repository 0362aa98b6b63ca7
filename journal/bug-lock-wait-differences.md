# Lock waits differed from InnoDB's

Found by an independent model's test.

- READ COMMITTED now unlocks a rejected row of a primary key lookup.
- Table locks use `lock_wait_timeout`, and the waits of one insert for gaps share one timeout.
- A foreign key check through a secondary index that finds its parent locked takes a second lock, which only writers of referenced keys take exclusively.
  Reusing the lock of the unique value was rejected: an upsert of the parent holds that while it waits for the row, so new deadlocks would form.

**Test.** `test/repro/regression/lock_wait_differences.py`, which fails on 443ddc7.
