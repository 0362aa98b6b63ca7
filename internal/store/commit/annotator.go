package commit

import (
	"slices"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Annotator returns further records for t, which has its commit time and leads from before to after.
// It may also remove some by replacing t.Records.
// It gets only transactions that change records, the catalog or the access policy. It runs in commit order, and must not block.
type Annotator func(t *logentry.Transaction, before, after *statemachine.State) []logentry.RecordWrite

// SetAnnotators applies annotators to all later transactions. None sees the records of another one.
func (p *Pipeline) SetAnnotators(annotators ...Annotator) { p.annotators.Store(&annotators) }

// annotateTransaction adds the records of each Annotator to t, and returns the state after t.
func (p *Pipeline) annotateTransaction(t *logentry.Transaction, before, after *statemachine.State) (*statemachine.State, error) {
	annotators := p.annotators.Load()
	if annotators == nil || len(t.Records) == 0 && t.Catalog == nil && t.AccessPolicy == nil {
		return after, nil
	}
	annotated := *t // A pointer to the caller's transaction would move each one to the heap.
	var records []logentry.RecordWrite
	for _, annotate := range *annotators {
		records = append(records, annotate(&annotated, before, after)...)
	}
	if len(records) == 0 {
		return after, nil
	}
	t.Records = slices.Concat(annotated.Records, records)
	return before.Advance(t)
}
