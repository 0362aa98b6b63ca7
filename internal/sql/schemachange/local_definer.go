package schemachange

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
)

// rejectLocalDefiners refuses a change that makes an object run as an account that the old source lacks.
// After a rollback, each use of it would get error 1449 there.
func (e *execution) rejectLocalDefiners(change *catalog.Change) error {
	if change == nil || len(change.PutObjects) == 0 {
		return nil
	}
	set, err := accounts.Load(e.epoch.State().Records)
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

// rejectMissingRoot refuses a new definition that would run as a root account that the old source lacks.
func rejectMissingRoot(statement ddl.Classification, change *catalog.Change, limits *ddl.SourceLimits) error {
	for _, object := range change.PutObjects {
		isDefined := object.Kind == statement.Object && (statement.Action == ddl.ActionCreate || statement.HasDefiner || object.Kind == catalog.ObjectView) &&
			slices.Contains(statement.Targets, ddl.Name{Database: object.Database, Name: object.Name})
		if limits.RootHosts == nil || !isDefined || object.DefinerUser != accounts.Root.User || object.SecurityInvoker {
			continue
		}
		logged := accounts.GetDefiner(object)
		if !statement.HasDefiner && logged == accounts.Root {
			logged.Host = "localhost"
		}
		if !slices.Contains(*limits.RootHosts, logged.Host) {
			return sqlerror.NewUnsupported("the definer %s, which the old source lacks, before `transload migrate finish`; name another DEFINER", logged)
		}
	}
	return nil
}
