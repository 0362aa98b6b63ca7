# A replay needed root@'%'

Found by an independent model's test (`replay_needs_privileges_of_default_root.py`).

**Symptom.** It failed with 1227 at the first account statement.

**Cause.** It checked the privileges of that account.

**Fix.** A replayed statement has been checked already, and runs unrestricted.

**Test.** `test/repro/regression/replay_needs_privileges_of_default_root.py`.

**Cost.** None measured.
