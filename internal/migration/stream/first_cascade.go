package stream

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InnoDB may skip the actions of a foreign key that every definition shows; see blockDetachedChildren. That state is only in the
// source's memory, and may be older than the stream's position, so only its effect reveals it. Before an action first changes
// a copied row, the source is therefore asked whether that row is an orphan. Later writes can hide that, so the transaction also commits
// a record, which has the child table compared again.

const orphanConnectionTimeout = 10 * time.Second

// cascadeRecordPrefix is followed by the qualified name of a foreign key. The value identifies both tables at that transaction.
const cascadeRecordPrefix = "migration/cascade/"

func getCascadeRecordName(child *catalog.Table, foreignKey *catalog.ForeignKey) string {
	return cascadeRecordPrefix + catalog.QuoteQualifiedName(child.Database, foreignKey.Name)
}

// GetCascadeRevision returns a value that changes with the first action of each foreign key of child. It is nil before any.
func GetCascadeRevision(getRecord func(name string) []byte, child *catalog.Table) (revision []byte) {
	for _, foreignKey := range child.ForeignKeys {
		if foreignKey.ChangesChild() {
			revision = append(revision, getRecord(getCascadeRecordName(child, foreignKey))...)
		}
	}
	return revision
}

// recordFirstCascade is called when action changes childRow, which references parentRow.
func (r *rowResolver) recordFirstCascade(action referentialAction, parentRow, childRow rowcodec.Row) error {
	if r.recordedForeignKeys[action.ForeignKey] || r.tracksAutoIncrement {
		return nil
	}
	r.recordedForeignKeys[action.ForeignKey] = true
	name := getCascadeRecordName(action.Child, action.ForeignKey)
	value := fmt.Appendf(nil, "(%d %d.%d %s)", action.Child.Primary.ID, action.parent.ID, action.parent.GetRowsVersion(), action.parent.QualifiedName())
	if bytes.Equal(r.view.Record(name), value) {
		return nil
	}
	if r.findsOrphans && r.isOrphanOnSource(action, parentRow, childRow) {
		return newReplayFailure(action.Child, fmt.Errorf("the source has skipped a cascade of foreign key %s; if that recurs, run ALTER TABLE %s FORCE on the source",
			catalog.QuoteIdentifier(action.ForeignKey.Name), action.Child.QualifiedName()))
	}
	if r.getCoverage(action.Child) == CoverageComplete {
		r.cascadeRecords = append(r.cascadeRecords, logentry.RecordWrite{Name: name, Value: value})
	}
	return nil
}

// isOrphanOnSource reports whether the source now has childRow and not its parent. It is false after an error, which later DDL
// or a lock can cause, and which must not stop the stream.
func (r *rowResolver) isOrphanOnSource(action referentialAction, parentRow, childRow rowcodec.Row) bool {
	childColumns := slices.Clone(action.ForeignKey.Columns)
	if !action.Child.HasRowID() {
		for _, part := range action.Child.Primary.Parts {
			childColumns = append(childColumns, part.Column)
		}
	}
	childExists, childError := formatRowExists(action.Child, childColumns, childRow)
	parentExists, parentError := formatRowExists(action.parent, action.parentColumns, parentRow)
	if childError != nil || parentError != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, orphanConnectionTimeout)
	defer cancel()
	conn, err := source.Connect(ctx, r.options.Source)
	if err != nil {
		return false
	}
	defer conn.Close()
	if conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1") != nil {
		return false
	}
	row, err := conn.QueryRow(ctx, "SELECT "+childExists+" AND NOT "+parentExists, 1)
	return err == nil && row[0] == "1"
}

// formatRowExists returns SQL that is true if table has a row with the values of row at positions.
func formatRowExists(table *catalog.Table, positions []int, row rowcodec.Row) (string, error) {
	var equalities []string
	for _, position := range positions {
		column := &table.Columns[position]
		literal, err := scan.FormatLiteral(&column.Type, row[position])
		if err != nil {
			return "", err
		}
		equalities = append(equalities, catalog.QuoteIdentifier(column.Name)+" = "+literal)
	}
	return "EXISTS (SELECT 1 FROM " + table.QualifiedName() + " WHERE " + strings.Join(equalities, " AND ") + ")", nil
}
