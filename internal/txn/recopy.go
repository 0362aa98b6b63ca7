package txn

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// RejectRecopiedTable refuses access to a table that a migration must copy again. planned is the definition of
// the statement, and stored, which may be nil, is that of the state that it reads.
func RejectRecopiedTable(planned, stored *catalog.Table) error {
	if planned.Recopy == nil && (stored == nil || stored.Recopy == nil) {
		return nil
	}
	return sqlerror.New(sqlerror.OptionPrevents, "Table %s cannot be read or written until it is copied from its source again; "+
		"see `transload migrate status`", planned.QualifiedName())
}
