# A cutover corrupted the definer of a latin1 event

Found by an independent model's test (`cutover_corrupts_definer_of_latin1_event.py`).

**Symptom.** The source's event had a doubly encoded definer, and never ran again.

**Cause.** An earlier fix sent `ALTER EVENT` in UTF-8 under the event's `character_set_client`.

**Fix.** The statement is converted to that character set, or else sent under utf8mb4.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
