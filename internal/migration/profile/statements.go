package profile

import (
	"cmp"
	"fmt"
)

// Statements are the SQL texts and names that differ between servers.
type Statements struct {
	// VariableExpressions has an SQL expression for each global variable of MySQL that the server lacks.
	VariableExpressions map[string]string
	// SessionSetup continues the SET statement that each session starts with.
	SessionSetup string
	// ReaderSetup continues the SET statement of a session that will have a snapshot.
	ReaderSetup string
	// IsolationVariable is a session's isolation level, and FenceVariable the global variable that refuses the most writes.
	IsolationVariable, FenceVariable string
	// ServerStartQuery returns the start time of the server's process, in Unix seconds. Both of its terms refer to the start of the statement.
	ServerStartQuery string
	// UnlimitedLockTimeout is the argument with which GET_LOCK waits for as long as it must.
	UnlimitedLockTimeout string
	// ExplainRowsColumn is the index of the estimate in a row of EXPLAIN.
	ExplainRowsColumn int
	// DoubleCastFormat yields the exact value of a FLOAT or DOUBLE expression.
	DoubleCastFormat string
	// ThreadsTable replaces performance_schema.threads on a server that lacks it.
	ThreadsTable string
	// ReservedWords are names that only this product requires quotes for.
	ReservedWords []string
	// InnoDBTablePrefix precedes TABLES, INDEXES and FOREIGN in the names of InnoDB's dictionary tables.
	InnoDBTablePrefix string
	// PasswordHistoryQuery returns each account's newest entry first. It is empty for a server without a history.
	PasswordHistoryQuery string
	// DurableScope is the scope of SET whose effect lasts longest.
	DurableScope string
	// EventReplicaKeyword follows DISABLE ON in ALTER EVENT.
	EventReplicaKeyword string
	// ReplicaVariablePrefix starts the names of the applier's variables.
	ReplicaVariablePrefix string
	// LogReplicaUpdatesOption is the server option that logs what an applier executes.
	LogReplicaUpdatesOption string
	Replication             ReplicationSyntax
	Privileges              PrivilegeNames
}

// ReplicationSyntax has the keywords of the statements that control a channel.
type ReplicationSyntax struct {
	// Replica follows START, STOP, RESET and SHOW.
	Replica string
	// ChangeSource precedes options whose names start with OptionPrefix.
	ChangeSource, OptionPrefix string
}

var (
	currentReplicationSyntax = ReplicationSyntax{Replica: "REPLICA", ChangeSource: "CHANGE REPLICATION SOURCE TO", OptionPrefix: "SOURCE_"}
	legacyReplicationSyntax  = ReplicationSyntax{Replica: "SLAVE", ChangeSource: "CHANGE MASTER TO", OptionPrefix: "MASTER_"}
)

// PrivilegeNames are the narrowest privileges for each task, for advice to an operator.
type PrivilegeNames struct{ SetVariables, ControlReplication, KillSessions, ShowRoutines string }

// FormatDoubleCast applies DoubleCastFormat.
func (s *Statements) FormatDoubleCast(expression string) string {
	return fmt.Sprintf(s.DoubleCastFormat, expression)
}

// FormatVariable returns an SQL expression for the global variable that has name in MySQL.
func (s *Statements) FormatVariable(name string) string {
	return cmp.Or(s.VariableExpressions[name], "@@global."+name)
}

// GetThreadsTable returns a table expression with the columns of performance_schema.threads that describe a session.
func (s *Statements) GetThreadsTable() string {
	return cmp.Or(s.ThreadsTable, "performance_schema.threads")
}

// FormatProcessQuery returns a query whose result identifies the server's process, whose statistics begin at zero.
func (s *Statements) FormatProcessQuery() string {
	return "SELECT " + s.FormatVariable("server_uuid") + ", (" + s.ServerStartQuery + ")"
}

// FormatSettingHint tells an operator how to make assignments, the text after SET and its scope, outlast a restart.
func (p *Profile) FormatSettingHint(assignments string) string {
	hint := "SET " + p.DurableScope + " " + assignments
	if !p.HasPersistedVariables {
		hint += "; also set it in the option file"
	}
	return hint
}
