package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	backpressurePollInterval = 20 * time.Millisecond
	// measurementDelay is the time after an apply within which the members report its effect on their disks.
	measurementDelay = time.Second
)

// ErrDiskFull refuses a client's transaction for which the cluster lacks disk space.
var ErrDiskFull = errors.New("the disk is nearly full")

// SpaceChecker decides whether the cluster has disk space for a change. Its errors wrap ErrDiskFull.
type SpaceChecker interface {
	// CheckGrowth is for a change that adds or replaces data. byteCount is the size of its uncompressed rows, which
	// every node writes to its binlog at the apply, or zero.
	CheckGrowth(byteCount int64) error
	// CheckDeletion is for a change that only deletes rows of byteCount bytes.
	CheckDeletion(byteCount int64) error
}

// SetSpaceChecker makes later submissions depend on checker.
func (p *Pipeline) SetSpaceChecker(checker SpaceChecker) { p.spaceChecker.Store(&checker) }

// CheckSpace returns an error that wraps ErrDiskFull unless a change of byteCount bytes fits.
func (e *Epoch) CheckSpace(isGrowth bool, byteCount int64) error {
	switch checker := e.pipeline.spaceChecker.Load(); {
	case checker == nil:
		return nil
	case isGrowth:
		return (*checker).CheckGrowth(byteCount)
	default:
		return (*checker).CheckDeletion(byteCount)
	}
}

// reserveSpace adds byteCount to Pipeline.reservedBytes, or returns the error of CheckSpace. It waits while the change
// fits only without the other reservations.
func (e *Epoch) reserveSpace(ctx context.Context, isGrowth bool, byteCount int64) error {
	var rejection error
	err := e.waitUntil(ctx, func() bool {
		reservedBytes := e.pipeline.reservedBytes.Load()
		if rejection = e.CheckSpace(isGrowth, reservedBytes+byteCount); rejection != nil {
			return reservedBytes == 0
		}
		return e.pipeline.reservedBytes.CompareAndSwap(reservedBytes, reservedBytes+byteCount)
	})
	return cmp.Or(err, rejection)
}

// releaseSpaceAfter ends a reservation once its transaction is applied and measured. future is nil if it was not submitted.
func (e *Epoch) releaseSpaceAfter(future *Future, byteCount int64) {
	if future != nil {
		<-future.done
		_ = poll.Sleep(e.ctx, measurementDelay) // The next epoch begins after the apply.
	}
	e.pipeline.reservedBytes.Add(-byteCount)
}

// admitTransaction refuses a client's rows, and delays the migration's, while disk space is low. Files were admitted when they
// were replicated. Changes of metadata always pass, since DROP and TRUNCATE are among them.
func (e *Epoch) admitTransaction(ctx context.Context, t *logentry.Transaction) error {
	isGrowth := slices.ContainsFunc(t.Rows, hasAfterImage) || slices.ContainsFunc(t.Writes, func(write logentry.Write) bool { return !write.Delete })
	switch {
	case t.Origin == logentry.OriginClient && len(t.Rows) > 0:
		return e.CheckSpace(isGrowth, int64(logentry.EstimateBodySize(t.Rows, nil)))
	case isGrowth:
		return e.waitForSpace(ctx)
	}
	return nil
}

func hasAfterImage(row logentry.RowChange) bool { return row.After != nil }

func (e *Epoch) waitForSpace(ctx context.Context) error {
	return e.waitUntil(ctx, func() bool { return e.CheckSpace(true, 0) == nil })
}

func (e *Epoch) waitUntil(ctx context.Context, isReady func() bool) error {
	for !isReady() {
		select {
		case <-time.After(backpressurePollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-e.ctx.Done():
			return errEpochEnded
		}
	}
	return nil
}
