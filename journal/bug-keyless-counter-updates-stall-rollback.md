# Repeated updates of a keyless row stalled the old source

Found by an independent model's test of an earlier fix.

[Split updates](bug-keyless-update-changes-other-row-on-source.md) left one deleted version each, which every later delete scanned. Within each chunk of a transaction, the binlog now has only the first delete and the last insert.

**Cost.** Readers of the binlog do not see those intermediate versions.

**Test.** `test/repro/regression/keyless_counter_updates_stall_rollback.py`.
