package reverse

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A table that was not migrated may have a foreign key to a migrated one, and the old source applies the cluster's rows without
// foreign key checks. So the cluster asks the source before it removes a referenced key. The fence keeps the answer true.

// ReadExternalReferences returns the foreign keys from the tables outside selection to those in it.
func ReadExternalReferences(ctx context.Context, conn *source.Conn, selection source.Selection) (references []ddl.ExternalReference, err error) {
	if len(selection.Databases)+len(selection.ExcludedTables) == 0 {
		return nil, nil
	}
	rows, err := conn.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME, CONSTRAINT_NAME, COLUMN_NAME, REFERENCED_TABLE_SCHEMA, REFERENCED_TABLE_NAME, REFERENCED_COLUMN_NAME "+
		"FROM information_schema.KEY_COLUMN_USAGE WHERE REFERENCED_TABLE_NAME IS NOT NULL ORDER BY 1, 2, 3, ORDINAL_POSITION")
	for _, row := range rows {
		reference := ddl.ExternalReference{
			Child: ddl.Name{Database: row[0], Name: row[1]}, Constraint: row[2], ChildColumn: row[3], Parent: ddl.Name{Database: row[4], Name: row[5]}, Column: row[6],
		}
		if !selection.IncludesTable(reference.Child) && selection.IncludesTable(reference.Parent) {
			references = append(references, reference)
		}
	}
	return references, err
}

// RejectHiddenReferences fails if InnoDB has a foreign key to a migrated table that references omits, because the account cannot see its table.
func RejectHiddenReferences(ctx context.Context, conn *source.Conn, selection source.Selection, references []ddl.ExternalReference) error {
	if len(selection.Databases) == 0 {
		return nil
	}
	rows, err := conn.Query(ctx, "SELECT FOR_NAME, REF_NAME FROM "+conn.Profile().InnoDBTablePrefix+"FOREIGN")
	if source.IsRejection(err) {
		return nil
	}
	for _, row := range rows {
		var child, parent ddl.Name
		child.Database, child.Name, _ = strings.Cut(row[0], "/")
		parent.Database, parent.Name, _ = strings.Cut(row[1], "/")
		// InnoDB encodes unusual characters with @, and a running ALTER TABLE has a name with #.
		if !selection.IncludesTable(parent) || selection.IncludesDatabase(child.Database) || strings.Contains(child.Database, "@") {
			continue
		}
		if !slices.ContainsFunc(references, func(reference ddl.ExternalReference) bool {
			return reference.Child == child || reference.Child.Database == child.Database && strings.ContainsAny(child.Name, "@#")
		}) {
			return fmt.Errorf("table %s has a foreign key to %s, and the source account cannot read it, so a rollback could leave orphans in it. "+
				"Grant SELECT on that table to the account, or give up rollback with --no-reverse-stream",
				catalog.QuoteQualifiedName(child.Database, child.Name), catalog.QuoteQualifiedName(parent.Database, parent.Name))
		}
	}
	return err
}

// ChildChecker looks up child rows on the old source. Its callers share one connection.
type ChildChecker struct {
	// idleConn has one element, which may be nil, unless a lookup runs.
	idleConn   chan *source.Conn
	closeTimer *time.Timer
}

const childLookupTimeout, childConnectionIdleTimeout = 5 * time.Second, time.Second

// NewChildChecker returns a ChildChecker that needs no closing.
func NewChildChecker() *ChildChecker {
	c := &ChildChecker{idleConn: make(chan *source.Conn, 1)}
	c.idleConn <- nil
	c.closeTimer = time.AfterFunc(childConnectionIdleTimeout, func() {
		if conn := <-c.idleConn; conn != nil {
			conn.Close()
		}
		c.idleConn <- nil
	})
	return c
}

// CheckChildren refuses to remove the key that row of parent has for foreignKey, unless the old source shows that no child references it.
func (c *ChildChecker) CheckChildren(ctx context.Context, applied *statemachine.State, foreignKey []ddl.ExternalReference, parent *catalog.Table, row rowcodec.Row, isDelete bool) error {
	current, err := state.Read(applied)
	if err != nil || current.Reverse == nil || current.ServerUUID != gtid.FormatUUID(applied.ServerUUID) {
		return err
	}
	query, err := formatChildQuery(foreignKey, parent, row, isDelete)
	if err != nil {
		return err
	}
	rows, err := c.runQuery(ctx, current.Source, query)
	description := catalog.QuoteQualifiedName(foreignKey[0].Child.Database, foreignKey[0].Child.Name) + ", CONSTRAINT " + catalog.QuoteIdentifier(foreignKey[0].Constraint)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case source.GetErrorNumber(err) == sqlerror.NoSuchTable || err == nil && len(rows) == 0:
		return nil
	case err != nil:
		return ddl.NewReplayError("removing a key of %s that the source cannot check for references (%s; %s)", parent.QualifiedName(), description, state.DescribeError(err))
	case rows[0][0] == catalog.ActionCascade.String() || rows[0][0] == catalog.ActionSetNull.String():
		return ddl.NewReplayError("a cascade into a table that was not migrated (%s)", description)
	default:
		return sqlerror.New(sqlerror.RowIsReferenced, "Cannot delete or update a parent row: a foreign key constraint fails (%s)", description)
	}
}

// formatChildQuery returns a query with one row if a child exists. That has the referential action.
func formatChildQuery(foreignKey []ddl.ExternalReference, parent *catalog.Table, row rowcodec.Row, isDelete bool) (string, error) {
	// The child's columns have comparable types.
	renamed := &catalog.Table{Columns: slices.Clone(parent.Columns)}
	var columnIndexes []int
	for _, reference := range foreignKey {
		columnIndex := parent.FindColumn(reference.Column)
		renamed.Columns[columnIndex].Name, columnIndexes = reference.ChildColumn, append(columnIndexes, columnIndex)
	}
	condition, err := scan.FormatEqualities(renamed, columnIndexes, row)
	child, ruleColumn := foreignKey[0].Child, "UPDATE_RULE"
	if isDelete {
		ruleColumn = "DELETE_RULE"
	}
	return fmt.Sprintf("SELECT (SELECT %s FROM information_schema.REFERENTIAL_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = %s AND TABLE_NAME = %s AND CONSTRAINT_NAME = %s LIMIT 1) FROM %s t WHERE %s LIMIT 1",
		ruleColumn, catalog.QuoteString(child.Database), catalog.QuoteString(child.Name), catalog.QuoteString(foreignKey[0].Constraint),
		catalog.QuoteQualifiedName(child.Database, child.Name), condition), err
}

func (c *ChildChecker) runQuery(ctx context.Context, config source.Config, query string) (rows [][]string, err error) {
	ctx, cancel := context.WithTimeout(ctx, childLookupTimeout)
	defer cancel()
	var conn *source.Conn
	select {
	case conn = <-c.idleConn:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	defer func() {
		c.idleConn <- conn
		c.closeTimer.Reset(childConnectionIdleTimeout)
	}()
	if conn != nil {
		if rows, err = conn.Query(ctx, query); err == nil {
			return rows, nil
		}
		conn.Close() // The source may have ended it.
	}
	if conn, err = source.Connect(ctx, config); err != nil {
		return nil, err
	}
	if conn.Profile().IsCluster {
		err = fmt.Errorf("the address %s does not lead to MySQL", config.Address)
	} else {
		rows, err = conn.Query(ctx, query)
	}
	if err != nil {
		conn.Close()
		conn = nil
	}
	return rows, err
}
