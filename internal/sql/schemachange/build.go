package schemachange

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// counterFunction returns the counters to commit with the final definition of the table.
type counterFunction = func(*catalog.Table) ([]logentry.CounterAdvance, error)

// builder fills the new indexes of a job: it scans the table in rounds (round.go), applies the change log after each (online.go and
// index_changes.go), and then checks the unique keys across the rounds (unique.go). No view outlives one of these steps.
type builder struct {
	*execution
	plan plan
	// isSingleRound is true if one view serves the whole scan and no row changes. The sort then finds every duplicate.
	isSingleRound bool
	keepsKeyOrder bool
	// keyMap is nil unless rows get new primary keys in several steps, and a step must find the old row of an entry.
	keyMap      *catalog.Index
	transformer *transformer
}

// startJob resumes or starts e.job.
func (e *execution) startJob(ctx context.Context, p plan) error {
	// A statement that the access policy or a condition rejects should fail before its work, not after.
	probe := e.newTransaction(p)
	if state := e.epoch.State(); state.Catalog.Version == p.base.Version {
		if _, err := state.Advance(probe); err != nil {
			return err
		}
	}
	if err := e.resumeJob(ctx, p); err != nil || e.job != nil {
		return err
	}
	return e.reserveIDs(ctx, p)
}

// buildOffline does the work of p while nothing writes to its tables.
func (e *execution) buildOffline(ctx context.Context, p plan) (counterFunction, error) {
	if isEmpty, err := e.hasNoRows(ctx, p.Work.Old); err != nil || isEmpty && p.Work.Removal == nil {
		return nil, err
	}
	if err := e.startJob(ctx, p); err != nil {
		return nil, err
	}
	if p.Work.Removal != nil {
		view, err := e.openView(ctx, p.Work.ListOldTables()...)
		if err != nil {
			return nil, err
		}
		defer view.Close()
		return e.buildRemoval(ctx, p, view)
	}
	if err := e.readNumberingInput(ctx, p); err != nil {
		return nil, err
	}
	b, err := e.newBuilder(ctx, p)
	if err != nil {
		return nil, err
	}
	if err := b.buildIndexes(ctx, func() error { return nil }); err != nil {
		return nil, err
	}
	return b.listCounters, e.validateSelfReferences(ctx, p)
}

func (e *execution) newBuilder(ctx context.Context, p plan) (*builder, error) {
	size, err := e.estimateSize(newScanSpan(getIndexSpan(p.Work.Old.Primary)))
	if err != nil {
		return nil, err
	}
	b := &builder{execution: e, plan: p, keepsKeyOrder: keepsKeyOrder(p.Work, &e.Session)}
	b.isSingleRound = isSequential(p.Work) || e.isOffline && e.job.ScannedRows == 0 && size < uint64(e.MemoryBudget)
	needsOldKeys := !b.keepsKeyOrder || len(p.Work.ForeignKeys) > 0 || len(b.listUniqueSpans()) > 0
	if needsOldKeys && !b.isSingleRound && !p.Work.KeepsPrimaryKeys {
		b.keyMap = &catalog.Index{ID: e.job.KeyMapID}
	}
	b.transformer, err = b.newEntryTransformer(ctx)
	return b, err
}

func (b *builder) newEntryTransformer(ctx context.Context) (*transformer, error) {
	t, err := b.newTransformer(ctx, b.plan)
	if t.keyMap = b.keyMap; err == nil {
		t.references, err = b.plan.listReferences()
	}
	return t, err
}

// buildIndexes runs the remaining steps of the job, and calls afterStep between them.
func (b *builder) buildIndexes(ctx context.Context, afterStep func() error) (err error) {
	for err == nil && len(b.job.ScanSpans)+len(b.job.UniqueSpans) > 0 {
		if len(b.job.ScanSpans) > 0 {
			err = b.runRound(ctx)
		} else {
			err = b.checkUniqueSpan(ctx)
		}
		if err == nil && len(b.job.ScanSpans)+len(b.job.UniqueSpans) > 0 {
			err = afterStep()
		}
	}
	return err
}

// listCounters is a counterFunction.
func (b *builder) listCounters(table *catalog.Table) (counters []logentry.CounterAdvance, err error) {
	work := b.plan.Work
	if !table.HasRowID() || !work.RewritesRows() {
		return nil, nil
	}
	lastRowID := uint64(b.job.ScannedRows)
	if work.KeepsPrimaryKeys {
		lastRowID, err = b.epoch.Counter(work.Old.Primary.ID)
	}
	return []logentry.CounterAdvance{{ID: table.Primary.ID, Value: lastRowID}}, err
}

func (e *execution) writeFiles(ctx context.Context, write func(output storage.Writer) error) ([]logentry.FileReference, error) {
	if e.Base.Origin == logentry.OriginClient {
		return e.epoch.WriteClientFiles(ctx, write)
	}
	return e.epoch.WriteFiles(ctx, write)
}
