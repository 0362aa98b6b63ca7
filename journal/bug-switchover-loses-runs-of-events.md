# A switchover, or a cutover with an external fence, lost runs of events (K105)

**Found by** an independent model's reading, and then shown on real processes.

**Showed.** After a switchover, a body had stopped after 4 of its 100 commits, a run that had committed nothing was never repeated, and a time that the primary had skipped with its scheduler off ran.
A cutover with `--external-fence` succeeded beside a running body if the scheduler was off or the event had started its last run. That body's later rows were only on the source.

**Cause.** The fence of a Transload source waited for no body, and the standby read only `LAST_EXECUTED`, which counts a dispatch. The external fence waited only under `super_read_only`.

**Fix.** `SET super_read_only` from another cluster waits for the runs that have committed, as a planned leader change does, and gets error 1205, which that cluster retries, after 10 s.
The standby takes each event's cursor and pending runs from the operation `standby_relation`. From an earlier release it still gets only `LAST_EXECUTED`. A cutover with an external fence waits for the source's running bodies.

**Tried.** Waiting only for bodies whose default database is migrated spared another application's long event. An independent model's test showed that it misses a body inside another database's routine, and every body on 5.7, so it was undone.

**Siblings.** The handovers for a nearly full disk and for a lost path to the source now wait too, but are never refused; no test shows that. Pauses are counted, because the end of one ended an overlapping one.

**Remaining.** An operator's own fence ends a body, as in MySQL. A MySQL source does not tell which times it has skipped, so the last 5 minutes of them run after a cutover if its scheduler is on again.

**Refuted leads.** Eight sessions of continuous DDL did not delay the dispatch. A restart of MySQL 8.4 ran the missed last time of none of 16 events, so it cannot repeat a late run that was already created.

**Tests.** `switchover_loses_runs_of_events.py`, `external_fence_ignores_running_event.py`.

**Cost.** A body that outlasts `--timeout` makes the switchover fail, and proxied clients wait meanwhile. The reported freeze includes that wait.
