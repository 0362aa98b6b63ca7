package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InnoDB may skip the actions of a foreign key that every definition shows: after the DDL of blockDetachedChildren, and while sessions
// open both tables for the first time after its start. That state is only in the source's memory, so only its effect reveals it.
// Before the first actions of each process of the source change a copied row, the source is therefore asked whether that row is an orphan.
// Later writes can hide that, so the first such transaction also commits a record, which has the child table compared again.

const (
	orphanQueryCount        = 16
	maxOrphanConditionCount = 128
	orphanQueryTimeout      = 10 * time.Second
)

// cascadeRecordPrefix is followed by the qualified name of a foreign key. The value identifies both tables and the source's process at that transaction.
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

// cascadeChecks is what one connection keeps for recordFirstCascade.
type cascadeChecks struct {
	// serverStartTime is that of serverProcess, and CommitTime that of the current transaction.
	serverStartTime int64
	commitTime      time.Time
	// queryCounts has, by record name, the number of queries for orphans that are still due.
	queryCounts map[string]int
	// conditions await checkOrphans, and references has the foreign key of each.
	conditions []string
	references []catalog.Reference
	// conn serves a burst of queries, and is nil otherwise.
	conn *source.Conn
}

func newCascadeChecks(serverStartTime int64) *cascadeChecks {
	return &cascadeChecks{serverStartTime: serverStartTime, queryCounts: map[string]int{}}
}

func (c *cascadeChecks) closeConnection() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// evaluateConditions returns the values of c.conditions on the source. Later DDL or a lock must neither stop the stream nor hide the
// orphans of other tables, so it only ends the queries of the affected foreign keys, whose values are empty.
func (c *cascadeChecks) evaluateConditions(ctx context.Context, config source.Config) []string {
	ctx, cancel := context.WithTimeout(ctx, orphanQueryTimeout)
	defer cancel()
	if results, err := c.selectValues(ctx, config, c.conditions...); err == nil {
		return results
	}
	defer c.closeConnection()
	results, hasFailed := make([]string, len(c.conditions)), map[string]bool{}
	for index, reference := range c.references {
		name := getCascadeRecordName(reference.Child, reference.ForeignKey)
		if c.conn != nil && !hasFailed[name] {
			if values, err := c.selectValues(ctx, config, c.conditions[index]); err == nil {
				results[index] = values[0]
				continue
			}
		}
		hasFailed[name] = true
		delete(c.queryCounts, name)
	}
	return results
}

func (c *cascadeChecks) selectValues(ctx context.Context, config source.Config, expressions ...string) (_ []string, err error) {
	if c.conn == nil {
		if c.conn, err = source.Connect(ctx, config); err != nil {
			return nil, err
		}
		if err := c.conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1"); err != nil {
			return nil, err
		}
	}
	return c.conn.QueryRow(ctx, "SELECT "+strings.Join(expressions, ", "), len(expressions))
}

type recordedForeignKey struct {
	foreignKey          *catalog.ForeignKey
	precedesServerStart bool
}

// recordFirstCascade is called when action changes childRow, the first row that references parentRow.
func (r *rowResolver) recordFirstCascade(action referentialAction, parentRow, childRow rowcodec.Row) error {
	checks := r.cascadeChecks
	if checks == nil || r.tracksAutoIncrement {
		return nil
	}
	key := recordedForeignKey{action.ForeignKey, checks.commitTime.Unix() < checks.serverStartTime}
	isComplete, isRecorded := r.recordedForeignKeys[key]
	if isComplete {
		return nil
	}
	name := getCascadeRecordName(action.Child, action.ForeignKey)
	if !isRecorded {
		formatValue := func(precedesServerStart bool) []byte {
			return fmt.Appendf(nil, "(%d %d.%d %s %d %t)", action.Child.Primary.ID, action.parent.ID, action.parent.GetRowsVersion(), action.parent.QualifiedName(),
				checks.serverStartTime, precedesServerStart)
		}
		// SET TIMESTAMP can make a later transaction of MySQL 5.7 look like an earlier one.
		if value, recorded := formatValue(key.precedesServerStart), r.view.Record(name); !bytes.Equal(recorded, value) && !bytes.Equal(recorded, formatValue(false)) {
			if checks.queryCounts[name] = 1; r.getCoverage(action.Child) == CoverageComplete {
				checks.queryCounts[name] = orphanQueryCount
				r.cascadeRecords = append(r.cascadeRecords, logentry.RecordWrite{Name: name, Value: value})
			}
		}
	}
	if r.recordedForeignKeys[key] = checks.queryCounts[name] == 0; r.recordedForeignKeys[key] {
		return nil
	}
	checks.queryCounts[name]--
	if condition, err := formatOrphanCondition(action, parentRow, childRow); err == nil {
		checks.conditions, checks.references = append(checks.conditions, condition), append(checks.references, action.Reference)
	}
	if len(checks.conditions) < maxOrphanConditionCount {
		return nil
	}
	return r.checkOrphans()
}

// checkOrphans evaluates the collected conditions in one round trip, and returns an Invalidation if one is true.
func (r *rowResolver) checkOrphans() error {
	checks := r.cascadeChecks
	if checks == nil || len(checks.conditions) == 0 {
		return nil
	}
	results, references := checks.evaluateConditions(r.ctx, r.options.Source), checks.references
	checks.conditions, checks.references = nil, nil
	invalid := &statement.Invalidation{MayCascade: true}
	for index, result := range results {
		if child := references[index].Child; result == "1" {
			invalid.Tables = append(invalid.Tables, ddl.GetTableName(child))
			invalid.Cause = fmt.Sprintf("the source has skipped a cascade of foreign key %s; if that recurs, run ALTER TABLE %s FORCE on the source",
				catalog.QuoteIdentifier(references[index].ForeignKey.Name), child.QualifiedName())
		}
	}
	if len(invalid.Tables) == 0 {
		return nil
	}
	return invalid
}

// formatOrphanCondition returns SQL that is true if the source has childRow and not its parent.
func formatOrphanCondition(action referentialAction, parentRow, childRow rowcodec.Row) (string, error) {
	childColumns := slices.Clone(action.ForeignKey.Columns)
	if !action.Child.HasRowID() {
		for _, part := range action.Child.Primary.Parts {
			childColumns = append(childColumns, part.Column)
		}
	}
	childExists, childError := formatRowExists(action.Child, childColumns, childRow)
	parentExists, parentError := formatRowExists(action.parent, action.parentColumns, parentRow)
	return childExists + " AND NOT " + parentExists, errors.Join(childError, parentError)
}

// formatRowExists returns SQL that is true if table has a row with the values of row at positions.
func formatRowExists(table *catalog.Table, columnIndexes []int, row rowcodec.Row) (string, error) {
	condition, err := scan.FormatEqualities(table, columnIndexes, row)
	return "EXISTS (SELECT 1 FROM " + table.QualifiedName() + " AS t WHERE " + condition + ")", err
}
