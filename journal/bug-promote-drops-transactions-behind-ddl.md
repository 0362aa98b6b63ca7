# `promote` dropped transactions behind a slow one

Found by an independent model's test.

**Cause.** It took 250 ms without a commit for the end of the stream, although an index build or a large transaction was running.

**Fix.** It waits up to 15 s until the stream has applied the last transaction that it received, and is otherwise refused.

**Test.** `TestPromotionKeepsATransactionThatIsSlowToApply`.

**Cost.** That wait.

**What failed.** Waiting for the end of the connection refused the promotion of an idle cluster whose source was silent.

**Still open.** The stream cannot pass DDL for which it must query the lost source, so later transactions are among the last writes that a promotion may lose: `test/repro/open/limits/promote_drops_writes_behind_rename.py`. Passing it would skip the check for encryption.
