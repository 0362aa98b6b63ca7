# What a rollback and `finish` left wrong on the old source

A review of the known issues found these. Each gave a wrong result under default settings.

| Problem | Fix | Test |
|---|---|---|
| A rollback ended an event between two commits, and neither side ran the rest. | It pauses events as a planned leader change does. One pause of 10 s refused a rollback beside a body of 30 s, so it repeats shorter pauses until its timeout. | `rollback_interrupts_committed_event.py` |
| A rollback dropped the cluster's `SET GLOBAL time_zone`. | The cutover records the settings, and the rollback copies those that have changed. | `TestRollbackCopiesChangedSettings` |
| After `finish`, a forgotten client read stale rows indefinitely. | `finish` sets `offline_mode`. | `TestFinishTakesOnlyACompletelyMigratedSourceOffline` |
| The leader turned `replica_preserve_commit_order` off, so readers could see states that never existed. | The order stays. | `TestLaggingSourceIsRelaxedUntilRollbackOrFinish` |
| For MySQL 8.0.21, the refusal of the reverse stream quoted a syntax error for `STOP REPLICA`. | The version is checked first. | `TestCutoverNamesAVersionThatCannotFollowTheCluster` |

## Settings

Copying every setting that differs between the sides would undo what an operator has tuned on the old source. So only changes on the cluster count.
A cutover by release 637b8e9 has recorded none, and then every difference is copied.

Setting them before the freeze would need an undo for an aborted rollback, and `transaction_read_only` would reach the applier. They are therefore
tried as session variables before the freeze, and set just before the unfencing. Without a change, that costs no query.
`require_secure_transport` is not copied, because it could lock the leader out halfway.

## Offline mode

`offline_mode` ends running statements, and the proxy promises that a long read finishes on the source. So `finish` waits up to a minute for those.
An account with grants on some databases does not see the others. It gets error 1044 instead of 1049 for an unknown name, and the source then stays online.

## Commit order

Turning the order off only while no client is connected was rejected: a client can connect at any time, and the change needs a stop of the applier.
The cost was not measured again. [Earlier runs](reverse-stream-speed.md) with syncs gave 3,190 to 3,720 inserts/s with the order and 32 workers, and 3,730 to 4,250 without it and with 64.

The 32 workers that MySQL 5.7 gets for a rollback had the same fault, because `slave_preserve_commit_order` is off by default there. The leader now sets it with them.
