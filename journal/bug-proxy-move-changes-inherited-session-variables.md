# A move changed the variables that a session had from its login

**Found by** an independent model's test (`proxy_move_changes_inherited_session_variables.py`).

**Showed.** After `SET GLOBAL` and a rollback, a proxied connection had the old `group_concat_max_len` and `block_encryption_mode`.

**Cause.** A move carried only the variables that the session had changed. Its two sessions begin at different global values.

**Fix.** It also carries the migrated session variables that any account may set. `sql_require_primary_key` needs a privilege, and `collation_server` and `optimizer_switch` can have values that one side lacks, so those still move only after a `SET`.

**Test.** The script. **Cost.** 19 more values in two statements of each move.
