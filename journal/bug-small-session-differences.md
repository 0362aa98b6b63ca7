# Small differences of sessions

Found by an independent model's test.

| Difference | Now |
|---|---|
| A refused write consumed `SET TRANSACTION READ ONLY`, so its retry committed | Kept |
| A write without rows succeeded in a READ ONLY transaction | Error 1792 before it runs |
| A NULL parameter of `LIMIT` or `OFFSET` got 1210 | Read as 0 |
| `KILL @id` got 1064 | 1235 |
| The packet after the columns did not announce a further result | It does, unless the statement was forwarded. The final packet always did. |
| A duplicate in a secondary index locks the whole row | Open, in `test/repro/open/limits/duplicate_key_locks_whole_row.py`. The row's lock is what keeps the duplicate from being deleted, so a narrower one needs a change to every write. That was not tried. |

**Tests.** `sql/engine/read_only_test.go`. **Cost.** None.
