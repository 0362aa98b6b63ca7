# A backup has the source's password in plain text (K56)

**Found by** an independent model's test, `backup_reveals_source_password.py`.

**Symptom.** Also `standby_backup_reveals_root_password_of_primary`. The password could be read from a backup's files.

**Cause.** The migration's record is part of the checkpoint.

**Fix.** The checkpoint's passwords are encrypted with a key derived from the node's own password, which no backup has. `restore` decrypts them with the same password, or leaves them empty and says so.

**Siblings and alternatives.** The passwords of `--load-from` and of the reverse stream are covered. Account hashes still need `--encryption-key-file`.

**Tests.** Both scripts, `restore_without_node_password_cannot_clean_source.py`, and `TestOnlyTheNodesPasswordUnsealsABackup`.

**Cost.** A restore without that password, or by 96ea947, needs `migrate resume --source URL`.
