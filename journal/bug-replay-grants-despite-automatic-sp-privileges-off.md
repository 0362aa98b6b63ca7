# A replay granted despite automatic_sp_privileges=OFF

Found by an independent model's test (`replay_grants_despite_automatic_sp_privileges_off.py`).

**Symptom.** A restored account had a grant that the original lacked.

**Cause.** [The binlog named the creator](bug-replay-changes-automatic-routine-grants.md) although the variable had prevented the grant.

**Fix.** It names the creator only if the accounts changed.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
