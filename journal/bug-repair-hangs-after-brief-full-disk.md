# A repair hung after a brief full disk

Found by an independent model's test.

The salvage wrote through the plain file system, and blocked in Pebble's `Fatalf`. It now uses the one whose writes wait for space, as backups and patches do.

**Test.** `test/repro/full_disk/repair_hangs_after_brief_full_disk.py`.
