package accounts

import (
	"math/bits"
	"strings"
)

// Privilege is a set of MySQL's static privileges. The bit positions are part of the stored format.
type Privilege uint32

// The static privileges, in the order of SHOW GRANTS.
const (
	Select Privilege = 1 << iota
	Insert
	Update
	Delete
	Create
	Drop
	Reload
	Shutdown
	Process
	File
	GrantOption
	References
	Index
	Alter
	ShowDatabases
	Super
	CreateTemporaryTables
	LockTables
	Execute
	ReplicationSlave
	ReplicationClient
	CreateView
	ShowView
	CreateRoutine
	AlterRoutine
	CreateUser
	Event
	Trigger
	CreateTablespace
	CreateRole
	DropRole
)

var privilegeNames = []string{
	"SELECT", "INSERT", "UPDATE", "DELETE", "CREATE", "DROP", "RELOAD", "SHUTDOWN", "PROCESS", "FILE", "GRANT OPTION",
	"REFERENCES", "INDEX", "ALTER", "SHOW DATABASES", "SUPER", "CREATE TEMPORARY TABLES", "LOCK TABLES", "EXECUTE",
	"REPLICATION SLAVE", "REPLICATION CLIENT", "CREATE VIEW", "SHOW VIEW", "CREATE ROUTINE", "ALTER ROUTINE",
	"CREATE USER", "EVENT", "TRIGGER", "CREATE TABLESPACE", "CREATE ROLE", "DROP ROLE",
}

// The privileges that can be granted at each level.
const (
	columnPrivileges   = Select | Insert | Update | References
	routinePrivileges  = Execute | AlterRoutine | GrantOption
	tablePrivileges    = columnPrivileges | Delete | Create | Drop | GrantOption | Index | Alter | CreateView | ShowView | Trigger
	databasePrivileges = tablePrivileges | routinePrivileges | CreateTemporaryTables | LockTables | CreateRoutine | Event
	globalPrivileges   = DropRole<<1 - 1
)

// Names returns the SQL name of each privilege in p.
func (p Privilege) Names() []string {
	var names []string
	for remaining := uint32(p & globalPrivileges); remaining != 0; remaining &= remaining - 1 {
		names = append(names, privilegeNames[bits.TrailingZeros32(remaining)])
	}
	return names
}

// String returns the names separated by commas.
func (p Privilege) String() string { return strings.Join(p.Names(), ", ") }

// Level is the kind of object that a grant applies to.
type Level string

// The levels of a grant.
const (
	GlobalLevel    Level = "global"
	DatabaseLevel  Level = "database"
	TableLevel     Level = "table"
	ColumnLevel    Level = "column"
	ProcedureLevel Level = "procedure"
	FunctionLevel  Level = "function"
)

func (l Level) getValidPrivileges() Privilege {
	switch l {
	case GlobalLevel:
		return globalPrivileges
	case DatabaseLevel:
		return databasePrivileges
	case TableLevel:
		return tablePrivileges
	case ColumnLevel:
		return columnPrivileges
	}
	return routinePrivileges
}

// Object is the target of a grant. At DatabaseLevel, Database is a LIKE pattern.
// The names of columns and routines are in lower case.
type Object struct {
	Level    Level  `json:"level"`
	Database string `json:"database,omitempty"`
	Name     string `json:"name,omitempty"`
	Column   string `json:"column,omitempty"`
}

// Grant holds the privileges of one account on one object.
type Grant struct {
	Object
	Privileges Privilege `json:"privileges"`
}
