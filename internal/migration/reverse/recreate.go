package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

// The statements of a rebuild are not in the cluster's binlog, where a standby or a replay would lose rows by them. The source logs
// them for its own replicas, under a UUID by which the cluster knows that it must not apply them after a rollback.

// getRebuildUUID returns that UUID for the cluster with serverUUID.
func getRebuildUUID(serverUUID [16]byte) [16]byte { return uuid.NewSHA1(serverUUID, []byte("rebuild")) }

// definitionStatement is DDL for the old source.
type definitionStatement struct {
	// action describes text in an error.
	action string
	// settings are the statements that precede text.
	settings []string
	// unloggedStatements precede settings.
	unloggedStatements []string
	text               string
}

// recreation runs the statements of one rebuild.
type recreation struct {
	session fence.Session
	current state.Record
	uuid    [16]byte
}

// recreateObjects replaces the stale objects with those of schema. The tables are then empty.
func (r recreation) recreateObjects(ctx context.Context, schema *catalog.Catalog, changes []loggedChange) error {
	var drops, tables, programs, views []definitionStatement
	var triggerTables []*catalog.Table
	for _, key := range r.current.Reverse.Stale.Keys {
		if schema.Database(key.Database) == nil {
			continue
		}
		kind, err := r.readKind(ctx, key)
		if err != nil {
			return err
		}
		drops = append(drops, newDrop(kind, key.Database, key.Name))
		table, object := schema.Table(key.Database, key.Name), schema.Object(key.Kind, key.Database, key.Name)
		switch {
		case key.Kind == ddl.ObjectTable && table != nil:
			tables, triggerTables = append(tables, newTableCreation(addStorageOptions(table, r.current.Reverse.Stale.StorageOptions, changes))), append(triggerTables, table)
		case key.Kind == ddl.ObjectTable:
			if view := schema.Object(catalog.ObjectView, key.Database, key.Name); view != nil {
				views = append(views, r.newObjectCreation(view))
			}
		case object != nil && key.Kind == catalog.ObjectTrigger:
			triggerTables = append(triggerTables, schema.Table(key.Database, object.Table))
		case object != nil:
			programs = append(programs, r.newObjectCreation(object))
		}
	}
	// All triggers of a table are created again, which restores their order.
	for index, table := range triggerTables {
		if slices.Index(triggerTables, table) < index {
			continue
		}
		for _, trigger := range slices.SortedStableFunc(slices.Values(schema.Triggers(table)), func(a, b *catalog.Object) int { return cmp.Compare(a.Order, b.Order) }) {
			programs = append(programs, newDrop(catalog.ObjectTrigger, trigger.Database, trigger.Name), r.newObjectCreation(trigger))
		}
	}
	for _, statement := range slices.Concat(drops, tables, programs) {
		if err := r.execute(ctx, statement); err != nil {
			return err
		}
	}
	err := r.createViews(ctx, views)
	if err == nil {
		r.repeatGrants(ctx, changes)
	}
	return err
}

// repeatGrants runs each GRANT and REVOKE that the filter may have skipped. A later statement may have made one invalid, so only
// the rollback's comparison of the accounts judges the result.
func (r recreation) repeatGrants(ctx context.Context, changes []loggedChange) {
	for _, change := range changes {
		if change.grant != nil && slices.ContainsFunc(r.current.Reverse.Stale.Keys, change.hasInput) {
			_ = r.execute(ctx, definitionStatement{text: change.grant.SQL, settings: []string{
				"USE " + catalog.QuoteIdentifier(cmp.Or(change.grant.Database, "mysql")), "SET sql_mode = " + catalog.QuoteString(binlog.FormatSQLMode(change.grant.SQLMode)),
			}})
		}
	}
}

// createViews repeats those that fail, since they may read a later one.
func (r recreation) createViews(ctx context.Context, views []definitionStatement) (err error) {
	for previousCount := 0; len(views) > 0; {
		if len(views) == previousCount {
			return err
		}
		previousCount = len(views)
		views = slices.DeleteFunc(views, func(view definitionStatement) bool {
			viewError := r.execute(ctx, view)
			err = cmp.Or(viewError, err)
			return viewError == nil
		})
	}
	return nil
}

// readKind tells a view on the source from a table.
func (r recreation) readKind(ctx context.Context, key catalog.ObjectKey) (catalog.ObjectKind, error) {
	if key.Kind != ddl.ObjectTable {
		return key.Kind, nil
	}
	rows, err := r.session.Query(ctx, fmt.Sprintf("SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s AND TABLE_TYPE = 'VIEW'",
		catalog.QuoteString(key.Database), catalog.QuoteString(key.Name)))
	if len(rows) > 0 {
		return catalog.ObjectView, err
	}
	return ddl.ObjectTable, err
}

func newDrop(kind catalog.ObjectKind, database, name string) definitionStatement {
	text := fmt.Sprintf("DROP %s IF EXISTS %s", kind, catalog.QuoteQualifiedName(database, name))
	return definitionStatement{action: text, text: text}
}

func newTableCreation(table *catalog.Table) definitionStatement {
	return definitionStatement{action: "CREATE TABLE " + table.QualifiedName(), text: ddl.FormatCreateTableIn(table, 0, time.UTC), settings: []string{
		"USE " + catalog.QuoteIdentifier(table.Database),
		"SET /*!80013 sql_require_primary_key = OFF, */ explicit_defaults_for_timestamp = ON, sql_mode = 'ALLOW_INVALID_DATES,NO_ENGINE_SUBSTITUTION'",
	}}
}

func (r recreation) newObjectCreation(object *catalog.Object) definitionStatement {
	text, name, database := object.SQL, catalog.QuoteQualifiedName(object.Database, object.Name), object.Database
	// The binlog has this definer in place of the cluster's root.
	if hosts := r.current.Reverse.Restrictions.RootHosts; object.DefinerUser == "root" && object.DefinerHost == "%" && (hosts == nil || !slices.Contains(*hosts, "%")) {
		text = strings.Replace(text, "DEFINER=`root`@`%`", "DEFINER=`root`@`localhost`", 1)
	}
	if object.Kind == catalog.ObjectView {
		text, database = strings.Replace(text, " VIEW "+catalog.QuoteIdentifier(object.Name), " VIEW "+name, 1), cmp.Or(object.DefaultDatabase, database)
	}
	settings := []string{"USE " + catalog.QuoteIdentifier(database)}
	if object.Collation != 0 {
		settings = append(settings, "SET collation_connection = "+catalog.QuoteString(object.Collation.Name()))
	}
	if object.Schedule != nil {
		settings = append(settings, "SET time_zone = "+catalog.QuoteString(object.Schedule.TimeZone))
	}
	return definitionStatement{action: fmt.Sprintf("CREATE %s %s", object.Kind, name), text: text, settings: append(settings, "SET sql_mode = "+catalog.QuoteString(object.SQLMode))}
}

var errStatementRejected = errors.New("it has rejected")

// execute detects a failure by the absence of the statement's GTID.
func (r recreation) execute(ctx context.Context, statement definitionStatement) error {
	if r.session.Profile().HasReadOnlyAdminPrivilege { // The session itself may write, and gets the error.
		err := r.session.ExecuteUnlogged(ctx, append(statement.unloggedStatements, statement.text)...)
		if source.IsRejection(err) {
			return fmt.Errorf("%w %s: %w", errStatementRejected, statement.action, err)
		}
		return err
	}
	executed, err := r.session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	id := gtid.GTID{Source: gtid.Source{UUID: r.uuid}, Number: executed.FilterByUUID(r.uuid).Count() + 1}
	script := slices.Concat(statement.unloggedStatements, []string{fmt.Sprintf("SET foreign_key_checks = OFF, %s = %t", source.LogBinVariable, !r.current.Reverse.IsUnlogged)}, statement.settings,
		[]string{"SET gtid_next = " + catalog.QuoteString(id.String()), statement.text})
	if err := r.session.ExecuteScriptUnderFence(ctx, script); err != nil {
		return err
	}
	if executed, err = r.session.ReadExecutedGTIDSet(ctx); err != nil || executed.Contains(id) {
		return err
	}
	return fmt.Errorf("%w %s, as its error log says; end its sessions that use that object, or change or drop it on the cluster", errStatementRejected, statement.action)
}
