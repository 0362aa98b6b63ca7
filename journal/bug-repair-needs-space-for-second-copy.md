# A small corrupt file needed space for a second copy

Found by an independent model's test.

The salvage excised the file's key range from every level. Pebble has no call that removes one table, so the salvage now appends that record to its own copy of the manifest. Older versions of the keys reappear, and the delta corrects them. This depends on one tag of Pebble's manifest format, which `TestSalvageKeepsIntactTablesInTheRangeOfACorruptOne` checks.

**Test.** `test/repro/full_disk/repair_needs_space_for_second_copy.py`.
