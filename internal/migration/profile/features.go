package profile

// Features are what a server has or can do.
type Features struct {
	// Reading rows.

	// HasMetadataLocks means that a snapshot's read delays DDL, and that the global read lock waits for running queries.
	HasMetadataLocks bool
	// HasStorageEngines means that a table's engine decides whether it has snapshots, and that reported sizes are cached estimates.
	HasStorageEngines bool
	// HasRangeEstimates means that EXPLAIN estimates the rows of a key range from the index pages at its ends.
	HasRangeEstimates bool
	// HasOwnTimeZones means that a zone's name may have other offsets than in this process.
	HasOwnTimeZones bool
	// HasAllZoneOffsets means that time_zone accepts offsets beyond 13 hours.
	HasAllZoneOffsets            bool
	HasXA, HasActivityStatistics bool
	// HasStripedStream means that a backlog is read faster over several compressed connections.
	HasStripedStream bool
	// HasJSONTable means that JSON_TABLE can list the types of many values of a document in one query.
	HasJSONTable bool
	// AggregatesInKeyOrder means that GROUP_CONCAT over a range of the primary key needs no sort.
	AggregatesInKeyOrder bool
	// SortsTupleLists means that IN does not compare each row with every tuple.
	SortsTupleLists bool
	// ShowsLatestGTIDSet is false if gtid_executed, in a transaction, is the set of that transaction's snapshot.
	ShowsLatestGTIDSet bool
	// ComputesIndexedColumns means that a virtual column has the value of its index only in a query that the index covers.
	ComputesIndexedColumns bool
	// SupportsDumps and SupportsLoadFromReplica permit --dump and --load-from.
	SupportsDumps, SupportsLoadFromReplica bool

	// Definitions, accounts and settings.

	// HasMariaDBSyntax means that definitions, grants and logged statements need the package mariadb.
	HasMariaDBSyntax bool
	// HasServerOptions means that variables, account limits and plugins can have effects that the cluster lacks.
	HasServerOptions bool
	// ShowsExactFloatDefaults means that a query can read the digits that SHOW CREATE TABLE omits.
	ShowsExactFloatDefaults bool
	// ShowsImplicitIndexes means that an unlogged temporary copy of a table reveals the indexes that its foreign keys have created.
	ShowsImplicitIndexes bool
	// HasDefaultEncryption means that a table can be encrypted without an option in its DDL.
	HasDefaultEncryption bool
	// HasUTF8MB4V9Collations are those with _0900_ in their names.
	HasUTF8MB4V9Collations      bool
	HasComponents, HasLibraries bool
	// HasAccountAttributes is mysql.user.User_attributes, which came with print_identified_with_as_hex.
	HasAccountAttributes bool
	// HasDynamicPrivileges means that the grant tables for dynamic privileges, roles and password history exist.
	HasDynamicPrivileges bool
	// HasConditionalRevoke is REVOKE IF EXISTS.
	HasConditionalRevoke bool
	// HasAutoCreateUserMode means that sql_mode has NO_AUTO_CREATE_USER, which is always in effect on the cluster.
	HasAutoCreateUserMode bool
	// HasStatementSamples means that the digest table keeps a text of each statement.
	HasStatementSamples bool

	// The fence and the proxy.

	// HasReadOnlyAdminPrivilege means that this privilege overrides read_only, and that neither super_read_only nor offline_mode exists.
	HasReadOnlyAdminPrivilege bool
	// HasPersistedVariables is SET PERSIST.
	HasPersistedVariables bool
	// HasReadOnlyDatabases is ALTER SCHEMA ... READ ONLY.
	HasReadOnlyDatabases bool
	// ShowsRowLocks means that performance_schema.data_locks and data_lock_waits exist.
	ShowsRowLocks bool
	SupportsProxy bool

	// Replication.

	// HasGTIDDomains means that the server has MariaDB's GTIDs, which source.domainFeed converts.
	HasGTIDDomains bool
	// NeedsReplay means that the server cannot be a replica of the cluster, so that the leader executes the reverse stream as a client.
	NeedsReplay bool
	// HasReplication means that the server can be a replica, and can filter its binlog.
	HasReplication bool
	// HasGTIDMode means that gtid_mode can turn GTIDs off.
	HasGTIDMode bool
	// HasChannelFilters means that each channel has its own filters, which the Performance Schema shows.
	HasChannelFilters bool
	// HasPrimaryKeyCheckOption is REQUIRE_TABLE_PRIMARY_KEY_CHECK.
	HasPrimaryKeyCheckOption bool
	// HasFileRepositories means that the replication state can be in files, which permits only the default channel.
	HasFileRepositories bool
	// HasWorkersWithUntil means that an applier with an UNTIL condition still starts its workers.
	HasWorkersWithUntil bool
	// HasCommitOrderVariable is replica_preserve_commit_order.
	HasCommitOrderVariable bool
	// KeepsGTIDsInRedoLog means that the server keeps the GTIDs of transactions that its binlog has lost.
	KeepsGTIDsInRedoLog bool
	// CanExtendPurgedSet means that gtid_purged can be assigned while the server has GTIDs.
	CanExtendPurgedSet bool
	// HasNewerReservedWords means that the server may reserve words that the cluster does not.
	HasNewerReservedWords bool
	// MissingFunctions are functions of the cluster that the server has removed.
	MissingFunctions []string
}

// Defects are faults and limitations that the migration works around or reports.
type Defects struct {
	// Reading rows.

	// MayEndScansEarly means that the server may have MySQL bug 33384537; see scan/truncation.go.
	MayEndScansEarly bool
	// IgnoresOptimizerHints means that no hint limits the time of a query.
	IgnoresOptimizerHints bool
	// LacksPerformanceSchema means that it is off by default, and lacks the tables for sessions and replication that MySQL has.
	LacksPerformanceSchema bool
	// HasInexactText means that the server prints some JSON values, and ENUM and SET labels, so that they parse to others.
	HasInexactText bool
	// HasLegacyJSON means that the server prints the DOUBLE 1.0 as 1 and control characters unescaped, and may lack JSON_STORAGE_SIZE.
	HasLegacyJSON bool
	// ShowsPartlyRebuiltTables means that a snapshot that starts during a rebuild sees only the rows that were copied by then.
	ShowsPartlyRebuiltTables bool
	// CommitsXAWithoutLocks means that a prepared transaction whose client has disconnected holds no metadata lock.
	CommitsXAWithoutLocks bool
	// MayHaveOldTemporalColumns is the storage format from before MySQL 5.6.4.
	MayHaveOldTemporalColumns bool

	// Definitions and accounts.

	// HidesTimeDefaults means that only an insert reveals a default of CURRENT_TIMESTAMP that SHOW CREATE TABLE omits.
	HidesTimeDefaults bool
	// ShowsProgramHeadersInClientEncoding means that SHOW CREATE does not print the name of a routine or trigger in UTF-8.
	ShowsProgramHeadersInClientEncoding bool
	// PrintsBareGrantedColumns means that SHOW GRANTS and the binlog do not quote the names of columns.
	PrintsBareGrantedColumns bool
	// RevokesAllOnlyGlobally means that REVOKE ALL ON *.* keeps the privileges of the other levels.
	RevokesAllOnlyGlobally bool
	// MayIgnoreGlobalSelect means that SHOW CREATE DATABASE may ignore global privileges while a role is active.
	MayIgnoreGlobalSelect bool
	// ShowsStaleCounters means that information_schema has the last used AUTO_INCREMENT value of a table that is not open.
	ShowsStaleCounters bool
	// ComparesInSessionCollation means that a generated column uses the collation of the session that opened its table.
	ComparesInSessionCollation bool
	// MayCompareInOtherCollation means that it differs from later versions under a case-sensitive collation outside utf8mb4.
	MayCompareInOtherCollation bool

	// The binlog.

	// LogsTemporaryTableDrops means that each DROP TEMPORARY TABLE gets a GTID, also in row format and under the fence.
	LogsTemporaryTableDrops bool
	// LogsIncompleteReplacements means that a partial after image of REPLACE lacks the columns that it has reset to their defaults.
	LogsIncompleteReplacements bool
	// LacksCommitTimes means that two histories can end with equal transactions.
	LacksCommitTimes bool
	// UpdateKeepsCounter means that an UPDATE does not advance InnoDB's AUTO_INCREMENT counter.
	UpdateKeepsCounter bool
	// MayLoseCascades means that CASCADE and SET NULL may be skipped if the change of the parent row waits for a lock.
	MayLoseCascades bool
	// MayLogRolledBackRows means that a failed statement whose program uses a temporary table may log its rows.
	MayLogRolledBackRows bool
	// MayLogRolledBackBulkInserts means that a failed insert without unique_checks and foreign_key_checks may also undo the earlier
	// inserts of its transaction into empty tables, which are still logged.
	MayLogRolledBackBulkInserts bool
	// SuspendsActionsAfterRename means that a renamed parent table runs no foreign key action until InnoDB loads it again.
	SuspendsActionsAfterRename bool

	// The fence and replication.

	// HidesMetadataLocks means that their instrument is off by default. They include named locks.
	HidesMetadataLocks bool
	// RunsEventsUnrecorded means that events start under super_read_only, without setting LAST_EXECUTED.
	RunsEventsUnrecorded bool
	// MayLoseTriggerNames means that a crash during DROP TRIGGER can leave a trigger that cannot be dropped.
	MayLoseTriggerNames bool
	// NeedsLegacyReverseStream means that the applier needs binlog.ConvertForMySQL57, portable DDL, a native password, options
	// for its repositories, and settings for its workers.
	NeedsLegacyReverseStream bool
	// MayLackModernTLS means that some builds lack TLS 1.2, and LacksModernTLS that most do.
	MayLackModernTLS, LacksModernTLS bool
}
