# An online rewrite failed beside an update of a large row

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** `ALTER TABLE ... MODIFY` got error 1197, "exceed the limit of 4 GiB", if a client updated a row of 66 MiB meanwhile.

**Cause.** The rewrite commits the changed rows as one log entry, which holds 64 MiB. Every entry above that size got the message of another limit.

**Fix.** A batch above 32 MiB is committed as bulk files. The error names the entry's size and limit.

**Test.** `rewrite_fails_beside_row_over_64_mib.py`.

**Cost.** None for smaller rows.
