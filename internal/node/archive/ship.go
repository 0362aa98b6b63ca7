package archive

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/statemachine"
)

var errUnloggedChange = errors.New("a migration changed rows outside the binlog")

func (w *writer) shipContinuously(ctx context.Context) {
	for ctx.Err() == nil {
		nextTime := time.Now().Add(w.setting.ShipInterval)
		hasBacklog, err := w.shipChanges(ctx)
		if !w.recordResult(ctx, "ship the binlog", err) || !hasBacklog {
			_ = poll.Sleep(ctx, time.Until(nextTime)) // The loop checks ctx.
		}
	}
}

// shipChanges writes the next changes and segments, and then the head, or else starts a new timeline.
func (w *writer) shipChanges(ctx context.Context) (hasBacklog bool, err error) {
	if err := checkOwner(ctx, w.store, w.setting.owner); err != nil {
		return false, err
	}
	startTime := time.Now().UTC()
	state, progress, err := w.readCommittedState(ctx)
	if err == nil {
		err = w.auditLastBackup(ctx, progress)
	}
	if err != nil {
		return false, err
	}
	end := head{LastNumber: state.ClientTransactionCount, Time: startTime, LastBackup: progress.LastBackup, ChangeCount: getChangeCount(state)}
	changes, err := progress.listUnshippedChanges(state)
	if err == nil && progress.isFollowing() {
		return false, nil
	}
	if err == nil && (len(changes) > 0 || end.LastNumber > progress.ShippedNumber) {
		if err := w.updateProgress(ctx, func(*progressRecord) {}); err != nil { // It advances UpdateIndex beyond them.
			return false, err
		}
		if err := w.announceUpload(ctx); err != nil {
			return false, err
		}
	}
	end.UpdateIndex = w.getHeadIndex()
	// The changes are first, because a restore also replays the segments beyond the head.
	for index, change := range changes {
		if err := putDocument(ctx, w.store, changeID{progress.Timeline, progress.ShippedChangeCount + 1 + uint64(index)}.formatName(), change); err != nil {
			return false, err
		}
	}
	if err == nil && end.LastNumber > progress.ShippedNumber {
		end, err = w.shipSegments(ctx, state, progress, end)
	}
	if cause := describeGap(err); cause != "" {
		if progress.LastBackup != nil {
			w.Logger.Warn("the archive has a gap, which ends with the next backup", "cause", err)
		}
		return true, w.updateProgress(ctx, func(progress *progressRecord) { progress.startTimeline(state, cause) })
	} else if err != nil {
		return false, err
	}
	failpoint.Trigger("archive-segments-saved")
	if err := putDocument(ctx, w.store, headID{progress.Timeline, w.epoch.Term()}.formatName(), end); err != nil {
		return false, err
	}
	failpoint.Trigger("archive-head-saved")
	return end.LastNumber < state.ClientTransactionCount,
		w.updateProgress(ctx, func(progress *progressRecord) {
			progress.ShippedNumber, progress.ShippedTime, progress.SettingsDigest = end.LastNumber, end.Time, computeSettingsDigest(state)
			progress.ShippedChangeCount = end.ChangeCount
		})
}

// describeGap returns "" unless err means that the binlog cannot continue the timeline.
func describeGap(err error) string {
	if errors.Is(err, errUnloggedChange) {
		return errUnloggedChange.Error()
	} else if errors.Is(err, errDroppedChange) {
		return errDroppedChange.Error()
	}
	if rejection, isRejection := sqlerror.As(err); isRejection && rejection.Number == sqlerror.BinlogReadFailed {
		return "the binlog lost transactions before they were shipped, as it does above --binlog-max-size"
	}
	return ""
}

// shipSegments follows the node's own binlog as a replica does, which restores and repairs its files. It returns target or an earlier head.
func (w *writer) shipSegments(ctx context.Context, state *statemachine.State, progress progressRecord, target head) (head, error) {
	var unshipped gtid.Set
	unshipped.AddInterval(state.LastClientGTID().Source, gtid.Interval{First: progress.ShippedNumber + 1, Last: gtid.MaxNumber})
	request := binlog.DumpRequest{GTIDSet: new(state.ExecutedGTIDSet().Subtract(unshipped)), Position: uint64(len(binlog.FileMagic)), IsNonBlocking: true}
	segments, err := newSegmentWriter(ctx, w.store, w.SpillDirectory, segmentID{progress.Timeline, progress.ShippedNumber + 1, progress.ShippedNumber}, target)
	if err != nil {
		return target, err
	}
	return segments.finishUploads(w.Binlog.Dump(ctx, request.AppendCommand(nil), segments))
}
