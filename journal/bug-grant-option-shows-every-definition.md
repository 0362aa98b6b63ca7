# Privilege checks that differed from MySQL's

- **Found by:** An independent model's test.
- **Symptom:** The grant option alone showed every definition, and stayed on dynamic privileges after its `REVOKE`. `FLUSH TABLES t WITH READ LOCK` needed no `RELOAD`. `LOAD DATA` and `TRUNCATE PARTITION` needed too much. A copied `SET_USER_ID` could not be revoked.
- **Cause:** Five separate omissions in the masks and checks.
- **Fix:** Each check follows MySQL's. `REVOKE` accepts any dynamic privilege that some account holds.
- **Siblings:** MySQL 8.0 and 8.4 enforce the revoked option of a dynamic privilege, but `SHOW GRANTS` still lists it, so a rollback does not compare that flag. `USE`, `SHOW TABLES` and `SHOW CREATE TABLE` share the first mask. The `SET` clause of `LOAD DATA` counts as a column list.
- **Tests:** `grant_option_shows_every_definition.py`, `revoked_grant_option_keeps_dynamic_privileges.py`, `flush_table_with_read_lock_needs_no_reload.py`, `column_grant_cannot_load_data.py`, `copied_set_user_id_cannot_be_revoked.py`.
- **Cost:** None.
