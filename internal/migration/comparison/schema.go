package comparison

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// DDL with sql_log_bin=0, or a failover, changes the source's definitions without a binlog event. Every cutover therefore compares all of them.

const (
	// maxSchemaRoundCount is the number of comparisons in which a mismatch must recur while DDL runs. An object that is created and
	// dropped within one of them, or a view whose table changes, leaves no trace in its own catalog entry.
	maxSchemaRoundCount = 10
	// definitionTimeout is added to the timeout of a cutover's checks for each definition.
	definitionTimeout = 5 * time.Millisecond
)

// GetSchemaTimeout returns the time that Comparer.ValidateSchema may add to a cutover.
func GetSchemaTimeout(schema *catalog.Catalog) time.Duration {
	return time.Duration(schema.CountDefinitions()) * definitionTimeout
}

// ValidateSchema rejects a cutover if a definition differs. It omits events, which the freeze copies.
func (c *Comparer) ValidateSchema(ctx context.Context, conn *source.Conn, current state.Record) error {
	if !conn.Profile().HasReplication { // A cluster logs all DDL.
		return c.rejectMismatches(ctx, current)
	}
	proof, err := conn.ReadDefinitionsProof(ctx)
	if err == nil {
		err = c.rejectMismatches(ctx, current)
	}
	if err == nil {
		c.definitionsProof.Store(&proof)
	}
	return err
}

// RevalidateSchema repeats ValidateSchema, unless the source of conn has executed no DDL since that began. Its call shortly before the
// freeze usually leaves no work to the one in the freeze.
func (c *Comparer) RevalidateSchema(ctx context.Context, conn *source.Conn, current state.Record) error {
	if !conn.Profile().HasReplication {
		return nil
	}
	proof, err := conn.ReadDefinitionsProof(ctx)
	if earlier := c.definitionsProof.Load(); err != nil || proof != "" && earlier != nil && *earlier == proof {
		return err
	}
	return c.ValidateSchema(ctx, conn, current)
}

func (c *Comparer) rejectMismatches(ctx context.Context, current state.Record) error {
	startTime := time.Now()
	mismatches, _, err := c.reconcileSchema(ctx, current, func(definition source.Definition) bool { return definition.Kind != string(catalog.ObjectEvent) })
	if err != nil {
		return fmt.Errorf("compare the definitions with the source: %w", err)
	}
	c.store.Logger.Info("definitions compared", "duration", time.Since(startTime))
	var report verify.Report
	report.AddMismatches(mismatches...)
	if err := c.recordMismatches(&report); err != nil || len(mismatches) == 0 {
		return err
	}
	hint := "Define a routine again on the source with sql_log_bin=1"
	if command := c.config.FormatRecopyCommand(report.DifferingTables); command != "" {
		hint = "Repair the source, or copy those tables again: " + command
	}
	return fmt.Errorf("the source and the cluster differ: %.*s. %s", MaxRecordedDifferenceCount*MaxDifferenceLength, verify.DescribeMismatches(mismatches), hint)
}

// recordMismatches marks the differing objects of report. It makes the differing tables pending, so that the next round records their differences.
func (c *Comparer) recordMismatches(report *verify.Report) error {
	return c.store.CommitWrites(nil, func(_ state.Record, transaction *logentry.Transaction) error {
		applied := c.store.Machine.State()
		transaction.Records = txn.MarkDifferingObjects(applied, report.DifferingObjects)
		snapshot := comparisonstate.Read(applied)
		for _, name := range report.DifferingTables {
			if table := applied.Catalog.Table(name.Database, name.Name); table != nil && !snapshot.GetTable(table).IsPending() && !snapshot.GetTable(table).Differs() {
				request := comparisonstate.Request{Extent: comparisonstate.Definition, Reason: "a differing definition"}
				transaction.Records = append(transaction.Records, comparisonstate.RequestComparison(table, request))
			}
		}
		return nil
	})
}

// resolveInconclusiveObjects removes from report the inconclusive objects that a second comparison finds equal, or that it can replace.
func (c *Comparer) resolveInconclusiveObjects(ctx context.Context, current state.Record, report *verify.Report) error {
	if len(report.InconclusiveNames) == 0 {
		return nil
	}
	mismatches, replaced, err := c.reconcileSchema(ctx, current, func(definition source.Definition) bool { return report.InconclusiveNames[definition.Describe()] })
	report.InconclusiveObjects, report.InconclusiveNames, report.RollbackBlockers, report.ReplacedObjects = nil, nil, nil, replaced
	report.AddMismatches(mismatches...)
	return err
}

// reconcileSchema compares the definitions that isSelected accepts. While the cluster follows the source, an inconclusive
// view or stored program gets the source's text, which makes it equal. replaced describes those objects.
func (c *Comparer) reconcileSchema(ctx context.Context, current state.Record, isSelected func(source.Definition) bool) (mismatches []verify.Mismatch, replaced []string, err error) {
	const maxTryCount = 10
	tryCount := 0
	err = poll.Retry(ctx, func(err error) bool { return stream.IsTransient(err) && tryCount < maxTryCount }, func(ctx context.Context) (err error) {
		tryCount++
		var compared *catalog.Catalog
		mismatches, compared, err = c.compareSchema(ctx, current, isSelected)
		if err != nil || current.Reverse != nil || !slices.ContainsFunc(mismatches, func(mismatch verify.Mismatch) bool { return mismatch.IsInconclusive }) {
			return err
		}
		return c.config.ChangeCatalog(ctx, current, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
			latest := applied.Catalog
			if slices.ContainsFunc(mismatches, func(mismatch verify.Mismatch) bool { return hasChanged(mismatch.Definition, compared, latest) }) {
				return nil, source.ErrDefinitionChanged
			}
			planned := latest
			replaced = nil
			mismatches = slices.DeleteFunc(mismatches, func(mismatch verify.Mismatch) bool {
				if !mismatch.IsInconclusive {
					return false
				}
				next, err := load.ReplaceObject(planned, mismatch.Definition)
				if err == nil {
					planned, replaced = next, append(replaced, mismatch.Describe())
				}
				return err == nil
			})
			transaction.Catalog = catalog.Diff(latest, planned)
			return state.RecordKept{}, nil
		})
	})
	return mismatches, replaced, err
}

// compareSchema returns the mismatches that no logged DDL has caused, and the catalog that has them.
func (c *Comparer) compareSchema(ctx context.Context, current state.Record, isSelected func(source.Definition) bool) ([]verify.Mismatch, *catalog.Catalog, error) {
	for roundCount := 1; ; roundCount++ {
		before := c.store.Machine.State()
		if err := reverse.WaitUntilSourceHasState(ctx, current, before); err != nil {
			return nil, nil, err
		}
		mismatches, err := verify.CompareSchema(ctx, current.Source, current.Selection, before.Catalog, isSelected)
		if err != nil || len(mismatches) == 0 {
			return nil, nil, err
		}
		if err := c.ApplyLatestDDL(ctx, current); err != nil {
			return nil, nil, err
		}
		after, isMismatched := c.store.Machine.State(), map[string]bool{}
		mayLackPrograms := before.Record(statement.MissingProgramsRecordName) != nil || after.Record(statement.MissingProgramsRecordName) != nil
		mismatches = slices.DeleteFunc(mismatches, func(mismatch verify.Mismatch) bool {
			isDueForCopy := mayLackPrograms && mismatch.Kind != source.KindTable && !mismatch.ExistsIn(after.Catalog)
			isMismatched[mismatch.Describe()] = !isDueForCopy && !hasChanged(mismatch.Definition, before.Catalog, after.Catalog)
			return !isMismatched[mismatch.Describe()]
		})
		if len(mismatches) == 0 || after.Catalog.Version == before.Catalog.Version || roundCount == maxSchemaRoundCount {
			return mismatches, after.Catalog, nil
		}
		isSelected = func(definition source.Definition) bool { return isMismatched[definition.Describe()] }
	}
}

// hasChanged reports whether the object that definition names was created, changed or dropped between two catalogs.
func hasChanged(definition source.Definition, before, after *catalog.Catalog) bool {
	kind, database, name := catalog.ObjectKind(definition.Kind), definition.Database, definition.Name
	return before.Database(database) != after.Database(database) || before.Table(database, name) != after.Table(database, name) ||
		before.Object(kind, database, name) != after.Object(kind, database, name)
}
