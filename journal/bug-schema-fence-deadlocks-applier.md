# The fence's `ALTER SCHEMA` stopped an applier without retries

**Found by** an independent model's test, as a lead (`schema_fence_deadlocks_applier_without_retries.py`).

**Showed.** With `replica_transaction_retries=0`, the old source's applier failed during a rollback under traffic, in three of three runs. Every table then had to be compared.

**Cause.** `ALTER SCHEMA` locks all tables of its database in the order of their names, and a transaction of the reverse stream in its own. MySQL ends that transaction.

**Fix.** The leader gives such a source the default number of retries while it changes the stored fence.

**Test.** The script. **Cost.** One query for each batch. If the leader dies meanwhile, the source keeps that default until it restarts.
