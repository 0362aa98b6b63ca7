package sessionvar

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/sysvar"
)

// Each global variable of MySQL 8.0 and 8.4 is in one of three classes: migratedVariables, singleValuedVariables, or
// those for which isServerSpecific is true.

// migratedVariables take effect here. A migration copies them, and SET GLOBAL changes them.
var migratedVariables = strings.Fields(`activate_all_roles_on_login auto_increment_increment auto_increment_offset autocommit automatic_sp_privileges
	block_encryption_mode collation_server cte_max_recursion_depth default_password_lifetime default_week_format disconnect_on_expired_password
	div_precision_increment event_scheduler explicit_defaults_for_timestamp foreign_key_checks group_concat_max_len innodb_lock_wait_timeout
	innodb_rollback_on_timeout interactive_timeout local_infile lock_wait_timeout long_query_time max_allowed_packet max_execution_time
	max_sp_recursion_depth max_user_connections net_read_timeout net_write_timeout optimizer_switch password_history password_require_current password_reuse_interval
	require_secure_transport session_track_gtids sql_mode sql_notes sql_require_primary_key sql_safe_updates sql_select_limit time_zone transaction_isolation
	transaction_read_only transload_character_set_client_handshake transload_mysql_version wait_timeout`)

// HasGlobalEffect reports whether the global value of a variable changes what the cluster does.
func HasGlobalEffect(name string) bool {
	return slices.Contains(migratedVariables, name) || name == "character_set_server" || strings.HasPrefix(name, "transload_")
}

// singleValuedVariables change what applications observe, and only one behavior is implemented.
var singleValuedVariables = map[string]struct {
	// accepted has the values of that behavior as SHOW VARIABLES prints them, separated by "|".
	accepted string
	behavior string
}{
	"authentication_policy":              {"*,,|*|caching_sha2_password|caching_sha2_password,,", "new accounts use caching_sha2_password by default"},
	"binlog_encryption":                  {"OFF", "the binlog is stored unencrypted"},
	"completion_type":                    {"NO_CHAIN", "COMMIT and ROLLBACK neither chain nor disconnect"},
	"default_authentication_plugin":      {"caching_sha2_password", "new accounts use caching_sha2_password by default"},
	"default_collation_for_utf8mb4":      {"utf8mb4_0900_ai_ci", "utf8mb4 without COLLATE means utf8mb4_0900_ai_ci"},
	"default_storage_engine":             {"InnoDB", "new tables are transactional"},
	"default_table_encryption":           {"OFF", "new tables are stored unencrypted"},
	"default_tmp_storage_engine":         {"InnoDB", "temporary tables are transactional"},
	"init_connect":                       {"", "no statement runs at login"},
	"init_file":                          {"", "no statement runs when a node starts"},
	"innodb_autoinc_lock_mode":           {"2", "concurrent bulk inserts get interleaved AUTO_INCREMENT values"},
	"innodb_deadlock_detect":             {"ON", "a deadlock ends at once with error 1213"},
	"innodb_redo_log_encrypt":            {"OFF", "the write-ahead log is stored unencrypted"},
	"innodb_strict_mode":                 {"ON", "invalid table options are errors"},
	"innodb_undo_log_encrypt":            {"OFF", "old row versions are stored unencrypted"},
	"lc_messages":                        {"en_US", "error messages are in English"},
	"lc_time_names":                      {"en_US", "names of days and months are in English"},
	"mandatory_roles":                    {"", "accounts have only the roles that were granted to them"},
	"max_error_count":                    {"1024", "a statement keeps up to 1024 warnings"},
	"max_join_size":                      {"18446744073709551615", "no query is refused for its estimated row count"},
	"new":                                {"OFF", "statements behave as in MySQL 8.4"},
	"old":                                {"OFF", "statements behave as in MySQL 8.4"},
	"restrict_fk_on_non_standard_key":    {"ON", "a new foreign key must reference a unique key"},
	"session_track_state_change":         {"OFF", "a session must itself enable the reports of its state changes"},
	"session_track_transaction_info":     {"OFF", "a session must itself enable the reports about its transaction"},
	"skip_show_database":                 {"OFF", "every account may run SHOW DATABASES"},
	"sql_auto_is_null":                   {"OFF", "IS NULL does not find the row that was inserted last"},
	"sql_generate_invisible_primary_key": {"OFF", "new tables get no my_row_id column"},
	"sql_quote_show_create":              {"ON", "SHOW CREATE quotes all identifiers"},
	"sql_warnings":                       {"OFF", "a single-row INSERT returns no information string"},
	"ssl_fips_mode":                      {"OFF", "cryptography is not restricted to FIPS algorithms"},
	"tls_version":                        {"|TLSv1.2,TLSv1.3|TLSv1.3,TLSv1.2|TLSv1.2|TLSv1,TLSv1.1,TLSv1.2|TLSv1,TLSv1.1,TLSv1.2,TLSv1.3", "clients may use TLS 1.2 and 1.3"},
	"updatable_views_with_limit":         {"YES", "a write with LIMIT through a view needs no key"},
	"windowing_use_high_precision":       {"ON", "window functions use full precision"},
}

// serverSpecificVariables, with rejectedVariables and the names that begin with one of serverSpecificPrefixes, describe one MySQL server:
// its build, files, listeners, logs, replication, caches, resource caps and optimizer. They do not change the result of a statement that
// succeeds on both sides. The preflight checks the few that the stream depends on.
var serverSpecificVariables = strings.Fields(`auto_generate_certs avoid_temporal_upgrade back_log basedir big_tables
	bind_address binlog_checksum binlog_expire_logs_seconds binlog_format binlog_gtid_simple_recovery binlog_row_image binlog_row_metadata
	binlog_row_value_options binlog_rows_query_log_events binlog_transaction_compression binlog_transaction_dependency_tracking
	bulk_insert_buffer_size character_set_client character_set_connection character_set_database character_set_filesystem character_set_results
	character_set_server character_set_system character_sets_dir check_proxy_users collation_connection collation_database concurrent_insert
	connect_timeout core_file create_admin_listener_thread datadir delay_key_write disabled_storage_engines end_markers_in_json
	enforce_gtid_consistency eq_range_index_dive_limit expire_logs_days explain_format flush flush_time general_log general_log_file
	generated_random_password_length histogram_generation_max_mem_size host_cache_size hostname information_schema_stats_expiry
	innodb_buffer_pool_size innodb_ddl_buffer_size innodb_ddl_threads innodb_default_row_format innodb_file_per_table innodb_flush_log_at_trx_commit
	innodb_numa_interleave innodb_page_size innodb_parallel_read_threads innodb_read_only innodb_table_locks innodb_version
	internal_tmp_mem_storage_engine join_buffer_size keep_files_on_create large_files_support large_page_size large_pages lc_messages_dir license
	low_priority_updates lower_case_file_system lower_case_table_names master_info_repository max_binlog_size max_connect_errors max_connections
	max_delayed_threads max_digest_length max_heap_table_size max_insert_delayed_threads max_length_for_sort_data max_points_in_geometry
	max_prepared_stmt_count max_seeks_for_key max_sort_length max_write_lock_count min_examined_row_limit mysql_native_password_proxy_users
	net_buffer_length net_retry_count ngram_token_size offline_mode old_alter_table open_files_limit parser_max_mem_size
	partial_revokes persist_only_admin_x509_subject persisted_globals_load pid_file plugin_dir port preload_buffer_size print_identified_with_as_hex
	profiling protocol_compression_algorithms protocol_version query_alloc_block_size query_prealloc_size range_alloc_block_size
	range_optimizer_max_mem_size rbr_exec_mode read_buffer_size read_only read_rnd_buffer_size regexp_stack_limit regexp_time_limit
	relay_log_info_file relay_log_info_repository schema_definition_cache secondary_engine_cost_threshold secure_file_priv server_id server_uuid
	session_track_schema session_track_system_variables set_operations_buffer_size show_create_table_verbosity
	show_gipk_in_create_table_and_information_schema show_old_temporals skip_external_locking skip_name_resolve skip_networking
	slave_rows_search_algorithms slow_launch_time slow_query_log slow_query_log_file socket sort_buffer_size sql_big_selects sql_buffer_result
	sql_log_off stored_program_cache stored_program_definition_cache super_read_only sync_binlog system_time_zone table_definition_cache
	table_encryption_privilege_check table_open_cache table_open_cache_instances tablespace_definition_cache terminology_use_previous
	thread_cache_size thread_handling tls_ciphersuites tmp_table_size tmpdir transaction_alloc_block_size transaction_prealloc_size
	transaction_write_set_extraction unique_checks`)

var serverSpecificPrefixes = strings.Fields(`admin_ caching_sha2_password_ clone_ delayed_ ft_ group_replication_ gtid_ have_ innodb_ft_ innodb_stats_
	key_ keyring_ log_ myisam_ mysqlx_ named_pipe optimizer_ performance_schema rpl_semi_sync_ select_into_ sha256_password_ shared_memory ssl_
	temptable_ version`)

// isServerSpecific is valid for a name that is in neither of the other classes.
func isServerSpecific(name string) bool {
	definition := sysvar.Lookup(name)
	return definition != nil && definition.IsRejected || slices.Contains(serverSpecificVariables, name) ||
		slices.ContainsFunc(serverSpecificPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
