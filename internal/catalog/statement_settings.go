package catalog

// StatementSettings are the session variables that a schema change carries unchanged from the client's session through the Raft
// log and the binlog to the server that repeats it. The zero value has MySQL's defaults.
type StatementSettings struct {
	// Collation is collation_connection, and ServerCollation is collation_server. Zero means utf8mb4_0900_ai_ci.
	Collation, ServerCollation Collation
	DisableForeignKeyChecks    bool
	// LegacyTimestampDefaults is explicit_defaults_for_timestamp=OFF.
	LegacyTimestampDefaults bool
	// AutoIncrementIncrement and AutoIncrementOffset number existing rows. Zero means 1.
	AutoIncrementIncrement, AutoIncrementOffset uint16
}
