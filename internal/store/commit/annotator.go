package commit

import (
	"slices"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Annotator returns further records for t, which has its commit time and leads from before to after.
// It gets only transactions that change records or the access policy. It runs in commit order, and must not block.
type Annotator func(t *logentry.Transaction, before, after *statemachine.State) []logentry.RecordWrite

// SetAnnotator applies annotator to all later transactions.
func (p *Pipeline) SetAnnotator(annotator Annotator) { p.annotator.Store(&annotator) }

// annotateTransaction adds the records of the Annotator to t, and returns the state after t.
func (p *Pipeline) annotateTransaction(t *logentry.Transaction, before, after *statemachine.State) (*statemachine.State, error) {
	annotator := p.annotator.Load()
	if annotator == nil || len(t.Records) == 0 && t.AccessPolicy == nil {
		return after, nil
	}
	annotated := *t // A pointer to the caller's transaction would move each one to the heap.
	records := (*annotator)(&annotated, before, after)
	if len(records) == 0 {
		return after, nil
	}
	t.Records = slices.Concat(t.Records, records)
	return before.Advance(t)
}
