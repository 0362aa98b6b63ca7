package executor

import (
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/txn"
)

// prefetchSpans starts to read the first of spans if that is useful, and returns the number of spans until the next call.
func (s *scanRun) prefetchSpans(spans []keyrange.Span) int {
	const retryInterval = 2
	if len(spans) == 0 || !storage.IsPrefetchUseful() {
		return retryInterval
	}
	spans = spans[:min(len(spans), txn.PrefetchWindow)]
	for _, span := range spans {
		if s.isPrimaryKey(&span) {
			span.Upper = nil
		}
		s.state.Transaction.Prefetch(s.Source.Table, span.Lower, span.Upper)
	}
	return len(spans)
}

// isPrimaryKey reports whether span.Lower is the key of its only row.
func (s *scanRun) isPrimaryKey(span *keyrange.Span) bool {
	table := s.Source.Table
	return s.pass.Index == table.Primary && len(span.Values) == len(table.Primary.Parts) && !table.HasRowID()
}
