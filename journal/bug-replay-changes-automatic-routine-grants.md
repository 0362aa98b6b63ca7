# A replay changed automatic routine grants

Found by an independent model's test (`replay_changes_automatic_routine_grants.py`).

**Symptom.** A restored account had a grant that the original lacked.

**Cause.** The replay decided again, without the session's roles.

**Fix.** The binlog names the creator only if it got the grant. A MySQL replica still decides by itself.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
