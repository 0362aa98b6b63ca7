package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/store/logentry"
)

const backpressurePollInterval = 20 * time.Millisecond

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
