# The migration as a state machine

## Problem

One type had 144 methods in 40 files, and decided which side may write. About 45 closures could change any field of the replicated record,
and 16 places assigned the phase. Tests without MySQL reached 14% of the migration's statements.

## Design

- `state.Apply(record, cluster, event)` returns the next record and its effects. It is the only function that assigns the phase, and checks each transition against a table.
- `recordstore` is the only writer. A caller that adds other writes gets a copy of the record, and returns an event.
- `switchover` has the order of the steps, behind two interfaces.
- `fence`, `reverse` and `unlogged` do the steps. `stream/statement` has the stream's rules for DDL, without I/O.

The stored JSON is unchanged. With takeovers from the built-in upstream in one process, tests without MySQL reach 52%
(`go test -coverpkg ./internal/migration/... ./internal/migration/...`). They reach only 17% of `fence` and 9% of `reverse`, which mostly send SQL that only MySQL has.

## Options that were rejected

- **Facts in the event.** The first sketch had callers put the access mode and the GTID sets into events. Two concurrent `resume` requests
  after a rollback could then reset the applied set twice, the second time to an old value. `recordstore` therefore reads `state.Cluster` under its lock.
- **A model of `Apply` alone.** It would have needed its own copy of the order of steps, and so could not find a wrong order. That is why `switchover` exists.
- **Keeping the session after a failed duty.** Several duties rely on a new session to restart the channel or to undo `init_replica`.
  Now every duty of a round runs and reports its own named error, and the session ends after that round.
- **Phases in place of the record's booleans.** That would change the stored format.

## The model test

1,000 seeded schedules of 100 to 200 actions take 2 to 4 s. Between any two effects of the real `switchover.RunPhase`, a schedule may crash the leader, pause it while
a successor runs, restart or stop the source, fail a step, or run a command. The model checks that:

- at most one side accepts writes;
- a side that accepts writes has every acknowledged one;
- no transaction is applied twice;
- every attempt ends, by itself if the source returns, and otherwise with a promotion.

It found no bug in the product. `TestPlantedSwitchoverBugsFailTheModel` plants 11 bugs in the real code, and the model finds all.
At first it missed an ignored failure of the fence: its clients wrote between all steps, so the condition on the final GTID set always failed. Clients can now be idle.

The model has no external fence, proxy, events or restored backup. The SQL of each step is tested only against real servers.
