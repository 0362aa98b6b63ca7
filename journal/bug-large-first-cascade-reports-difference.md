# An equal table was reported as differing after a large first cascade

**Found by** an independent model's test.

**Showed.** After a first cascade with over 4 MiB of keys, `migrate wait` returned, and clients were told that the child table differs from its source.

**Cause.** Too many ambiguous keys are replaced with a comparison of the table, and that request used the mark of a found difference.

**Fix.** It has its own mark. Clients get the error for unconfirmed rows, the scan starts at once, and `migrate wait` waits for it. The table stays unreadable until then, because the rows are a guess. An earlier release takes the mark for a difference.

**Test.** `large_first_cascade_reports_difference.py`. **Cost.** `migrate wait` can take one scan longer.
