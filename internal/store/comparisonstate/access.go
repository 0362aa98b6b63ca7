package comparisonstate

import (
	"bytes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/statemachine"
)

// accessRecordPrefix is followed by the ID of a table that only root can read. Each statement checks it, on members of release 89daf07a too,
// so it is stored apart from the table's record, with that release's values.
const accessRecordPrefix = "migration/differing/"

// ReadAccess says why only root can read a table while the cluster follows its source.
type ReadAccess string

// The values of ReadAccess.
const (
	Readable ReadAccess = ""
	// Uncompared rows come from a dump or a replica.
	Uncompared ReadAccess = "uncompared"
	// Unconfirmed rows include some that the source's binlog does not determine.
	Unconfirmed ReadAccess = "unconfirmed "
	// Differing rows are known not to be the source's.
	Differing ReadAccess = "differing"
)

// GetReadAccess returns the access to table in state.
func GetReadAccess(state *statemachine.State, table *catalog.Table) ReadAccess {
	switch value := state.Record(formatRecordName(accessRecordPrefix, table.ID)); {
	case value == nil:
		return Readable
	case string(value) == string(Uncompared):
		return Uncompared
	case bytes.HasPrefix(value, []byte(Unconfirmed)): // Release 89daf07a appends random text.
		return Unconfirmed
	default:
		return Differing
	}
}

// ListRestrictedTables returns the tables that are not Readable.
func ListRestrictedTables(state *statemachine.State) []*catalog.Table {
	return listRecordedTables(state, accessRecordPrefix)
}
