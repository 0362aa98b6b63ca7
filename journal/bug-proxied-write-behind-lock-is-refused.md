# A proxied write behind a lock fails at a switch (open)

Found by an independent model's test.

**Symptom.** An autocommit write that waits for the lock of an unmovable transaction gets error 1317 at a cutover, or 1290 at a rollback. Nothing is lost.

**Why it stays.** The proxy sends each statement to one side, once. An interrupted statement may have changed variables or tables outside InnoDB, so a repetition could apply those changes twice. No fix was tried.

**Test.** `test/repro/open/progress/proxied_write_behind_lock_is_refused.py`.
