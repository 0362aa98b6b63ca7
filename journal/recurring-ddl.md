# DDL that recurs while the definitions are read

Definitions are not part of a snapshot, so any DDL during their reading restarted it. One view that is replaced in a loop kept a load of 50 empty tables from starting.
A recopy failed in the same way on DDL that concerned other objects.

The binlog names what each statement has changed. So the fourth attempt keeps all other definitions.

| Option for a changed object | Verdict |
|---|---|
| Undo the statements on its present definition | A drop or a replacement cannot be undone. |
| Make it invalid | Chosen for tables and programs. It needs one snapshot after which DDL leaves it alone for a moment, and the other tables are copied meanwhile. |
| Omit it until the stream has replaced it | Chosen for views, for which that moment never came. No client reads before the load is published. |

The first three attempts stay exact, because an invalid table also takes its cascades along.

## Not done

Recurring rewrites still outpace the stream. Invalidating a table whose next rewrite is already in the backlog would let the others follow, but would make it unreadable after an ordinary script of two `ALTER TABLE` statements.
A table that is renamed faster than its definition can be read still keeps the load from being published.
