package reverse

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// managedApplier is the applier of a source whose account may not run replication statements. The leader never stops it to
// compare rows, and neither tunes nor repairs it. See journal/managed-sources.md.
type managedApplier struct {
	stream  *Stream
	session fence.Session
}

// errOperatorChannel is the state of a channel that the operator has not configured as the cutover asks.
var errOperatorChannel = errors.New("the source's default channel does not follow the cluster by GTID; " +
	"repeat `transload migrate cutover`, which prints the statements to run there")

func (a managedApplier) connect(ctx context.Context, current state.Record) error {
	s, channel := a.stream, a.session.GetReverseChannel()
	threads, err := s.readReverseChannel(ctx, channel)
	if err == nil {
		err = s.recordConfiguration(ctx, a.session, current)
	}
	if err != nil {
		return err
	}
	executed, err := a.markSkipped(ctx, current)
	if err != nil || channel.Control == profile.ControlByOperator {
		return err
	}
	target := s.selectTarget(current, executed)
	found, err := channel.ReadConfiguration(ctx)
	if err != nil || threads.GetError() == nil && found == (fence.ChannelConfiguration{Address: target.Address, User: target.User, IsAutoPositioned: true}) {
		return err
	}
	// The new applier may repeat a transaction that the old one has interrupted, which only InnoDB undoes.
	if !s.hasNontransactionalTables() {
		if err := s.beginApplierRestart(ctx, channel); err != nil {
			return err
		}
	}
	if err := channel.FollowByProcedures(ctx, target, ""); err != nil {
		return err
	}
	if err := s.endApplierRestart(ctx, channel); err != nil {
		return err
	}
	return waitForThreads(ctx, channel)
}

// markSkipped gives the source the GTIDs of ReverseStream.Skipped, unless only the operator can. It returns the source's earlier set.
func (a managedApplier) markSkipped(ctx context.Context, current state.Record) (executed gtid.Set, err error) {
	executed, err = a.session.ReadExecutedGTIDSet(ctx)
	missing := current.Reverse.Skipped.Subtract(executed)
	if err != nil || missing.IsEmpty() {
		return executed, err
	}
	if err = markExecuted(ctx, a.session, current.Source, missing); !source.IsAccessDenied(err) {
		return executed, err
	}
	channel := a.session.GetReverseChannel()
	if channel.Control == profile.ControlByOperator {
		return executed, nil
	}
	// Some of the empty transactions may have committed.
	if executed, err = a.session.ReadExecutedGTIDSet(ctx); err != nil {
		return executed, err
	}
	return executed, channel.MarkPurgedByProcedures(ctx, missing.Subtract(executed))
}

func (s *Stream) commitLimit(ctx context.Context, limit logentry.RecordWrite) error {
	return s.store.CommitWrites(nil, func(current state.Record, transaction *logentry.Transaction) error {
		if current.Reverse == nil { // The record has binlogserver.ReverseStreamEnd.
			return errStreamEnded
		}
		transaction.Records = append(transaction.Records, limit)
		return context.Cause(ctx)
	})
}

// removeLimit also removes the end of an earlier reverse stream.
func (s *Stream) removeLimit(ctx context.Context) error {
	if s.store.Machine.State().Record(binlogserver.ReverseLimitRecordName) == nil {
		return nil
	}
	return s.commitLimit(ctx, logentry.RecordWrite{Name: binlogserver.ReverseLimitRecordName})
}

// pauseAtView first keeps every node from sending a transaction that the view may lack, and then lets them send those of the view.
func (a managedApplier) pauseAtView(ctx context.Context) (*statemachine.View, error) {
	store := a.stream.store
	if err := a.stream.commitLimit(ctx, binlogserver.NewReverseLimit(0, store.Machine.State().AppliedIndex)); err != nil {
		return nil, err
	}
	view := store.Machine.View()
	err := a.stream.commitLimit(ctx, binlogserver.NewReverseLimit(view.LastClientGTID().Number, view.AppliedIndex))
	if err == nil {
		err = waitUntilSourceHas(ctx, a.session.GetReverseChannel(), view.ExecutedGTIDSet())
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

func (a managedApplier) resume(ctx context.Context) error { return a.stream.removeLimit(ctx) }

// waitUntilIdle also records an error of the last transaction.
func (a managedApplier) waitUntilIdle(ctx context.Context) error {
	channel := a.session.GetReverseChannel()
	for {
		busy, err := a.session.Query(ctx, "SELECT 1 FROM performance_schema.replication_applier_status_by_worker "+
			"WHERE SERVICE_STATE = 'ON' AND APPLYING_TRANSACTION <> '' AND CHANNEL_NAME = "+catalog.QuoteString(channel.Name))
		if err == nil {
			_, err = a.stream.readReverseChannel(ctx, channel)
		}
		if err != nil || len(busy) == 0 {
			return err
		}
		if err := poll.Sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
}

// checkOperatorChannel returns errOperatorChannel unless the channel is the one that ListOperatorNotes describes.
func checkOperatorChannel(ctx context.Context, channel fence.Channel) error {
	found, err := channel.ReadConfiguration(ctx)
	if errors.Is(err, fence.ErrForeignDefaultChannel) || err == nil && (found.User != binlogserver.ReverseUser || !found.IsAutoPositioned) {
		return errOperatorChannel
	}
	return err
}

// ListOperatorNotes returns the statements that the source needs from its administrator, unless its channel runs.
// They contain a password, so they must be neither stored nor logged.
func (s *Stream) ListOperatorNotes(ctx context.Context, current state.Record) ([]string, error) {
	if current.Reverse == nil || current.Fence.ChannelControl != profile.ControlByOperator {
		return nil, nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	channel := fence.NewReverseChannel(conn, current.Fence)
	threads, err := channel.ReadState(ctx)
	if err != nil || threads.GetError() == nil && checkOperatorChannel(ctx, channel) == nil {
		return nil, err
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return nil, err
	}
	target := fence.ChannelTarget{Address: s.config.SQLAddress, User: binlogserver.ReverseUser, Password: current.Reverse.Password, AuthorityPath: current.ReverseAuthorityPath}
	statements, err := channel.ListOperatorStatements(target, current.Reverse.Skipped.Subtract(executed))
	if threads.IsConfigured {
		statements = slices.Insert(statements, 0, "STOP "+conn.Profile().Replication.Replica+" FOR CHANNEL ''")
	}
	return []string{"A rollback needs the source to follow the cluster. As its administrator, run these statements there, or the service's equivalent. " +
		"The address may be that of any node, or of a load balancer:\n  " + strings.Join(statements, ";\n  ") + ";"}, err
}

// OperatorRemovalNote follows the end of a reverse stream whose channel the operator controls.
const OperatorRemovalNote = "The reverse stream has ended. Remove its channel from the source: run STOP REPLICA and RESET REPLICA ALL FOR CHANNEL '' there, or the service's equivalent."

// rejectSkippedTransaction keeps a source whose operator has omitted a statement from executing a transaction of skipped.
func rejectSkippedTransaction(event []byte, skipped gtid.Set) error {
	header := binlog.ParseHeader(event)
	if header.Type != binlog.EventGTID {
		return nil
	}
	parsed, err := binlog.ParseGTIDEvent(header, event[binlog.HeaderSize:len(event)-binlog.ChecksumSize])
	if err == nil && skipped.Contains(parsed.GTID) {
		return sqlerror.New(sqlerror.BinlogReadFailed, "The old source must not execute %s, which precede the cutover. Add them to its gtid_purged", skipped)
	}
	return err
}

// serviceWritePattern matches the statements with which RDS updates its own tables, as it does for a heartbeat.
var serviceWritePattern = regexp.MustCompile(`(?i)^(?:INSERT INTO|DELETE FROM|UPDATE) mysql\.rds_\w+\s*(?:\(|VALUES|SET |WHERE |$)`)

// isServiceWrite reports whether transaction changes only tables of a managed service, which no migration includes.
func isServiceWrite(transaction *binlog.Transaction) bool {
	isOtherTable := func(event binlog.RowsEvent) bool {
		return event.Table.Database != "mysql" || !strings.HasPrefix(event.Table.Name, "rds_")
	}
	isOtherStatement := func(statement *binlog.Statement) bool {
		return !serviceWritePattern.MatchString(statement.SQL) || !slices.Equal(statement.AccessedDatabases, []string{"mysql"})
	}
	return transaction.Statement == nil && !transaction.IsContinuation && transaction.Size > 0 &&
		!slices.ContainsFunc(transaction.RowsEvents, isOtherTable) && !slices.ContainsFunc(transaction.StatementWrites, isOtherStatement)
}

// rejectAdvancedSource returns a transient error if a snapshot at snapshotSet has a transaction of the cluster that view lacks.
func rejectAdvancedSource(view *statemachine.View, snapshotSet gtid.Set) error {
	if extra := snapshotSet.FilterByUUID(view.ServerUUID).Subtract(view.ExecutedGTIDSet()); !extra.IsEmpty() {
		return fmt.Errorf("the source has applied %s during the start of a comparison: %w", extra, source.ErrRetry)
	}
	return nil
}
