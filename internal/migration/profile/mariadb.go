package profile

import (
	"strings"
	"time"
)

// The supported release series of MariaDB. No version of MySQL lies between firstMariaDBVersion and endOfMariaDBVersions.
const (
	firstMariaDBVersion, endOfMariaDBVersions = 100000, 200000
	supportedMariaDBSeries                    = 1011
)

// The named locks of the sessions with which the leader applies the reverse stream, as SQL literals.
const (
	ReplayLock       = "'transload.replay'"
	DirectReplayLock = "'transload.replay_direct'"
)

func newMariaDB(version int) *Profile {
	p := &Profile{
		Name: "MariaDB", SQLVersion: version, HeartbeatPeriod: 500 * time.Millisecond,
		// The cluster's rules for 5.7 would match regular expressions by bytes. Stored programs need its default collation for utf8mb4.
		EmulatedVersion: firstMySQL8Version, ProgramVersion: 50744,
		Differences: mariaDBDifferences, Settings: mariaDBSettings,
		Features: Features{
			HasMetadataLocks: true, HasStorageEngines: true, HasRangeEstimates: true, HasOwnTimeZones: true, HasXA: true, HasActivityStatistics: true,
			ShowsLatestGTIDSet: true, HasServerOptions: true, ShowsExactFloatDefaults: true, HasAutoCreateUserMode: true, HasReplication: true,
			HasGTIDDomains: true, NeedsReplay: true, HasMariaDBSyntax: true, HasReadOnlyAdminPrivilege: true,
		},
		Defects: Defects{
			HasInexactText: true, ShowsProgramHeadersInClientEncoding: true, LacksCommitTimes: true, MayLogRolledBackRows: true, HidesMetadataLocks: true,
			ShowsStaleCounters: true, LogsIncompleteReplacements: true, LacksPerformanceSchema: true, IgnoresOptimizerHints: true, MayLogRolledBackBulkInserts: true,
		},
		Statements: Statements{
			DoubleCastFormat: "CAST(%s AS DOUBLE)", InnoDBTablePrefix: "information_schema.INNODB_SYS_", DurableScope: "GLOBAL", EventReplicaKeyword: "SLAVE",
			ReplicaVariablePrefix: "slave_", LogReplicaUpdatesOption: "--log-slave-updates", Replication: legacyReplicationSyntax,
			Privileges:        PrivilegeNames{SetVariables: "READ_ONLY ADMIN", ControlReplication: "REPLICATION SLAVE ADMIN", KillSessions: "CONNECTION ADMIN", ShowRoutines: "SELECT"},
			IsolationVariable: "tx_isolation", FenceVariable: "read_only", SessionSetup: ", max_statement_time = 0", UnlimitedLockTimeout: "31536000", ExplainRowsColumn: 8,
			// While a session logs, ROLLBACK TO SAVEPOINT keeps its metadata locks, so DDL would block the application until the snapshot ends.
			ReaderSetup: ", sql_log_bin = 0",
			ThreadsTable: "(SELECT ID AS PROCESSLIST_ID, IF(ID IN (IS_USED_LOCK(" + ReplayLock + "), IS_USED_LOCK(" + DirectReplayLock + ")), 'thread/sql/slave_sql', '') AS NAME, " +
				"USER AS CONNECTION_TYPE, COMMAND AS PROCESSLIST_COMMAND, TIME AS PROCESSLIST_TIME, STATE AS PROCESSLIST_STATE FROM information_schema.PROCESSLIST)",
			ReservedWords: strings.Fields("CURRENT_ROLE DELETE_DOMAIN_ID DO_DOMAIN_IDS IGNORE_DOMAIN_IDS MASTER_DEMOTE_TO_REPLICA MASTER_DEMOTE_TO_SLAVE " +
				"MASTER_SSL_VERIFY_SERVER_CERT OFFSET PAGE_CHECKSUM PARSE_VCOL_EXPR PORTION REF_SYSTEM_ID RETURNING STATS_AUTO_RECALC STATS_PERSISTENT STATS_SAMPLE_PAGES"),
			ServerStartQuery: "SELECT UNIX_TIMESTAMP() - CAST(VARIABLE_VALUE AS SIGNED) FROM information_schema.GLOBAL_STATUS WHERE VARIABLE_NAME = 'UPTIME'",
			VariableExpressions: map[string]string{
				"gtid_executed": "@@global.gtid_binlog_pos", "block_encryption_mode": "'aes-128-ecb'",
				"super_read_only": "@@global.read_only",
				"server_uuid":     "CONCAT('6d617269-6164-6201-0000-0000', LOWER(LPAD(HEX(@@global.server_id), 8, '0')))",
			},
		},
	}
	if version/100 != supportedMariaDBSeries {
		p.Rejection = &Note{Problem: ", and the only supported series of MariaDB is 10.11", Hint: "upgrade an earlier one, or move the data with a dump"}
		// The preflight reports Rejection on a session, and an earlier series may lack the variables.
		p.SessionSetup = ""
	}
	return p
}

var mariaDBSettings = Settings{
	Obsolete: strings.Fields("optimizer_switch"),
	Renamed:  map[string]string{"tx_isolation": "transaction_isolation", "tx_read_only": "transaction_read_only"},
	CoveredDefaults: map[string]string{
		"default_tmp_storage_engine": "", "innodb_autoinc_lock_mode": "1", "max_error_count": "64",

		"check_constraint_checks": "ON", "default_regex_flags": "", "enforce_storage_engine": "", "idle_readonly_transaction_timeout": "0", "idle_transaction_timeout": "0",
		"idle_write_transaction_timeout": "0", "innodb_snapshot_isolation": "OFF", "max_recursive_iterations": "1000", "max_statement_time": "0.000000",
		"old_mode": "UTF8_IS_UTF8MB3", "sql_if_exists": "OFF",
	},
	ListsAllNotable:    true,
	TruncatesFractions: true,
	Required: []RequiredVariable{
		{"gtid_strict_mode", "1", "the sequence numbers of a domain may repeat", "SET gtid_strict_mode = ON"},
		{"binlog_row_image", "FULL", "the binlog lacks the defaults that REPLACE assigns", "SET binlog_row_image = FULL"},
		{"log_bin_compress", "0", "the binlog has events that the stream cannot read", "SET log_bin_compress = OFF"},
		{"binlog_optimize_thread_scheduling", "1", "the binlog position does not show which commits are visible", "restart the source without that option"},
		{"wsrep_on", "0", "the other members of its Galera cluster would accept writes after the cutover", "migrate a server that is no member"},
		{"innodb_encrypt_tables", "OFF", "the cluster would store encrypted tables unencrypted", "SET innodb_encrypt_tables = OFF"},
	},
}

var mariaDBDifferences = []Note{
	{"SQL", "the cluster has the SQL of MySQL 8: it refuses RETURNING, sequences, FOR SYSTEM_TIME, SET STATEMENT, IF [NOT] EXISTS within ALTER TABLE, " +
		"CREATE OR REPLACE TABLE, and a literal default on TEXT; it ignores /*M! comments, and reserves more words",
		"test the application against the cluster before the cutover, because this check does not see its statements"},
	{"drivers", "the cluster announces itself as MySQL, so a framework may select other SQL than for MariaDB", "configure the application for MySQL 8"},
	{"GROUP BY", "it does not sort, and does not accept ASC or DESC", "add ORDER BY where the order matters"},
	{"JSON", "such a column stays LONGTEXT with its CHECK; the JSON functions are MySQL's, which print other white space and key order, and compare typed values",
		"check the application's JSON functions"},
	{"expressions", "views, stored programs, defaults, constraints and stored generated columns keep their text, and get MySQL's functions, such as REGEXP with ICU",
		"test them against the cluster"},
	{"collations", "definitions keep their collations, but utf8mb4 without COLLATE means utf8mb4_0900_ai_ci, not utf8mb4_general_ci, in SET NAMES, CONVERT and new DDL",
		"name the collation in the application's statements"},
	{"defaults", "concurrent bulk inserts get interleaved AUTO_INCREMENT values, new accounts use caching_sha2_password, and a role becomes a locked account",
		"check that the application does not depend on the earlier behavior"},
	{"DDL", "until the cutover, CREATE TABLE and any ALTER TABLE that changes more than indexes have their table copied again", "postpone such DDL on large tables"},
	{"rollback", "until `transload migrate finish`, the cluster refuses account statements and most DDL, which the source could not follow",
		"postpone schema changes, or give up rollback with --no-reverse-stream"},
	{"fence", "there is no SET PERSIST, so a restart would lift read_only",
		"just before the cutover, add read_only=ON to the source's option file, and pass --source-restarts-read-only"},
}

// ExecutesComment reports whether MariaDB executes a versioned comment. It skips the versions of MySQL from 5.7 on, unless isOwn marks /*M!.
func (p *Profile) ExecutesComment(version int, isOwn bool) bool {
	const firstSkippedVersion = 50700
	return version <= p.SQLVersion && (isOwn || version < firstSkippedVersion || version >= firstMariaDBVersion)
}
