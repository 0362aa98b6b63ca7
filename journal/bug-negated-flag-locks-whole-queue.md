# NOT flag locked the whole queue

Found by an independent model's test (`negated_flag_locks_whole_queue.py`).

**Symptom.** With `SKIP LOCKED`, one worker locked every job.

**Cause.** `NOT column` gave no key range.

**Fix.** For an integer it is `= 0`.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
