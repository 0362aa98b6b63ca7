# A recopy left other tables unreadable

Script: `recopy_suspends_confirmations`.

- **Found by** an independent model's review, before a release.
- **Symptom.** After a foreign key's first cascade, its table gave error 1290 until the recopy of an unrelated table had ended.
- **Cause.** Only the stream after a load [confirmed](unconfirmed-rows.md) rows, and a recopy is a load.
- **Fix.** The lookups of the source's latest rows also run during a recopy. They need only the applied GTID set.
- **Siblings.** Every other kind of ambiguous row.
- **Test.** The script.
- **Limit.** A snapshot or an invalidation needs the stream, so rows that differ or keep changing wait for the end of the recopy.
