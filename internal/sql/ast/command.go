package ast

// Command is a parsed statement. Its implementations are the types that embed command.
type Command interface{ isCommand() }

type command struct{}

func (command) isCommand() {}

// Empty is a statement that consists of comments.
type Empty struct{ command }

// DDL is a schema change. The ddl package parses its text.
type DDL struct {
	command
	Text string
	// Program is set if the statement creates one.
	Program *Program
	// IsTemporary is true for CREATE TEMPORARY TABLE and DROP TEMPORARY TABLE, which do not commit.
	IsTemporary bool
	// PartitionMaintenance is set for ALTER TABLE with ANALYZE, CHECK, OPTIMIZE or REPAIR PARTITION, which returns rows.
	PartitionMaintenance *Maintenance
}

// Assignment is one element of SET.
type Assignment struct {
	Variable
	// Word is the value if that is one word, such as ON or DEFAULT. Value is nil if the word is not an expression.
	Word  string
	Value *Query
}

// Set assigns variables. SET NAMES and SET CHARACTER SET are expanded to their variables.
type Set struct {
	command
	Assignments []Assignment
}

// Begin starts a transaction.
type Begin struct {
	command
	ReadOnly, ReadWrite, ConsistentSnapshot bool
}

// EndTransaction is COMMIT or ROLLBACK.
type EndTransaction struct {
	command
	Commit, Chain bool
}

// TableLock is one element of LOCK TABLES.
type TableLock struct {
	Table Name
	Write bool
}

// LockTables is LOCK TABLES, or FLUSH TABLES with a list of tables and WITH READ LOCK.
type LockTables struct {
	command
	Locks []TableLock
	// IsFlush marks FLUSH TABLES ... WITH READ LOCK, which also needs the privilege of FLUSH.
	IsFlush bool
}

// UnlockTables is UNLOCK TABLES.
type UnlockTables struct{ command }

// Flush is a FLUSH statement. There are no caches to flush, so only its fields have an effect.
type Flush struct {
	command
	ReadLock, RotatesBinlog bool
}

// ShowCreate is SHOW CREATE of a DATABASE, TABLE, VIEW, TRIGGER, PROCEDURE, FUNCTION or EVENT.
type ShowCreate struct {
	command
	// Kind is the uppercase keyword.
	Kind   string
	Object Name
	// IfNotExists applies to DATABASE.
	IfNotExists bool
}

// Maintenance is ANALYZE, OPTIMIZE or CHECK TABLE.
type Maintenance struct {
	command
	// Operation is the lowercase keyword.
	Operation       string
	Tables          []Name
	IsForPartitions bool
}

// SavepointOperation is the kind of a Savepoint statement.
type SavepointOperation uint8

// The operations on savepoints.
const (
	SavepointCreate SavepointOperation = iota
	SavepointRollback
	SavepointRelease
)

// Savepoint creates, restores or releases a savepoint. Name is lowercase.
type Savepoint struct {
	command
	Operation SavepointOperation
	Name      string
}

// Use selects the default database.
type Use struct {
	command
	Database string
}

// Argument is an argument of CALL. Variable is set if the argument could name one.
type Argument struct {
	Value    *Query
	Variable *Variable
	// IsPlaceholder is true if the whole argument is "?".
	IsPlaceholder bool
}

// ProcedureCall runs a stored procedure.
type ProcedureCall struct {
	command
	Procedure Name
	Arguments []Argument
}

// Prepare is PREPARE. Text evaluates to the statement.
type Prepare struct {
	command
	Name string
	Text *Query
}

// Execute is EXECUTE.
type Execute struct {
	command
	Name      string
	Arguments []Variable
}

// Deallocate is DEALLOCATE PREPARE.
type Deallocate struct {
	command
	Name string
}

// Show is a SHOW statement that lists rows.
type Show struct {
	command
	// Kind is the lowercase name of the list, such as "columns" or "table status".
	Kind string
	// Object is the database, and the table if the list is about one.
	Object       Name
	Full, Global bool
	// Like is the pattern, or nil.
	Like *Literal
	// Filter has a *Select with only the WHERE, ORDER BY and LIMIT clauses, if any.
	Filter *Query
}

// Explain shows the plan of a query.
type Explain struct {
	command
	Query *Query
	// Analyzes is true for EXPLAIN ANALYZE.
	Analyzes bool
	// IsTree is true for FORMAT=TREE, which ANALYZE implies.
	IsTree bool
}

// GetDiagnostics is GET DIAGNOSTICS.
type GetDiagnostics struct {
	command
	IsStacked bool
	// ConditionNumber is nil if the items are about the statement.
	ConditionNumber *Query
	Targets         []Variable
	// Items holds the lowercase name of the item for each of Targets.
	Items []string
}
