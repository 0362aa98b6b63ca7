# A read error neither stopped nor repaired a node

Found by an independent model's test.

Pebble passes EIO only to the reader, so a leader failed every write of those rows. EIO and short reads of sstables, log entries and bulk files now count as corruption, in reads and in the scrub. A transient EIO therefore costs a repair.

**Test.** `test/repro/regression/read_error_neither_stops_nor_repairs.py`.
