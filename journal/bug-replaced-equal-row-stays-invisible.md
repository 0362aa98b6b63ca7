# A replaced equal row stayed invisible

Found by an independent model's test.

REPLACE wrote nothing if the current row was equal, so the snapshot's older version stayed visible. It now writes the row unchanged if the snapshot has
another version, which the binlog shows as an update with equal images.

**Test.** `test/repro/regression/replaced_equal_row_stays_invisible.py`, which fails on 443ddc7.
