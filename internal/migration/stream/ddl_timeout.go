package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	// maxBuildLag is the lag beyond which the stream no longer waits for a build, unless half of the retention is less.
	maxBuildLag = 6 * time.Hour
	// A build during a backlog gets maxGuaranteedBuildDuration, or an eighth of the retention if that is less.
	maxGuaranteedBuildDuration = 10 * time.Second
	buildCheckInterval         = 500 * time.Millisecond
)

var errBuildTimeout = sqlerror.NewUnsupported("DDL whose rows take so long that the source could purge the stream's binlog")

// runBuild calls build, which commits the DDL of transaction and reads a whole table for it. It returns errBuildTimeout, and has changed
// nothing, if the stream cannot wait any longer. The timeout counts from the commit on the source, so a new leader does not extend it.
func (r *resolver) runBuild(ctx context.Context, transaction *binlog.Transaction, build func(context.Context) error) error {
	buildContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		r.waitForLagLimit(buildContext, transaction.CommitTime, maxGuaranteedBuildDuration)
		cancel(errBuildTimeout)
	}()
	if err := build(buildContext); err == nil || !errors.Is(context.Cause(buildContext), errBuildTimeout) {
		return err
	}
	if err := r.epoch.Barrier(ctx); err != nil {
		return err
	}
	if r.epoch.State().SourceGTIDSet().Contains(transaction.GTID) {
		return fmt.Errorf("DDL committed during its timeout: %w", source.ErrRetry)
	}
	return errBuildTimeout
}

// waitForLagLimit returns when ctx has ended, or the stream can no longer wait at the transaction of CommitTime.
// It waits while the source does not answer.
func (f *Follower) waitForLagLimit(ctx context.Context, commitTime time.Time, guaranteedDuration time.Duration) {
	for startTime := time.Now(); poll.Sleep(ctx, buildCheckInterval) == nil; {
		if f.waitForBuildTimeout(ctx, commitTime, startTime, guaranteedDuration) == nil {
			return
		}
	}
}

func (f *Follower) waitForBuildTimeout(ctx context.Context, commitTime, startTime time.Time, guaranteedDuration time.Duration) error {
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	for {
		retention, err := conn.ReadRetention(ctx)
		if err != nil {
			return err
		}
		retention = cmp.Or(retention, 2*maxBuildLag)
		lagLimit := min(retention/2, maxBuildLag)
		isLagging, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT UNIX_TIMESTAMP(NOW(3)) * 1000 > %d", commitTime.Add(lagLimit).UnixMilli()), 1)
		if err != nil {
			return err
		}
		if duration := time.Since(startTime); duration > lagLimit || (isLagging[0] == "1" && duration > min(retention/8, guaranteedDuration)) {
			return nil
		}
		if err := poll.Sleep(ctx, buildCheckInterval); err != nil {
			return err
		}
	}
}
