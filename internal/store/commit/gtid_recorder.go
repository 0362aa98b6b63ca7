package commit

import (
	"context"
	"sync"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// GTIDRecorder collects the GTIDs of the transactions that are submitted under its context. It is safe for concurrent use.
type GTIDRecorder struct {
	mutex sync.Mutex
	// own and executed are the results of ListCommitted without pending.
	own, executed gtid.Set
	pending       []recordedSubmission
}

type recordedSubmission struct {
	future *Future
	// state directly follows the transaction. A Future does not keep it, because locks remember futures indefinitely.
	state     *statemachine.State
	gtidCount uint64
}

type gtidRecorderKey struct{}

// WithGTIDRecorder returns a context whose submissions the returned recorder collects.
func WithGTIDRecorder(ctx context.Context) (context.Context, *GTIDRecorder) {
	recorder := &GTIDRecorder{}
	return context.WithValue(ctx, gtidRecorderKey{}, recorder), recorder
}

func recordSubmission(ctx context.Context, future *Future, state *statemachine.State, gtidCount uint64) {
	if r, isSet := ctx.Value(gtidRecorderKey{}).(*GTIDRecorder); isSet && gtidCount > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.collectCommitted()
		r.pending = append(r.pending, recordedSubmission{future, state, gtidCount})
	}
}

// collectCommitted requires r.mutex. It keeps a procedure with many commits from retaining their states.
func (r *GTIDRecorder) collectCommitted() {
	for ; len(r.pending) > 0 && r.pending[0].future.IsCommitted(); r.pending = r.pending[1:] {
		state := r.pending[0].state
		last := state.LastClientGTID()
		r.own.AddInterval(last.Source, gtid.Interval{First: last.Number - r.pending[0].gtidCount + 1, Last: last.Number})
		r.executed = state.ExecutedGTIDSet()
	}
}

// ListCommitted returns the GTIDs of the committed transactions, and gtid_executed after the last of them. Without one, both are empty.
func (r *GTIDRecorder) ListCommitted() (own, executed gtid.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.collectCommitted()
	return r.own, r.executed
}
