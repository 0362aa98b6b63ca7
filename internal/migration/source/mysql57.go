package source

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// mysql57Terms maps terms of MySQL 8 to those of 5.7. A term that ends in "_" is a prefix.
var mysql57Terms = map[string]string{
	"REPLICATION SOURCE": "MASTER", "SOURCE_": "MASTER_", "REPLICA": "SLAVE", "replica_": "slave_",
	"log_replica_updates": "log_slave_updates", "log-replica-updates": "log-slave-updates",
	"SYSTEM_VARIABLES_ADMIN": "SUPER", "REPLICATION_SLAVE_ADMIN": "SUPER", "CONNECTION_ADMIN": "SUPER", "SHOW_ROUTINE": "SELECT",
}

// renamedTermPattern matches a quoted string or identifier, or a candidate for a key of mysql57Terms.
var renamedTermPattern = regexp.MustCompile(`(?s)'(?:[^'\\]|\\.)*'|REPLICATION SOURCE|SOURCE_|replica_|\w[\w-]*|` + "`[^`]*`")

// mysql57OnlyVariables were removed in MySQL 8. They are aliases, or do not change the result of a statement.
var mysql57OnlyVariables = strings.Fields(`date_format datetime_format ignore_builtin_innodb ignore_db_dirs innodb_checksums innodb_file_format
	innodb_file_format_check innodb_file_format_max innodb_large_prefix innodb_support_xa innodb_undo_logs internal_tmp_disk_storage_engine
	max_tmp_tables metadata_locks_cache_size metadata_locks_hash_instances multi_range_count query_cache_limit query_cache_min_res_unit
	query_cache_size query_cache_type query_cache_wlock_invalidate secure_auth show_compatibility_56 sync_frm time_format tx_isolation tx_read_only`)

// mysql57Defaults are the default values of MySQL 5.7 that the cluster cannot have. The preflight names their effects
// as differences between the versions, so only other values need an exclusion.
var mysql57Defaults = map[string]string{
	"default_authentication_plugin": "mysql_native_password", "innodb_autoinc_lock_mode": "1", "innodb_locks_unsafe_for_binlog": "OFF",
	"max_error_count": "64", "old_passwords": "0", "tls_version": "TLSv1,TLSv1.1",
}

// upgradeSettings converts the global variables of MySQL 5.7 to those of MySQL 8.
func upgradeSettings(settings map[string]string) {
	maps.DeleteFunc(settings, func(name, value string) bool {
		return slices.Contains(mysql57OnlyVariables, name) || (value != "" && mysql57Defaults[name] == value)
	})
	settings["sql_mode"] = upgradeSQLMode(settings["sql_mode"])
}

// upgradeSQLMode removes NO_AUTO_CREATE_USER, which is always in effect from MySQL 8.
func upgradeSQLMode(mode string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(mode, ","), func(member string) bool { return member == "NO_AUTO_CREATE_USER" }), ",")
}
