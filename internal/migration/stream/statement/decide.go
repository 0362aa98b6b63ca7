// Package statement decides what the stream does with a statement of the source's binlog. It does no I/O.
package statement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// Policy holds all that a decision depends on, other than the statement.
type Policy struct {
	// Schema is the catalog before the statement.
	Schema        *catalog.Catalog
	Selection     source.Selection
	ServerVersion int
	// ZoneChangeTime is the time, in Unix seconds, before which the source may have had another system time zone.
	ZoneChangeTime int64
	// IsReplay means that the binlog is a cluster's own.
	IsReplay bool
	// IsRestore means that the statement was executed on this very catalog, with its invalid tables.
	IsRestore bool
}

// Action is the kind of a Decision.
type Action int

const (
	// Execute repeats the statement on the cluster.
	Execute Action = iota
	// Skip commits only the GTID, because the statement changes no migrated object.
	Skip
	// Invalidate has the objects of the statement copied again.
	Invalidate
	// Stop ends the migration, because no copy can replace the statement.
	Stop
)

// Decision is also an error if its Action is Invalidate or Stop.
type Decision struct {
	Action Action
	// Cause is an *Invalidation for Invalidate, and nil for Execute and Skip.
	Cause error
}

func (d Decision) Error() string { return d.Cause.Error() }
func (d Decision) Unwrap() error { return d.Cause }

// Decide judges a statement that is neither inert nor an account statement.
func (p Policy) Decide(statement *Classified) Decision {
	var cause error
	switch {
	case !statement.IsDDL():
		cause = cmp.Or(statement.ParseError, fmt.Errorf("%w: it is neither DDL nor an account statement", binlog.ErrUnsupported))
	case !p.IsRestore && usesInvalidTable(statement, statement.Mode, p.Schema):
		cause = errUsesInvalidTable
	case !p.Selection.IncludesStatement(statement.Classification) || DropsUnknownTrigger(statement.Classification, p.Schema):
		return Decision{Action: Skip}
	case profile.ForBinlog(p.ServerVersion).HasMariaDBSyntax && !mariadb.IsRepeatable(statement.SQL, statement.Mode, statement.Classification):
		cause = sqlerror.NewUnsupported("DDL of MariaDB that defines columns or a program")
	default:
		cause = p.rejectInexactText(statement)
	}
	if cause == nil {
		return Decision{Action: Execute}
	}
	return p.DecideAfterRejection(statement, cause)
}

// DecideAfterRejection returns Invalidate or Stop for a statement that the cluster has rejected with cause.
func (p Policy) DecideAfterRejection(statement *Classified, cause error) Decision {
	var invalid *Invalidation
	if statement.ParseError == nil {
		invalid = findAffectedObjects(statement.Classification, p.Schema)
	} else {
		invalid = FindNamedObjects(statement.Statement, statement.Mode, p.Schema)
	}
	if cause = statement.WrapError(cause); invalid == nil {
		return Decision{Stop, fmt.Errorf("%w; %s", cause, RestartHint)}
	}
	invalid.Cause = cause.Error()
	invalid.Programs = slices.DeleteFunc(invalid.Programs, func(key catalog.ObjectKey) bool { return !p.Selection.IncludesDatabase(key.Database) })
	return Decision{Invalidate, invalid}
}

// ListSideEffects returns what must be invalidated before the statement, whatever its Decision is.
func (p Policy) ListSideEffects(statement *Classified) []*Invalidation {
	found := []*Invalidation{p.blockMergedTables(statement), p.blockDetachedChildren(statement), p.invalidateRepairedTables(statement)}
	return slices.DeleteFunc(found, func(invalid *Invalidation) bool { return invalid == nil || len(invalid.Tables) == 0 })
}

// RestartHint ends the message of a failure that only a new load repairs.
const RestartHint = "run `transload migrate recopy --all`, which copies only what differs, or `transload migrate abort --discard` and then `transload migrate start` to load again"

// DropsUnknownTrigger is true for the trigger of an excluded table, whose DROP TRIGGER does not name the table.
func DropsUnknownTrigger(classification ddl.Classification, schema *catalog.Catalog) bool {
	return classification.Object == catalog.ObjectTrigger && classification.Action == ddl.ActionDrop &&
		schema.Object(catalog.ObjectTrigger, classification.Targets[0].Database, classification.Targets[0].Name) == nil
}
