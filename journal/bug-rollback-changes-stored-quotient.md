# A rollback changed a stored quotient

Found by an independent model's test (`rollback_changes_stored_quotient.py`).

**Symptom.** The value lost the digits of the session's div_precision_increment.

**Cause.** A binlog cannot carry that setting.

**Fix.** While the old source follows, a write or DDL that computes a quotient under another value than the source's gets 1235.

**Siblings and limits.** The same holds for EXTRACT(WEEK) and default_week_format, and after SET GLOBAL. Other replicas compute under their own values, as replicas of MySQL do.

**Test.** `test/repro/regression/rollback_changes_stored_quotient.py`.

**Cost.** None measured.
