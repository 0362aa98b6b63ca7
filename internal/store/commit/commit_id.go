package commit

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/transload/transload/internal/store/logentry"
)

// maxFencedIDCount bounds the IDs that one epoch rejects.
const maxFencedIDCount = 1 << 18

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
	if _, isFenced := e.fencedIDs[id]; isFenced || e.term > id.Term {
		return fmt.Errorf("%w: commit ID %s is no longer valid in term %d", ErrNotCommitted, id, e.term)
	}
	e.hasReceipts.Store(true)
	if t.Receipt = (logentry.Receipt{Series: id.Series, Sequence: id.Sequence}); t.Origin == logentry.OriginClient {
		t.Receipt.Response = identified.Response
	}
	return nil
}

// getEntryFormatVersion covers receipts, because the node that assigns an ID may learn of an upgrade before the leader.
func (e *Epoch) getEntryFormatVersion() byte {
	version := e.pipeline.log.GetCommonFormatVersion()
	if e.hasReceipts.Load() {
		return max(version, byte(logentry.FeatureCommitIDs))
	}
	return version
}

// FenceCommitID returns nil once every transaction of id that will ever commit is applied here.
func (e *Epoch) FenceCommitID(ctx context.Context, id logentry.CommitID) error {
	if id.Term != e.term {
		return fmt.Errorf("fence commit ID %s: the leader's term is %d", id, e.term)
	}
	e.mutex.Lock()
	if len(e.fencedIDs) < maxFencedIDCount {
		e.fencedIDs[id] = struct{}{}
	}
	_, isFenced := e.fencedIDs[id]
	e.mutex.Unlock()
	if !isFenced {
		return fmt.Errorf("fence commit ID %s: this term has reached the limit of %d", id, maxFencedIDCount)
	}
	return e.Barrier(ctx)
}
