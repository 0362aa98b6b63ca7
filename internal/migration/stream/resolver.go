package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// resolver is the sequential stage of one connection.
type resolver struct {
	*Follower
	// serverVersion is that of the server that logged the current transaction, which may have been upgraded since.
	serverVersion   int
	prefetchVersion prefetchVersion
	// submitted is the upstream set once every batch in flight is applied.
	submitted gtid.Set
	inFlight  []*batch
	// fullBatchCount is the number of batches that have reached their size since the pipeline was last empty.
	fullBatchCount int
	pending        *pendingRows
	rows           *rowResolver
	counterMarker  counterMarker
	// large is not nil between the parts of a transaction.
	large    *largeTransaction
	prepared preparedTransactions
	// remainingCount is the number of transactions of Options.Until that are not resolved yet.
	remainingCount uint64
	viewRequest    *viewRequest
	// hasStatementWrite and statementRecords are the results of skipStatementWrites for the parts of the current transaction.
	hasStatementWrite bool
	statementRecords  []logentry.RecordWrite
	// earlyWrite is the last statement for which isEarlyWrite was true.
	earlyWrite *binlog.Statement
	// programs caches readPrograms until the next DDL.
	programs programTexts
	// conn is nil until connectToSource.
	conn *source.Conn
	// connectionContext ends with the connection. lookahead is nil until a build needs it.
	connectionContext context.Context
	lookahead         *ddlLookahead
	backlog           ddlBacklog
	// These are the state of completeBinlogStart.
	initialGTIDSet        gtid.Set
	isBinlogStartComplete bool
	// server is that of this connection, and monitoredUUID is Progress.sourceUUID before it was opened.
	server        serverProcess
	monitoredUUID *string
	readsRelayLog bool
	// awaited is what the source had executed at the previous call of checkForGap, and heartbeatCount is the reader's then.
	awaited        gtid.Set
	heartbeatCount uint64
}

// connectToSource returns a connection that lasts as long as r.
func (r *resolver) connectToSource(ctx context.Context) (_ *source.Conn, err error) {
	if r.conn == nil {
		r.conn, err = source.Connect(ctx, r.options.Source)
	}
	return r.conn, err
}

func newResolver(follower *Follower, gtidSet gtid.Set) *resolver {
	r := &resolver{Follower: follower, initialGTIDSet: gtidSet, submitted: gtidSet, prepared: loadPreparedTransactions(follower.epoch.Machine().State())}
	r.prefetchVersion.generation.Store(newKnownRows(make([]atomic.Uint64, follower.options.getDigestCount())))
	r.prefetchVersion.pendingIndex = newPendingIndex(follower.options.getTargetBatchSize())
	r.rows = newRowResolver(follower.options)
	if until := follower.options.Until; until != nil {
		r.remainingCount = until.Subtract(gtidSet).Count()
	}
	return r
}

func (r *resolver) run(ctx context.Context, reader *groupReader) error {
	r.rows.ctx = ctx
	r.startGeneration(1)
	checkState := r.checkUnloggedState
	if r.readsRelayLog {
		checkState = r.checkStateAfterStatement // It waits for a promotion.
	}
	err := checkState(ctx, gtid.GTID{})
	if err == nil {
		err = r.resolveGroups(ctx, reader)
	}
	r.discardLargeTransaction()
	r.rows.view.Close()
	r.cancelViewRequest()
	if r.conn != nil {
		r.conn.Close()
	}
	// The transactions before a failure are committed, so the position is exactly at its cause.
	if drainError := r.drain(ctx); drainError != nil {
		err = drainError
	}
	// After a failed batch, its successors must not be submitted during the next connection.
	for _, abandoned := range r.inFlight {
		<-abandoned.done
	}
	return err
}

func (r *resolver) hasReachedUntil() bool { return r.options.Until != nil && r.remainingCount == 0 }

func (r *resolver) resolveGroups(ctx context.Context, reader *groupReader) error {
	gapTicks := time.Tick(gapCheckInterval)
	for !r.hasReachedUntil() {
		// A batch grows while the previous one replicates, so its size adapts to the load.
		if len(r.inFlight) == 0 && len(reader.groups) == 0 {
			r.fullBatchCount = 0
			if err := r.submitOpenBatch(ctx); err != nil {
				return err
			}
		}
		var oldestDone <-chan struct{}
		if len(r.inFlight) > 0 {
			oldestDone = r.inFlight[0].done
		}
		var viewRequests <-chan *viewRequest
		if r.large == nil && r.viewRequest == nil {
			viewRequests = r.viewRequests
		}
		var invalidationRequests <-chan invalidationRequest
		if r.large == nil {
			invalidationRequests = r.invalidationRequests
		}
		var err error
		select {
		case next, isOpen := <-reader.groups:
			if !isOpen {
				return reader.err
			}
			err = r.resolveGroup(ctx, reader, next)
			reader.release(next, r.rows.unloggedSize)
		case <-gapTicks:
			r.expireUnlockedWrites(ctx)
			err = cmp.Or(r.checkServerChange(), r.completeBinlogStart(ctx), r.checkForGap(ctx, reader))
		case <-oldestDone:
			err = r.retireOldestBatch()
		case request := <-viewRequests:
			err = r.startViewRequest(ctx, request)
		case request := <-invalidationRequests:
			err = r.serveInvalidationRequest(ctx, request)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *resolver) resolveGroup(ctx context.Context, reader *groupReader, resolved *group) error {
	<-resolved.decoded
	r.refreshView()
	r.pending.evictThrough(resolved.appliedSequence)
	r.rows.unloggedSize = 0
	for index := range resolved.transactions {
		transaction := &resolved.transactions[index]
		if resolved.generation != r.prefetchVersion.generation.Load() {
			r.decodeAgain(transaction)
		}
		if err := r.resolveTransaction(ctx, transaction); err != nil {
			return fmt.Errorf("transaction %s: %w", transaction.GTID, err)
		}
		if transaction.HasMore {
			continue
		}
		if failpoint.Enabled {
			r.triggerFailpoint(ctx, reader, transaction.GTID)
		}
		if transaction.Statement != nil {
			if err := r.checkStateAfterStatement(ctx, transaction.GTID); err != nil {
				return err
			}
		}
		if err := r.finishTransaction(ctx, transaction.Transaction); err != nil || r.hasReachedUntil() {
			return err
		}
	}
	return nil
}

// checkUnloggedState asks the source for what the binlog omits. It runs at the start of a connection, with a zero id,
// and after each DDL statement. A connection can end between the statement's commit and this call, so each check here must
// depend only on the committed state and the source, and not on the statement.
func (r *resolver) checkUnloggedState(ctx context.Context, id gtid.GTID) error {
	if err := r.recordKeyCheckPrograms(ctx, id == gtid.GTID{}); err != nil {
		return err
	}
	if err := r.invalidateUndroppedIndexes(ctx, id == gtid.GTID{}); err != nil {
		return err
	}
	return r.invalidateSubstitutedParents(ctx, id)
}

func (r *resolver) checkStateAfterStatement(ctx context.Context, id gtid.GTID) error {
	for {
		hasSkippedChecks := r.options.Progress.skipsSourceChecks()
		cause := r.checkUnloggedState(ctx, id)
		if !source.IsTransient(cause) {
			return cause
		}
		if err := r.waitForSourceOrPromotion(ctx, cause, hasSkippedChecks); err != nil {
			return err
		}
	}
}

// decodeAgain replaces what a decoder produced from an outdated catalog or view.
func (r *resolver) decodeAgain(transaction *decodedTransaction) {
	decoded := []decodedTransaction{{Transaction: transaction.Transaction}}
	decodeTransactions(decoded, &r.options, r.rows.catalog)
	*transaction = decoded[0]
}

func (r *resolver) finishTransaction(ctx context.Context, transaction *binlog.Transaction) (err error) {
	isViewDue := false
	for id := range transaction.ScanGTIDs {
		if r.options.Until != nil && r.options.Until.Contains(id) {
			r.remainingCount--
		}
		isViewDue = r.viewRequest != nil && r.viewRequest.advance(id)
	}
	switch {
	case isViewDue:
		return r.serveViewRequest(ctx)
	case len(r.pending.batches) > maxRetainedBatchCount:
		return r.resetPending(ctx)
	case r.pending.open.size >= scale.Divide(r.getBatchSize()) || r.pending.open.transactionCount >= maxBatchTransactionCount || r.rows.unconfirmed.IsFull():
		r.fullBatchCount++
		return r.submitOpenBatch(ctx)
	default:
		return nil
	}
}

func (r *resolver) getBatchSize() int {
	if r.avoidsFiles.Load() {
		return min(r.options.getTargetBatchSize(), minFileBatchSize)
	}
	// Records stay in the log entry, which cannot hold maxBatchSize.
	if r.fullBatchCount < burstBatchCount || len(r.pending.open.records) > 0 {
		return min(r.options.getTargetBatchSize(), maxBurstBatchSize)
	}
	return r.options.getTargetBatchSize()
}

// resolveTransaction adds a transaction to the open batch or commits it, or else changes nothing but the validity of tables.
func (r *resolver) resolveTransaction(ctx context.Context, transaction *decodedTransaction) error {
	for original, previousCause := transaction.Transaction, ""; ; r.decodeAgain(transaction) {
		hasSkippedChecks := r.options.Progress.skipsSourceChecks()
		cause := r.dispatchTransaction(ctx, transaction)
		if cause == nil {
			return nil
		}
		if source.IsTransient(cause) && !original.IsContinuation {
			if err := r.waitForSourceOrPromotion(ctx, cause, hasSkippedChecks); err != nil {
				return err
			}
			transaction.Transaction = original
			continue
		}
		if cause.Error() == previousCause {
			return fmt.Errorf("%w; %s", cause, statement.RestartHint) // The table is not a migrated one.
		}
		previousCause = cause.Error()
		if err := r.handleInvalidation(ctx, transaction.GTID, cause); err != nil {
			return err
		}
		if transaction.Transaction = original; transaction.IsContinuation {
			// The earlier parts are gone, so the transaction is read again.
			return fmt.Errorf("%s: %w", cause.Error(), source.ErrRetry)
		}
	}
}

func (r *resolver) dispatchTransaction(ctx context.Context, transaction *decodedTransaction) error {
	r.serverVersion = cmp.Or(transaction.ServerVersion, r.serverVersion)
	r.rows.server, r.rows.commitTime = r.getProfile(), transaction.CommitTime
	if err := r.convertStatement(ctx, transaction); err != nil {
		return err
	}
	records, err := r.skipStatementWrites(ctx, transaction.Transaction)
	switch {
	case err != nil:
		return err
	case r.large != nil:
		return r.resolveLargePart(ctx, transaction, records)
	case r.submitted.Contains(transaction.GTID) || r.pending.open.gtids.Contains(transaction.GTID):
		return fmt.Errorf("%w: the source sent a transaction that is already applied", binlog.ErrCorrupt)
	case transaction.Statement != nil && len(transaction.RowsEvents) == 0:
		return r.resolveStatement(ctx, transaction.Transaction, transaction.classified)
	case transaction.HasMore:
		return r.resolveLargePart(ctx, transaction, records)
	case transaction.Kind == binlog.KindXAPrepare:
		return r.resolveXAPrepare(transaction.Transaction, transaction.RowsEvents)
	case transaction.Kind == binlog.KindXACommit || transaction.Kind == binlog.KindXARollback:
		return r.resolveXAEnd(ctx, transaction.Transaction)
	default:
		return r.resolveWholeTransaction(ctx, transaction, records)
	}
}

// resolveWholeTransaction resolves a transaction of one part, which can be repeated if the first attempt finds that it is too large.
func (r *resolver) resolveWholeTransaction(ctx context.Context, transaction *decodedTransaction, records []logentry.RecordWrite) error {
	if transaction.Statement == nil {
		if err := r.resolveIntoBatch(transaction, records); !errors.Is(err, errTransactionTooLarge) {
			return err
		}
	}
	return r.resolveLargePart(ctx, transaction, records)
}

func (r *resolver) resolveIntoBatch(transaction *decodedTransaction, records []logentry.RecordWrite) error {
	if transaction.err != nil {
		return transaction.err
	}
	if err := r.rows.beginTransaction(); err != nil {
		return err
	}
	r.pending.beginTransaction()
	if err := r.rows.resolveRows(transaction.rows); err != nil {
		r.pending.undoTransaction()
		return err
	}
	r.rows.spool.commitTransaction(transaction.GTID)
	r.rows.unconfirmed.CommitTransaction()
	r.pending.open.addTransaction(transaction.Transaction, append(records, r.rows.cascadeRecords...))
	return nil
}

// handleInvalidation returns cause unless it is an Invalidation, a stagedIndexError or a partialCopyError, which it carries out.
func (r *resolver) handleInvalidation(ctx context.Context, id gtid.GTID, cause error) error {
	r.discardLargeTransaction()
	if invalid, isInvalidation := errors.AsType[*statement.Invalidation](cause); isInvalidation {
		return r.commitInvalidation(ctx, id, *invalid)
	}
	if staged, isStaged := errors.AsType[*stagedIndexError](cause); isStaged {
		return r.mergeSearchedIndex(ctx, staged)
	}
	partial, isPartial := errors.AsType[*partialCopyError](cause)
	if !isPartial {
		return cause
	}
	if !r.isLoading(partial.table) {
		return r.commitInvalidation(ctx, id, *newReplayFailure(partial.table, errors.New("a change may cascade through a table that is being copied again")))
	}
	if err := r.drain(ctx); err != nil {
		return err
	}
	r.options.Logger.Info("copied rows invalidated", "table", partial.table.QualifiedName())
	if err := r.options.Filter.Invalidate(ctx, partial.table); err != nil {
		return err
	}
	return r.resetPending(ctx)
}

// isLoading reports whether Options.Filter has the progress of table, which no client can read then.
func (r *resolver) isLoading(table *catalog.Table) bool {
	return r.options.Filter != nil && (table.Recopy != nil || r.epoch.State().AccessPolicy.Mode == logentry.AccessLoading)
}

// resetPending commits everything that is resolved, and distrusts every row prefetched so far.
func (r *resolver) resetPending(ctx context.Context) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	r.startGeneration(r.pending.open.sequence)
	r.prefetchVersion.generation.Store(newKnownRows(r.prefetchVersion.generation.Load().digests))
	return nil
}

func (r *resolver) startGeneration(batchSequence uint64) {
	r.pending = newPendingRows(batchSequence, r.prefetchVersion.pendingIndex)
	r.refreshView()
	r.rows.startGeneration(r.pending)
}

func (r *resolver) refreshView() {
	if r.rows.view != nil {
		r.rows.view.Close()
	}
	r.rows.view = r.epoch.Machine().View()
}

// triggerFailpoint crashes with batches in flight, or else with id as the last committed transaction,
// after the reader has pulled everything that the source has.
func (r *resolver) triggerFailpoint(ctx context.Context, reader *groupReader, id gtid.GTID) {
	failpoint.Trigger("follow-resolved-" + id.String())
	name := "follow-committed-" + id.String()
	if !failpoint.IsArmed(name) || r.drain(ctx) != nil {
		return
	}
	heartbeatCount := reader.heartbeatCount.Load()
	_ = poll.WaitUntil(ctx, func() error {
		if reader.heartbeatCount.Load() == heartbeatCount {
			return errors.New("the source is still sending")
		}
		return nil
	})
	failpoint.Trigger(name)
}

// getProfile describes the server that logged the current transaction.
func (r *resolver) getProfile() *profile.Profile { return profile.ForBinlog(r.serverVersion) }
