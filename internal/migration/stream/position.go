package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// divergenceTimeout allows for transactions that the source has streamed but not yet added to gtid_executed.
const divergenceTimeout = 3 * time.Second

// ErrPurged means that the source no longer has transactions that the cluster needs.
var ErrPurged = errors.New("the source has purged transactions that the cluster has not applied")

// ErrDiverged means that the cluster's data or history is not a past state of the source.
var ErrDiverged = errors.New("the cluster has diverged from the source")

// CheckGTIDSet returns an error unless the source has executed all of position and can send the rest.
// The source itself checks only the GTIDs of its own UUID.
func CheckGTIDSet(ctx context.Context, config source.Config, gtidSet gtid.Set) error {
	return serverProcess{}.checkGTIDSet(ctx, config, gtidSet)
}

// checkGTIDSet is CheckGTIDSet, but leaves a cluster's own GTIDs to its answer to the request for the binlog. A node reports
// them as purged while it fetches its binlog from its peers, and makes that request wait.
func (s serverProcess) checkGTIDSet(ctx context.Context, config source.Config, gtidSet gtid.Set) error {
	_, purged, err := readGTIDSetsAfter(ctx, config, gtidSet)
	if own, parseError := gtid.Parse(fmt.Sprintf("%s:1-%d", s.uuid, math.MaxInt64-1)); s.isCluster && parseError == nil {
		purged = purged.Subtract(own)
	}
	if err != nil || gtidSet.ContainsSet(purged) {
		return err
	}
	return fmt.Errorf("%w (error %d): missing %s. If a replica still has them, run `transload migrate resume --source URL` with its address; "+
		"otherwise raise the source's binlog retention, %s", ErrPurged, sqlerror.BinlogReadFailed, purged.Subtract(gtidSet), statement.RestartHint)
}

// readGTIDSetsAfter returns the source's sets once it has executed applied.
func readGTIDSetsAfter(ctx context.Context, config source.Config, applied gtid.Set) (executed, purged gtid.Set, err error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return executed, purged, err
	}
	defer conn.Close()
	for deadline := time.Now().Add(divergenceTimeout); ; {
		if executed, err = conn.ReadExecutedGTIDSet(ctx); err != nil {
			return executed, purged, err
		}
		if executed.ContainsSet(applied) {
			purged, err = conn.ReadPurgedGTIDSet(ctx)
			return executed, purged, err
		}
		if time.Now().After(deadline) {
			return executed, purged, fmt.Errorf("%w: %s lacks the applied transactions %s. If it is a replica, let it catch up and run "+
				"`transload migrate resume`; otherwise %s", ErrDiverged, config, applied.Subtract(executed), statement.RestartHint)
		}
		if err := poll.Sleep(ctx, divergenceTimeout/100); err != nil {
			return executed, purged, err
		}
	}
}

const gapCheckInterval = 2 * time.Second

// checkForGap finds GTIDs that were added to gtid_purged after the stream connected, which it would await forever.
// A reset of the binlog can also leave the connection silent, and so can the cause of source.ErrWithheld.
// It asks the source only once that has sent later transactions, or has nothing more to send.
func (r *resolver) checkForGap(ctx context.Context, reader *groupReader) error {
	resolved, awaited := r.submitted.Union(r.pending.open.gtids), r.awaited
	isIdle := reader.heartbeatCount.Load() > r.heartbeatCount+1 && len(reader.groups) == 0
	if executed := cmp.Or(r.options.Until, r.options.Progress.sourceGTIDSet.Load()); executed != nil {
		r.awaited, r.heartbeatCount = *executed, reader.heartbeatCount.Load()
	}
	if !r.awaited.ContainsSet(awaited) {
		return fmt.Errorf("the source has lost the transactions %s: %w", awaited.Subtract(r.awaited), source.ErrRetry)
	}
	if r.options.Files != nil || resolved.ContainsSet(awaited) || (awaited.ContainsSet(resolved) && !isIdle) {
		return nil
	}
	if _, err := r.inspectServer(ctx, resolved); err != nil {
		return err
	}
	if err := r.server.checkGTIDSet(ctx, r.options.Source, resolved); err != nil || !isIdle || !r.server.isMySQL {
		return err
	}
	return fmt.Errorf("transactions %s: %w", awaited.Subtract(resolved), source.ErrWithheld)
}

// checkServerChange ends the connection if a later one has reached another server.
func (r *resolver) checkServerChange() error {
	if latest := r.options.Progress.sourceUUID.Load(); latest != r.monitoredUUID && *latest != r.server.uuid {
		return fmt.Errorf("the source's address now leads to server %s: %w", *latest, source.ErrRetry)
	}
	return nil
}

func isRejection(err error) bool { return source.GetErrorNumber(err) == sqlerror.BinlogReadFailed }
