package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

// A follower answers two kinds of statement itself, and sends them to the leader without waiting for a response: the UPDATE of a row
// that the transaction has read FOR UPDATE, and the end of a transaction that has only read. See journal/predicted-statements.md.
//
// Invariant: no transaction commits after a wrong prediction. The leader executes each predicted statement before the next request,
// and closes the link if the outcome differs.

// predictionPause is how long a connection predicts nothing after its link has closed, so that a retry gets the statement's true error.
const predictionPause = time.Minute

var errWrongPrediction = errors.New("the outcome of a statement differs from its follower's prediction")

// predictionCounters count the predictions of this node's connections, and the wrong ones that it has found as the leader.
type predictionCounters struct{ count, wrongCount atomic.Uint64 }

// predictionBasis is the body of messagePredictionBasis.
type predictionBasis struct {
	hasOnlyRead    bool
	catalogVersion uint64
	rowUpdates     []txn.LockedRow
}

func (b *predictionBasis) append(buffer []byte) []byte {
	buffer = wire.AppendLength(appendFlags(buffer, b.hasOnlyRead), b.catalogVersion)
	buffer = wire.AppendLength(buffer, uint64(len(b.rowUpdates)))
	for _, update := range b.rowUpdates {
		buffer = wire.AppendString(wire.AppendString(buffer, update.Key), update.Row)
	}
	return buffer
}

func decodePredictionBasis(body []byte) (b predictionBasis, err error) {
	decoder := wire.NewDecoder(body)
	readFlags(&decoder, &b.hasOnlyRead)
	b.catalogVersion = decoder.ReadLength()
	for count := decoder.ReadLength(); count > 0 && decoder.Err() == nil; count-- {
		b.rowUpdates = append(b.rowUpdates, txn.LockedRow{Key: decoder.ReadString(), Row: decoder.ReadString()})
	}
	return b, decoder.Err()
}

// predictionState is what a follower knows of its open transaction on the leader.
type predictionState struct {
	hasOnlyRead    bool
	catalogVersion uint64
	lockedRows     map[string][]byte
	// isUnverified is true from a predicted UPDATE until the next response.
	isUnverified bool
}

// adoptResponse follows each response. A statement of another kind than a query or a write may have released locks.
func (p *predictionState) adoptResponse(kind effects.Kind, reply *response) {
	basis := &reply.basis
	p.hasOnlyRead, p.isUnverified = basis.hasOnlyRead, false
	if kind != effects.KindSelect && kind != effects.KindWrite || !reply.inTransaction || reply.hasEndedTransaction || reply.holdsLocks || reply.failure.Number != 0 {
		p.lockedRows = nil
		return
	}
	if len(basis.rowUpdates) > 0 && (p.lockedRows == nil || p.catalogVersion != basis.catalogVersion) {
		p.lockedRows, p.catalogVersion = map[string][]byte{}, basis.catalogVersion
	}
	for _, update := range basis.rowUpdates {
		if p.lockedRows[string(update.Key)] = update.Row; len(update.Row) == 0 {
			delete(p.lockedRows, string(update.Key))
		}
	}
}

// predictStatement reports false if the statement had no effect and must be forwarded. It requires a pinned remote session.
func (c *connection) predictStatement(ctx context.Context, parsed *statement) (result engine.Result, isPredicted bool) {
	remote, session, statementEffects := c.remote, c.session.engine, parsed.getEffects()
	endsTransaction := remote.prediction.hasOnlyRead && statementEffects.IsTransactionEnd() && !statementEffects.Chains &&
		c.session.reservedID.IsZero() && session.GetGTIDTracking() == engine.TrackNoGTIDs && session.WarningCount() == 0
	mayUpdate := len(remote.prediction.lockedRows) > 0 && statementEffects.Kind == effects.KindWrite &&
		!c.server.lacksAnnouncedAccountChange() && time.Since(c.wrongPredictionTime) > predictionPause
	if !endsTransaction && !mayUpdate || c.proxied != nil || parsed.describedFields != nil {
		return result, false
	}
	remote.requestMutex.Lock()
	defer remote.requestMutex.Unlock()
	sent, err := c.buildRequest(parsed)
	if err != nil || remote.link.ctx.Err() != nil {
		return result, false
	}
	if endsTransaction {
		isPredicted = c.predictTransactionEnd(ctx, parsed)
	} else {
		result, isPredicted = c.predictUpdate(ctx, parsed)
	}
	if isPredicted {
		message := wire.AppendString(wire.AppendLength(remote.link.beginMessage(messagePredictedRequest), result.AffectedRows), result.Info)
		_ = remote.link.sendMessage(sent.append(message)) // The next statement finds the link closed.
		remote.stateVersion, remote.hasState = session.StateVersion(), true
	}
	return result, isPredicted
}

func (c *connection) predictTransactionEnd(ctx context.Context, parsed *statement) bool {
	if _, err := c.session.engine.Execute(ctx, parsed.engine, nil, nil); err != nil {
		return false
	}
	c.setSharedSnapshot(nil)
	c.releaseSharedReadLocks()
	c.remote.remoteState, c.remote.prediction, c.session.hasEndedTransaction = remoteState{}, predictionState{}, true
	return true
}

func (c *connection) predictUpdate(ctx context.Context, parsed *statement) (engine.Result, bool) {
	known := &c.remote.prediction
	prediction := txn.Prediction{CatalogVersion: known.catalogVersion, Rows: known.lockedRows}
	result, isPredicted := c.session.engine.PredictUpdate(ctx, parsed.engine, parsed.parameters, &prediction)
	if !isPredicted {
		return engine.Result{}, false
	}
	delete(known.lockedRows, string(prediction.Key))
	if shared := c.remote.snapshot; shared != nil && !slices.Contains(shared.ChangedTableIDs, prediction.TableID) {
		shared.ChangedTableIDs = append(shared.ChangedTableIDs, prediction.TableID)
	}
	known.isUnverified = true
	return result, true
}

// splitPrediction returns the result that the client of a predicted request has, and the rest of its body.
func splitPrediction(body []byte) (predicted *engine.Result, remainder []byte) {
	decoder := wire.NewDecoder(body)
	predicted = &engine.Result{AffectedRows: decoder.ReadLength(), Info: string(decoder.ReadString())}
	return predicted, decoder.ReadRemaining()
}

// verifyPrediction returns an error if the link must close.
func (f *forwardedSession) verifyPrediction(predicted, actual engine.Result, err error) error {
	if err == nil && actual == predicted && f.session.engine.WarningCount() == 0 {
		return nil
	}
	if f.link.ctx.Err() == nil && !engine.PromisesRollback(err) {
		f.session.server.predictions.wrongCount.Add(1)
	}
	return errWrongPrediction
}

// describeForwardedStatement precedes the execution of parsed.
func (f *forwardedSession) describeForwardedStatement(parsed *statement, isPredicted bool) {
	sharesRows := parsed.getEffects().Kind == effects.KindSelect && f.supportsPredictions()
	f.session.engine.GetLockSession().SetForwardedStatement(txn.ForwardedStatement{SharesLockedRows: sharesRows, IsPredicted: isPredicted})
}

func (f *forwardedSession) supportsPredictions() bool {
	return f.session.server.config.Pipeline.SupportsFeature(logentry.FeaturePredictedStatements)
}

// queuePredictionBasis precedes a response.
func (f *forwardedSession) queuePredictionBasis() error {
	session := f.session.engine
	basis := predictionBasis{hasOnlyRead: session.HasOnlyRead() && f.supportsPredictions(), rowUpdates: session.TakeLockedRows()}
	if !basis.hasOnlyRead && len(basis.rowUpdates) == 0 {
		return nil
	}
	basis.catalogVersion = f.session.server.config.Pipeline.Machine().State().Catalog.Version
	return f.link.queueMessage(basis.append(f.link.beginMessage(messagePredictionBasis)))
}
