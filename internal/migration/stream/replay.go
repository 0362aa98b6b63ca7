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
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

var errStopTimeReached = errors.New("the next transaction is not before the stop time")

// ReplayResult describes the transactions that a replay applied.
type ReplayResult struct {
	GTIDs          gtid.Set
	LastCommitTime time.Time
}

// Replay applies to a restored backup the binlog of the cluster that it was taken from, which options.Source or options.Files has.
// backup is the state before epoch gave it a new identity. No client may use epoch, and after an error its state must be discarded.
//
// Unlike a migration, a replay has no later load or cutover that corrects it, so it skips nothing and tracks counters itself.
func Replay(ctx context.Context, epoch *commit.Epoch, backup *statemachine.State, options Options, target binlogfile.Target) (ReplayResult, error) {
	if backup.AccessPolicy.Mode.AcceptsSource() {
		return ReplayResult{}, errors.New("the backup was taken while the cluster followed a source, whose transactions are not in the cluster's binlog; " +
			"use a backup from after the cutover")
	}
	var until gtid.Set
	var err error
	switch stop := target.StopGTID; {
	case stop != nil && backup.ExecutedGTIDSet().Contains(*stop):
		err = fmt.Errorf("the backup already has transaction %s; use an earlier backup", stop)
	case options.Files != nil:
		until, err = planFileReplay(ctx, options.Files, backup, stop)
	default:
		until, err = planReplay(ctx, options.Source, backup, target)
	}
	if err != nil {
		return ReplayResult{}, err
	}
	gtidSet := backup.ExecutedGTIDSet()
	if err := epoch.Commit(ctx, &logentry.Transaction{ResetGTIDs: &gtidSet, AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}}); err != nil {
		return ReplayResult{}, err
	}
	options.Until, options.replay, options.Progress, options.Source.StreamConnectionCount = &until, &target, &Progress{}, 1
	if options.ambiguousOrderTableIDs = map[uint32]bool{}; options.Files == nil {
		err = runWhileConnected(ctx, New(epoch, options), time.Minute)
	} else if err = New(epoch, options).Run(ctx); err == nil && options.Files.EndTime.Before(target.StopTime) {
		err = errors.New("the binlog files end before the stop time; omit --stop-before-time to replay them all")
	} else if err == nil && target.StopGTID == nil && backup.GetFunctionsVersion() < flaggedCommitsFunctionsVersion && options.Files.LastNumber > backup.ClientTransactionCount {
		err = rejectPossibleCommitPart(ctx, options.Files, epoch.State().Catalog)
	}
	if gapTime, isFound := findGapTime(err); isFound && !target.StopTime.IsZero() && !gapTime.Before(target.StopTime) {
		err = errStopTimeReached
	}
	if errors.Is(err, ErrPurged) || isRejection(err) {
		return ReplayResult{}, fmt.Errorf("the binlog of %s has a gap before the target, from a purge or from the writes of its source; raise its --retention, or use a later backup",
			cmp.Or(options.Source.Address, "the cluster"))
	}
	if err != nil && !errors.Is(err, errStopTimeReached) {
		return ReplayResult{}, err
	}
	result := ReplayResult{epoch.State().SourceGTIDSet().Subtract(gtidSet), options.Progress.Measure().CommitTime}
	return result, epoch.Commit(ctx, &logentry.Transaction{AccessPolicy: &backup.AccessPolicy})
}

// findGapTime returns the time until which the binlog is complete, if err is a refusal that tells it.
func findGapTime(err error) (gapTime time.Time, isFound bool) {
	if !isRejection(err) {
		return time.Time{}, false
	}
	return binlog.ParseGapTime(err.Error())
}

// runWhileConnected is follower.Run, which retries without end, until the source has been unreachable for reconnectTimeout.
func runWhileConnected(ctx context.Context, follower *Follower, reconnectTimeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for connectedAt := time.Now(); poll.Sleep(ctx, time.Second) == nil; {
			if follower.options.Progress.isConnected.Load() {
				connectedAt = time.Now()
			} else if time.Since(connectedAt) > reconnectTimeout {
				cancel(fmt.Errorf("%s has been unreachable for %s", follower.options.Source.Address, reconnectTimeout))
			}
		}
	}()
	if err := follower.Run(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// planReplay returns the transactions that follow backup and precede target.StopGTID, if the server of config can send them all.
func planReplay(ctx context.Context, config source.Config, backup *statemachine.State, target binlogfile.Target) (until gtid.Set, err error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return until, err
	}
	defer conn.Close()
	row, err := conn.QueryRow(ctx, "SELECT @@server_uuid", 1)
	if err != nil {
		return until, err
	}
	last := backup.LastClientGTID()
	if row[0] != last.Source.String() {
		return until, fmt.Errorf("%s has the binlog of another cluster: its server UUID is %s, and the backup's is %s", config.Address, row[0], last.Source)
	}
	purged, err := conn.ReadPurgedGTIDSet(ctx)
	if err != nil {
		return until, err
	}
	// The transactions of the cluster's own source may follow the target. The server ends the stream where they do not.
	missing := purged.Subtract(backup.ExecutedGTIDSet())
	if !missing.IsEmpty() && (target == binlogfile.Target{} || !missing.FilterByUUID(last.UUID).IsEmpty()) {
		return until, fmt.Errorf("the binlog of %s has a gap after the backup: it lacks %s; use another node or a later backup", config.Address, missing)
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	switch stop := target.StopGTID; {
	case err != nil || stop == nil:
		return executed, err
	case !executed.Contains(*stop) || missing.Contains(*stop):
		return until, fmt.Errorf("%s has no transaction %s; it has executed %s", config.Address, stop, executed)
	default:
		until, err = findSetBeforeCommit(ctx, config, executed, *stop)
		return until.Subtract(missing), err
	}
}

// findSetBeforeCommit returns executed without the commit of stop and all later ones. One commit may have several GTIDs.
func findSetBeforeCommit(ctx context.Context, config source.Config, executed gtid.Set, stop gtid.GTID) (gtid.Set, error) {
	for ; ; stop.Number-- {
		var omitted gtid.Set
		omitted.AddInterval(stop.Source, gtid.Interval{First: stop.Number, Last: gtid.MaxNumber})
		earlier := executed.Subtract(omitted)
		next, err := readNextGTIDEvent(ctx, config, earlier)
		if _, isAtGap := findGapTime(err); isAtGap { // A gap lies between commits.
			return earlier, nil
		}
		if err != nil || !next.ContinuesCommit {
			return earlier, err
		}
	}
}

// readNextGTIDEvent returns the start of the first transaction that position lacks, which must exist.
func readNextGTIDEvent(ctx context.Context, config source.Config, gtidSet gtid.Set) (binlog.GTIDEvent, error) {
	transactions, err := source.OpenBinlogStream(ctx, config, gtidSet)
	if err != nil {
		return binlog.GTIDEvent{}, err
	}
	defer transactions.Close()
	for {
		if next, err := transactions.Next(); err != nil {
			return binlog.GTIDEvent{}, err
		} else if next.Kind != binlog.KindHeartbeat {
			return next.GTIDEvent, nil
		}
	}
}

// isStopTimeReached is false for a nil target, which is that of a migration.
func isStopTimeReached(target *binlogfile.Target, transaction *binlog.Transaction) bool {
	return target != nil && !target.StopTime.IsZero() && !transaction.IsContinuation && !transaction.CommitTime.Before(target.StopTime)
}

// replayAccountStatement executes text as a client's statement, because a source's statement leaves the cluster's own accounts unchanged.
func (r *resolver) replayAccountStatement(ctx context.Context, committed *logentry.Transaction, session accounts.Session, text string) error {
	session.Account, session.PasswordDefaults = accounts.Root, r.options.PasswordDefaults
	// In the binlog of an earlier release, a version comment may lack its end.
	statement, _, err := accounts.Parse(session, lexer.BlankComments(text, session.Mode))
	if err != nil {
		return err
	}
	executed, err := accounts.NewReplayedTransaction(r.epoch.State(), session, statement)
	if err != nil {
		return err
	}
	committed.Records = append(committed.Records, executed.Records...)
	return r.epoch.Commit(ctx, committed)
}
