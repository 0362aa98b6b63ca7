# The scripts' MySQL servers shared one tmpdir

Found when `keyless_update_changes_other_row_on_source.py` failed once with error 1017 for a temporary MyISAM table.
A starting `mysqld` deletes the temporary tables in its `tmpdir`, also those of other servers. The scripts' harness now gives each server its own, as that of the Go tests does. The product is unchanged.
