# A replica doubled a generated column's backslash

Found by an independent model's test of an earlier fix (`create_select_doubles_backslash_on_source.py`).

Rows were logged with NO_BACKSLASH_ESCAPES, and MySQL parses a table's expressions in the mode in which it opens the table. That mode is now omitted, at no cost.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").
