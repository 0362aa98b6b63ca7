package profile

import "fmt"

// Statements are the SQL texts and names that differ between servers.
type Statements struct {
	// DoubleCastFormat yields the exact value of a FLOAT or DOUBLE expression.
	DoubleCastFormat string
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

// FormatSettingHint tells an operator how to make assignments, the text after SET and its scope, outlast a restart.
func (p *Profile) FormatSettingHint(assignments string) string {
	hint := "SET " + p.DurableScope + " " + assignments
	if !p.HasPersistedVariables {
		hint += "; also set it in the option file"
	}
	return hint
}
