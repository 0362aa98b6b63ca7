# The end of the binlog could lie beyond 4 GiB

Found by an independent model's test (`position_beyond_4_gib.py`).

**Symptom.** A replica could not start at the reported position.

**Cause.** A full file ended only before the next transaction.

**Fix.** It ends at once, with the same bytes.

**Test.** `TestFullFileEndsBeforeTheNextTransaction`.

**Cost.** None measured.
