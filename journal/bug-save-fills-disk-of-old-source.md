# The copy of a differing table filled the old source's disk

**Found by** an independent model's test of the fixes. It was a regression of the save after a comparison.

**Symptom.** With 60 MiB free and a table of 110 MB, `verify` stalled the reverse stream for 60 s. Each `verify` with other findings added another copy.

**Cause.** The copy runs until the disk is full, and is then removed. The receiver wrote its relay log meanwhile, and MySQL retries that only after a minute.

**Fix.** The receiver is stopped during the copy, like the applier. A table gets at most three copies.

**Remaining.** SQL cannot read the source's free space, so a copy that just fits can leave too little for the stream. Values that differ only after the third copy are not saved; the leader logs that.

**Test.** `full_disk/save_fills_disk_of_old_source.py`. The limit on copies is in `differing_table_has_bounded_copies.py`. **Cost.** The receiver reconnects for each copy.
