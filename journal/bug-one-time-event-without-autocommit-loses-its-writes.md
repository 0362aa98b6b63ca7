# One-time events lost writes, and ignored the scheduler's switch

An independent model's tests found these. The fixes cost nothing.

| Script | Cause | Fix |
|---|---|---|
| `one_time_event_without_autocommit_loses_its_writes` | MySQL 8 drops an event in the session of its last run, which commits an open transaction. The cluster rolled it back. | That run ends with a commit, unless the cluster has interrupted it. |
| `event_starts_while_scheduler_is_off` | A new leader started every interrupted run. | It waits for `event_scheduler = ON`. |
