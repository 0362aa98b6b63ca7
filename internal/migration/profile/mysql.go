package profile

import (
	"fmt"
	"strings"
	"time"
)

const (
	firstMySQL8Version = 80000
	// clusterVersion is the release series of MySQL whose behavior the cluster has.
	clusterVersion = 80400

	passwordHistoryQuery = "SELECT User, Host, Password, Password_timestamp FROM mysql.password_history"
	serverStartQuery     = "SELECT UNIX_TIMESTAMP() - CAST(VARIABLE_VALUE AS SIGNED) FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Uptime'"
	upgradeHint          = "upgrade it to MySQL 8.0.17 or later, or to a MySQL 5.7 from 5.7.20"
)

// newInnoDBServer returns what all versions of MySQL have in common.
func newInnoDBServer(name string, version int) *Profile {
	return &Profile{
		Name: name, SQLVersion: version, EmulatedVersion: version,
		// MySQL 5.7 rounds the period down to seconds while it skips the transactions of a GTID set, and with 0 sends a heartbeat for each event.
		HeartbeatPeriod: time.Second,
		Features: Features{
			HasMetadataLocks: true, HasStorageEngines: true, HasRangeEstimates: true, HasOwnTimeZones: true, HasXA: true, HasStripedStream: true,
			HasActivityStatistics: true, ShowsLatestGTIDSet: true, ComputesIndexedColumns: true, HasServerOptions: true, ShowsExactFloatDefaults: true,
			HasReplication: true,
		},
		Defects: Defects{HasInexactText: true},
	}
}

// newMySQL8 includes later versions.
func newMySQL8(version int) *Profile {
	p := newInnoDBServer("MySQL", version)
	if version < 80017 {
		p.Rejection = &Note{Hint: upgradeHint}
	}
	p.Statements = Statements{
		IsolationVariable: "transaction_isolation", FenceVariable: "super_read_only", ServerStartQuery: serverStartQuery, UnlimitedLockTimeout: "-1", ExplainRowsColumn: 9,
		DoubleCastFormat: "CAST(%s AS DOUBLE)", InnoDBTablePrefix: "information_schema.INNODB_", PasswordHistoryQuery: passwordHistoryQuery + " ORDER BY Password_timestamp DESC",
		DurableScope: "PERSIST", EventReplicaKeyword: "REPLICA", ReplicaVariablePrefix: "replica_", LogReplicaUpdatesOption: "--log-replica-updates", Replication: currentReplicationSyntax,
		Privileges: PrivilegeNames{SetVariables: "SYSTEM_VARIABLES_ADMIN", ControlReplication: "REPLICATION_SLAVE_ADMIN", KillSessions: "CONNECTION_ADMIN", ShowRoutines: "SHOW_ROUTINE"},
	}
	p.HasJSONTable, p.AggregatesInKeyOrder, p.SupportsDumps, p.SupportsLoadFromReplica = true, true, true, true
	p.ShowsImplicitIndexes, p.HasDefaultEncryption, p.HasUTF8MB4V9Collations, p.HasComponents = true, true, true, true
	p.HasAccountAttributes, p.HasDynamicPrivileges, p.HasStatementSamples = true, true, true
	p.HasPersistedVariables, p.ShowsRowLocks, p.SupportsProxy = true, true, true
	p.HasGTIDMode, p.HasChannelFilters, p.HasPrimaryKeyCheckOption, p.CanExtendPurgedSet = true, true, true, true
	p.MayIgnoreGlobalSelect, p.ShowsStaleCounters, p.SuspendsActionsAfterRename, p.MayLogRolledBackRows = true, true, true, true

	p.KeepsGTIDsInRedoLog = version >= 80017
	p.HasAllZoneOffsets = version >= 80019
	p.HasReadOnlyDatabases = version >= 80022
	if version < 80023 {
		p.Replication = legacyReplicationSyntax
		p.ReverseStreamRejection = fmt.Sprintf("it is MySQL 8.0.%d, and the reverse stream needs 8.0.23 or later, to which you can upgrade it", version%100)
	}
	p.HasCommitOrderVariable = version >= 80026
	p.MayCompareInOtherCollation = version < 80028 // 8.0.21 is known to.
	p.MayEndScansEarly, p.HasConditionalRevoke = version < 80030, version >= 80030
	if version < 80200 {
		p.EventReplicaKeyword = "SLAVE"
	}
	p.HasFileRepositories, p.HasWorkersWithUntil = version < 80300, version >= 80300
	if version >= 80400 {
		p.SortsTupleLists, p.HeartbeatPeriod = true, 500*time.Millisecond
	}
	p.HasNewerReservedWords = version >= 90000
	p.HasLibraries = version >= 90200
	if version >= 90600 {
		p.MissingFunctions = []string{"MD5", "SHA", "SHA1"}
	}
	return p
}

// newMySQL57 also describes the earlier versions, which it rejects.
func newMySQL57(version int) *Profile {
	p := newInnoDBServer("MySQL 5.7", version)
	if version < 50720 {
		p.Rejection = &Note{Hint: upgradeHint}
	}
	p.DefinitionVersion, p.ProgramVersion, p.Differences, p.Settings = version, version, mysql57Differences, mysql57Settings
	p.Statements = Statements{
		IsolationVariable: "transaction_isolation", FenceVariable: "super_read_only", ServerStartQuery: serverStartQuery, UnlimitedLockTimeout: "-1", ExplainRowsColumn: 9,
		// Unlike an addition, the product keeps the sign of zero.
		DoubleCastFormat: "%s * 1e0", InnoDBTablePrefix: "information_schema.INNODB_SYS_",
		DurableScope: "GLOBAL", EventReplicaKeyword: "SLAVE", ReplicaVariablePrefix: "slave_", LogReplicaUpdatesOption: "--log-slave-updates", Replication: legacyReplicationSyntax,
		Privileges: PrivilegeNames{SetVariables: "SUPER", ControlReplication: "SUPER", KillSessions: "SUPER", ShowRoutines: "SELECT"},
	}
	p.HasAutoCreateUserMode, p.HasFileRepositories, p.HasGTIDMode = true, true, true
	p.Defects = Defects{
		MayEndScansEarly: true, HasInexactText: true, HasLegacyJSON: true, ShowsPartlyRebuiltTables: true, CommitsXAWithoutLocks: true, MayHaveOldTemporalColumns: true,
		HidesTimeDefaults: true, ShowsProgramHeadersInClientEncoding: true, PrintsBareGrantedColumns: true, RevokesAllOnlyGlobally: true, ComparesInSessionCollation: true,
		LogsTemporaryTableDrops: true, LacksCommitTimes: true, UpdateKeepsCounter: true,
		HidesMetadataLocks: true, RunsEventsUnrecorded: true, MayLoseTriggerNames: true, NeedsLegacyReverseStream: true, MayLackModernTLS: true,
		LacksModernTLS: version < 50728,
		// The oldest version whose source code is known to execute a cascade within the change of the parent row.
		MayLoseCascades: version < 50737,
	}
	return p
}

// newCluster describes the built-in upstream and another cluster, which accept the statements of the MySQL version that they announce.
func newCluster(version int) *Profile {
	announced := newMySQL8(version)
	p := &Profile{Name: "Transload", SQLVersion: version, IsCluster: true, HeartbeatPeriod: announced.HeartbeatPeriod, Statements: announced.Statements}
	p.SessionSetup = ", transload_read_consistency = 'linearizable'"
	p.PasswordHistoryQuery = passwordHistoryQuery // A cluster lists them in the required order, and shows only seconds.
	p.ReverseStreamRejection = "it is a Transload server, which cannot act as a replica"
	p.Features = Features{
		HasAllZoneOffsets: true, SortsTupleLists: true, SupportsDumps: true, SupportsLoadFromReplica: true,
		HasUTF8MB4V9Collations: true, HasAccountAttributes: true, HasPersistedVariables: true, SupportsProxy: true,
	}
	return p
}

var mysql57Settings = Settings{
	Obsolete: strings.Fields(`date_format datetime_format ignore_builtin_innodb ignore_db_dirs innodb_checksums innodb_file_format
		innodb_file_format_check innodb_file_format_max innodb_large_prefix innodb_support_xa innodb_undo_logs internal_tmp_disk_storage_engine
		max_tmp_tables metadata_locks_cache_size metadata_locks_hash_instances multi_range_count query_cache_limit query_cache_min_res_unit
		query_cache_size query_cache_type query_cache_wlock_invalidate secure_auth show_compatibility_56 sync_frm time_format tx_isolation tx_read_only`),
	CoveredDefaults: map[string]string{
		"default_authentication_plugin": "mysql_native_password", "innodb_autoinc_lock_mode": "1", "innodb_locks_unsafe_for_binlog": "OFF",
		"max_error_count": "64", "old_passwords": "0", "tls_version": "TLSv1,TLSv1.1",
	},
}

var mysql57Differences = []Note{
	{"collations", "definitions keep their collations, but utf8mb4 without COLLATE means utf8mb4_0900_ai_ci, not utf8mb4_general_ci, in SET NAMES, CONVERT, " +
		"introducers and new DDL; it compares trailing spaces and some letters differently", "name the collation in the application's statements"},
	{"GROUP BY", "it does not sort, and does not accept ASC or DESC", "add ORDER BY where the order matters"},
	{"reserved words", "RANK, ROWS, GROUPS, SYSTEM, WINDOW and the other reserved words of MySQL 8 are not identifiers", "quote them"},
	{"removed features", "tx_isolation, tx_read_only, the query cache and its variables, NO_AUTO_CREATE_USER, GRANT ... IDENTIFIED BY, " +
		"PASSWORD(), ENCRYPT(), ENCODE() and DECODE() are not part of MySQL 8", "use a driver that supports MySQL 8, and replace the others"},
	{"DDL", "new CHECK constraints are enforced, new DESC indexes are descending, and integer types have no display width", "review the application's DDL"},
	{"expressions", "in a generated column, REGEXP matches characters, not bytes; JSON prints the DOUBLE 1 as 1.0; comparing a date with an invalid string is an error",
		"test the application against the cluster before the cutover, because MySQL 5.7 records no statement texts for this check to plan"},
	{"defaults", "concurrent bulk inserts get interleaved AUTO_INCREMENT values, new accounts use caching_sha2_password, " +
		"a statement keeps up to 1024 warnings, and TLS needs version 1.2", "check that the application does not depend on the earlier defaults"},
	{"fence", "there is no SET PERSIST, so a restart would lift the fence",
		"just before the cutover, add super_read_only=ON to the source's option file, and pass --source-restarts-read-only"},
	{"rollback", "while the source follows the cluster, the cluster refuses account statements and most DDL", "run `transload migrate finish` before them"},
}
