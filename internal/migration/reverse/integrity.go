package reverse

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/state"
)

// A GTID on the old source does not prove that it has the transaction's rows. An applier that fails halfway can record the GTID,
// a restart empties MEMORY tables, and a power loss can take rows that were not synced. Each such event therefore makes
// every table pending, and so does an applier that someone else has stopped, perhaps to skip a transaction, so that a rollback compares it first.

// detectSourceRestart must precede any use of the GTID set of a new session.
func (s *Stream) detectSourceRestart(ctx context.Context, session fence.Session) error {
	start, err := session.ReadServerStart(ctx)
	if err != nil {
		return err
	}
	last, err := s.store.Read()
	if err != nil || last.Reverse == nil || last.Reverse.ServerStart == start {
		return err
	}
	onSource, inCluster, err := s.listMemoryTables(ctx, session.Conn, last)
	var crashedIDs []uint32
	if err == nil {
		crashedIDs, err = s.listCrashedTableIDs(ctx, session.Conn, last)
	}
	// MySQL 5.7 recovers parallel workers from its relay log, which is not synced. A new channel needs only the GTID set.
	if err == nil && last.GetOriginalValues()[state.WorkerCountVariable] != "" {
		err = session.GetReverseChannel().Remove(ctx)
	}
	if err != nil {
		return err
	}
	return s.store.CommitEvent(nil, state.SourceRestarted{
		ServerStart: start, HasMemoryTables: len(onSource)+len(inCluster) > 0, CrashedTableIDs: crashedIDs, AccountsDigest: ComputeAccountsDigest(s.store.Machine.State()),
	})
}

// readReverseChannel returns the state of the channel, and records an error of its applier. It must precede each
// statement that starts the applier or removes the channel, which clears that error.
func (s *Stream) readReverseChannel(ctx context.Context, channel fence.Channel) (fence.ChannelState, error) {
	threads, err := s.readChannelState(ctx, channel)
	if err == nil && !s.isRestartingApplier.Load() {
		err = s.recordApplierThread(ctx, channel, false)
	}
	if err != nil || threads.ApplierError == "" {
		return threads, err
	}
	return threads, s.store.CommitEvent(nil, state.ApplierFailed{ErrorDigest: xxhash.Sum64String(threads.ApplierError)})
}

// recordApplierThread commits a change of the applier's thread. The coordinator of parallel workers starts before those.
func (s *Stream) recordApplierThread(ctx context.Context, channel fence.Channel, isCausedByLeader bool) error {
	if channel.IsReplayed() { // No administrator can make it skip a transaction.
		return nil
	}
	rows, err := channel.Conn.Query(ctx, fmt.Sprintf("SELECT THREAD_ID FROM performance_schema.replication_applier_status_by_coordinator WHERE CHANNEL_NAME = %s AND THREAD_ID > 0 "+
		"UNION SELECT THREAD_ID FROM performance_schema.replication_applier_status_by_worker WHERE CHANNEL_NAME = %[1]s AND THREAD_ID > 0 ORDER BY 1 LIMIT 1", catalog.QuoteString(channel.Name)))
	if err != nil {
		return err
	}
	threadID := strings.Join(slices.Concat(rows...), "")
	if current, err := s.store.Read(); err != nil || current.Reverse == nil || current.Reverse.ApplierThreadID == threadID {
		return err
	}
	return s.store.CommitEvent(nil, state.ApplierThreadChanged{ThreadID: threadID, IsCausedByLeader: isCausedByLeader})
}

// beginApplierRestart precedes each statement with which the leader stops the applier.
func (s *Stream) beginApplierRestart(ctx context.Context, channel fence.Channel) error {
	if s.isRestartingApplier.Load() {
		return nil
	}
	err := s.recordApplierThread(ctx, channel, false)
	s.isRestartingApplier.Store(err == nil)
	return err
}

// startApplier starts threads, which include the applier.
func (s *Stream) startApplier(ctx context.Context, channel fence.Channel, threads fence.Threads) error {
	if channel.IsReplayed() {
		return s.startReplayer(ctx, channel.Conn)
	}
	if err := channel.Start(ctx, threads); err != nil {
		return err
	}
	return s.endApplierRestart(ctx, channel)
}

// endApplierRestart follows each statement with which the leader starts the applier.
func (s *Stream) endApplierRestart(ctx context.Context, channel fence.Channel) error {
	err := s.recordApplierThread(ctx, channel, s.isRestartingApplier.Load())
	if err == nil {
		s.isRestartingApplier.Store(false)
	}
	return err
}

// stopApplier returns once the applier has ended its transactions, and an error in them is recorded.
func (s *Stream) stopApplier(ctx context.Context, channel fence.Channel) error {
	if err := channel.RejectManaged(); err != nil {
		return err
	}
	if err := s.beginApplierRestart(ctx, channel); err != nil {
		return err
	}
	s.stopReplayer()
	if err := channel.Stop(ctx, fence.Applier); err != nil {
		return err
	}
	_, err := s.readReverseChannel(ctx, channel)
	return err
}

func (s *Stream) restartApplier(ctx context.Context, channel fence.Channel) error {
	if err := s.stopApplier(ctx, channel); err != nil {
		return err
	}
	return s.startApplier(ctx, channel, fence.Applier)
}

// confirmReverseStreamEnd follows the moment at which the source has the GTID of each transaction of the fenced cluster.
func (s *Stream) confirmReverseStreamEnd(ctx context.Context, session fence.Session) error {
	applied := s.store.Machine.State()
	current, err := state.Read(applied)
	if err != nil {
		return err
	}
	// A write to such a table records the GTID, and the applier may fail only afterward. MariaDB shows any GTID before its rows.
	if s.hasNontransactionalTables() || session.Profile().NeedsReplay {
		if err := s.getApplier(session).waitUntilIdle(ctx); err != nil {
			return err
		}
	}
	if err := s.completeBinlogScan(ctx, session.Conn); err != nil {
		return err
	}
	if err := s.detectSourceWrites(ctx, &memoryResync{stream: s, session: session}, current); err != nil {
		return err
	}
	if err := s.completeOverwriteCheck(ctx, session); err != nil {
		return err
	}
	if err := s.unmarkReplicatedAccounts(ctx, session); err != nil {
		return err
	}
	if current.Reverse != nil && current.Reverse.NeedsAccountComparison {
		if err := s.compareAccounts(ctx, session); err != nil {
			return err
		}
	}
	if err := s.copyCounters(ctx, session, current); err != nil {
		return err
	}
	return restoreDurability(ctx, session, current.GetOriginalValues())
}

func (s *Stream) hasNontransactionalTables() bool {
	return slices.ContainsFunc(s.store.Machine.State().Catalog.AllTables(), func(table *catalog.Table) bool { return !table.HasTransactionalEngine() })
}

// detectSourceWrites records the transactions that the old source has committed by itself since the cutover.
func (s *Stream) detectSourceWrites(ctx context.Context, resync *memoryResync, expected state.Record) error {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	latest, err := s.store.Read()
	if err != nil {
		return err
	}
	executed, err := resync.session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	sourceOnly, err := s.store.SubtractCommittedGTIDs(ctx, executed.Subtract(latest.ImplicitTruncations))
	if sourceOnly == "" || sourceOnly == latest.SourceOnlyGTIDSet {
		return err
	}
	// The applier may open a MEMORY table at any time after memoryResync.begin.
	if latest.Reverse != nil {
		if err := resync.recordImplicitTruncations(ctx, expected, nil); err != nil {
			return err
		}
	}
	return s.store.CommitEvent(&expected, state.SourceWritesDetected{ExecutedGTIDSet: executed})
}

// listSkipRules returns the settings that make the reverse stream record GTIDs without their changes, or "".
func listSkipRules(ctx context.Context, channel fence.Channel, isResyncing, hasStaleObjects bool) (string, error) {
	rules, err := preflight.ListSkipRules(ctx, channel.Conn, "CHANNEL_NAME = "+catalog.QuoteString(channel.Name))
	rules = slices.DeleteFunc(rules, func(rule string) bool {
		return isResyncing && strings.HasSuffix(rule, "_exec_mode=IDEMPOTENT") || hasStaleObjects && strings.HasPrefix(rule, ignoreTableFilter+"=")
	})
	return strings.Join(rules, ", "), err
}

// detectSkippedWrites returns why the source may lack writes whose GTIDs it has, or "". The finding is
// recorded, because removing the rule does not bring the writes back.
func (s *Stream) detectSkippedWrites(ctx context.Context, session fence.Session) (cause string, err error) {
	latest, err := s.store.Read()
	if err != nil {
		return "", err
	}
	rules, err := listSkipRules(ctx, session.GetReverseChannel(), latest.NeedsResync(), latest.HasStaleObjects())
	if err == nil && rules != "" {
		err = s.store.CommitEvent(nil, state.SkipRulesDetected{Rules: rules})
	}
	if err == nil {
		latest, err = s.store.Read()
	}
	if err != nil || latest.Reverse == nil {
		return "", cmp.Or(err, state.ErrSuperseded)
	}
	return latest.Reverse.Failure, nil
}
