package commit

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/transload/transload/internal/store/logentry"
)

// IdentifiedContext gives a receipt to each transaction that is submitted under it.
type IdentifiedContext struct {
	context.Context
	ID logentry.CommitID
	// Response becomes logentry.Receipt.Response of a client transaction.
	Response []byte
	hasEnded atomic.Bool
}

type identifiedContextKey struct{}

// Value implements context.Context.
func (c *IdentifiedContext) Value(key any) any {
	if key == (identifiedContextKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// EndStatement keeps background work of the statement from replacing the receipt of a later one.
func (c *IdentifiedContext) EndStatement() { c.hasEnded.Store(true) }

func getIdentifiedContext(ctx context.Context) *IdentifiedContext {
	identified, _ := ctx.Value(identifiedContextKey{}).(*IdentifiedContext)
	return identified
}

// addReceipt sets t.Receipt, or rejects t if its ID may have been reported as rolled back. identified may be nil.
// The caller holds e.mutex.
func (e *Epoch) addReceipt(t *logentry.Transaction, identified *IdentifiedContext) error {
	if identified == nil || t.Origin != logentry.OriginClient && identified.hasEnded.Load() {
		return nil
	}
	id := identified.ID
	if e.fences.hasID(id) || e.term > id.Term {
		return fmt.Errorf("%w: commit ID %s is no longer valid in term %d", ErrNotCommitted, id, e.term)
	}
	if t.Receipt = (logentry.Receipt{Series: id.Series, Sequence: id.Sequence}); t.Origin == logentry.OriginClient {
		t.Receipt.Response = identified.Response
	}
	return nil
}
