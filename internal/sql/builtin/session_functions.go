package builtin

import "github.com/transload/transload/internal/sql/lexer"

// SessionFunctions has the names of the built-in functions that depend on the session or the cluster. The engine defines them.
var SessionFunctions = lexer.NewWordSet(`connection_id current_role current_user database found_rows get_lock is_free_lock is_used_lock
	last_insert_id load_file ps_current_thread_id release_all_locks release_lock row_count schema session_user sleep system_user user
	version wait_for_executed_gtid_set`)
