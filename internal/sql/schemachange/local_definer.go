package schemachange

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
)

// rejectLocalDefiners refuses a change that makes an object run as an account that the old source lacks.
// After a rollback, each use of it would get error 1449 there.
func (e *execution) rejectLocalDefiners(change *catalog.Change) error {
	if change == nil || len(change.PutObjects) == 0 {
		return nil
	}
	set, err := accounts.Decode(e.epoch.State().Record(accounts.RecordName))
	if err != nil {
		return err
	}
	for _, object := range change.PutObjects {
		definer := set.Lookup(accounts.Name{User: object.DefinerUser, Host: strings.ToLower(object.DefinerHost)})
		if definer != nil && definer.IsLocal && !definer.IsReserved() && !object.SecurityInvoker {
			return sqlerror.NewUnsupported("the definer %s, which the old source lacks, before `transload migrate finish`", definer.Name)
		}
	}
	return nil
}
