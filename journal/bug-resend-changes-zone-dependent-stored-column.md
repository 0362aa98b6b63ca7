# A resend changed the source's zone-dependent generated values

**Found by** an independent model's test (`resend_changes_zone_dependent_stored_column.py`).

**Showed.** After `migrate resend`, a stored `DATE(timestamp_column)` was a day earlier on the source, and the rollback was refused.

**Cause.** The resent rows had no logged `time_zone` or `sql_mode`, so the source computed them in its own.

**Fix.** Each row gets settings that reproduce its stored values, from the search that ordinary writes use. The refill of MEMORY and MyISAM tables shares that code.

**Test.** The script. **Cost.** A resend evaluates the expressions of each row while the table's writers wait.
