# ADD UNIQUE and DROP PARTITION missed streamed rows

Found by an independent model's test.

They succeeded over duplicates, and left rows of the dropped partition. The cause and the fix are those of [the online ALTER](bug-online-alter-drops-streamed-transaction.md).

**Test.** `test/repro/regression/online_ddl_misses_streamed_rows.py`, which fails on 443ddc7.
