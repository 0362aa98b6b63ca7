package reverse

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// With its default settings, MySQL applies a fraction of the rate that it commits as a primary; see journal/reverse-stream-speed.md.
// While the old source lags, the leader therefore changes those settings. The cluster has every transaction meanwhile.
//
//   - The original values are committed before the first change, and restored and synced before the source is unfenced.
//   - The commit order stays, because a client can read the old source at any time.
//   - No change is persisted, so a restart undoes them all.
//   - The redo log and the binlog are synced as before, and more workers share each sync. MySQL 5.7 gets those only while
//     a rollback waits for it.

const (
	// maxReverseLag is the number of transactions above which a rollback does not begin, and the source gets extra workers.
	maxReverseLag = 1000
	// extraWorkersPeriod is the time without such a lag after which the source gets its own settings again.
	extraWorkersPeriod = 10 * time.Minute
	// commitOrderVariable can be set only while no applier runs. It has no effect on a primary.
	commitOrderVariable = "replica_preserve_commit_order"
	// redoSyncVariable is 1 if the rows of a transaction are durable before its GTID is.
	redoSyncVariable   = "innodb_flush_log_at_trx_commit"
	binlogSyncVariable = "sync_binlog"
	// Like WorkerCountVariable, these two are tuned only on MySQL 5.7, and concern only the applier.
	parallelTypeVariable = "slave_parallel_type"
	workerOrderVariable  = "slave_preserve_commit_order"
	// replicaWorkerCountVariable is WorkerCountVariable on a source with commitOrderVariable. The workers share each sync of the redo log.
	replicaWorkerCountVariable = "replica_parallel_workers"
	raisedWorkerCount          = 32
)

// getExtraWorkerSettings returns the global variables of originalValues with the values for a source that lags.
func getExtraWorkerSettings(originalValues map[string]string) map[string]string {
	// The syncs and commitOrderVariable keep their original values, which also restores them after a leader of an earlier release.
	settings := maps.Clone(originalValues)
	if settings[state.WorkerCountVariable] == "0" {
		settings[state.WorkerCountVariable], settings[parallelTypeVariable] = strconv.Itoa(raisedWorkerCount), "LOGICAL_CLOCK"
		if _, canRestore := settings[workerOrderVariable]; canRestore {
			settings[workerOrderVariable] = "1"
		}
	}
	if workerCount, _ := strconv.Atoi(settings[replicaWorkerCountVariable]); workerCount > 1 {
		settings[replicaWorkerCountVariable] = strconv.Itoa(max(workerCount, raisedWorkerCount))
	}
	return settings
}

func readTunedSettings(ctx context.Context, conn *source.Conn) (values map[string]string, err error) {
	names := []string{binlogSyncVariable, redoSyncVariable}
	if conn.Profile().HasCommitOrderVariable {
		names = append(names, commitOrderVariable, replicaWorkerCountVariable)
	} else if conn.Profile().NeedsLegacyReverseStream {
		names = append(names, state.WorkerCountVariable, parallelTypeVariable, workerOrderVariable)
	}
	values = map[string]string{}
	for _, name := range names {
		if values[name], err = conn.ReadVariable(ctx, name); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// ComputeAccountsDigest covers what the reverse stream has to carry of the cluster's accounts, in applied after writes.
func ComputeAccountsDigest(applied *statemachine.State, writes ...logentry.RecordWrite) uint64 {
	digest := xxhash.New()
	if set, err := accounts.Load(applied.ApplyWrites(writes)); err == nil { // Otherwise nobody can log in.
		for encoded := range set.ScanEncoded(binlogserver.ReverseUser) {
			_, _ = digest.Write(encoded) // It never fails.
		}
	}
	return digest.Sum64()
}

// FormatSetGlobal returns one statement that assigns all values.
func FormatSetGlobal(values map[string]string) string {
	var assignments []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		assignments = append(assignments, "GLOBAL "+formatAssignment(name, values[name]))
	}
	return "SET " + strings.Join(assignments, ", ")
}

func formatAssignment(variable, value string) string {
	if _, err := strconv.ParseUint(value, 10, 64); err != nil {
		value = catalog.QuoteString(value)
	}
	return variable + " = " + value
}

// detectUnsyncedCommits records the process of a source whose own settings do not sync each commit.
func (s *Stream) detectUnsyncedCommits(ctx context.Context, session fence.Session, expected state.Record) error {
	current, err := s.store.Read()
	if err != nil || current.Reverse == nil || current.Reverse.Tuning == nil || current.Reverse.Tuning.ServerStart != "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	if value, err := session.ReadVariable(ctx, redoSyncVariable); err != nil || value == "1" {
		return err
	}
	start, err := session.ReadServerStart(ctx)
	if err != nil {
		return err
	}
	return s.store.CommitEvent(&expected, state.UnsyncedCommitsDetected{ServerStart: start})
}

// restoreDurability returns once the source has synced its redo log, which its own settings may not do at each commit.
// A source with extra workers then has originalValues, except for those of its applier.
func restoreDurability(ctx context.Context, session fence.Session, originalValues map[string]string) error {
	if originalValues == nil {
		err := session.Execute(ctx, formatLogFlush(session.Conn))
		if source.IsAccessDenied(err) && session.GetReverseChannel().Control.IsManaged() {
			if row, _ := session.QueryRow(ctx, "SELECT @@global."+redoSyncVariable+" = 1 AND @@global."+binlogSyncVariable+" = 1", 1); len(row) > 0 && row[0] == "1" {
				return nil
			}
		}
		return err
	}
	values := maps.Clone(originalValues)
	for _, name := range []string{commitOrderVariable, state.WorkerCountVariable, parallelTypeVariable, workerOrderVariable} {
		delete(values, name)
	}
	return applySettings(ctx, session, values)
}

func applySettings(ctx context.Context, session fence.Session, values map[string]string) error {
	if values == nil {
		return nil
	}
	return session.Execute(ctx, FormatSetGlobal(values), formatLogFlush(session.Conn))
}

// formatLogFlush returns a statement that makes the source's commits and their GTIDs durable.
func formatLogFlush(conn *source.Conn) string {
	flush := "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS"
	if !conn.Profile().KeepsGTIDsInRedoLog {
		flush += ", BINARY LOGS"
	}
	return flush
}

// EndReverseStream removes the channel, and gives a source with extra workers its originalValues.
func EndReverseStream(ctx context.Context, session fence.Session, originalValues map[string]string) error {
	channel := session.GetReverseChannel()
	if channel.Control == profile.ControlByOperator {
		return nil
	}
	if err := channel.Remove(ctx); err != nil && !errors.Is(err, fence.ErrForeignDefaultChannel) {
		return err
	}
	return applySettings(ctx, session, originalValues)
}

// reverseTuner adapts the source's settings to its lag, through one Session.
type reverseTuner struct {
	stream  *Stream
	session fence.Session
	// hasExtraApplierWorkers says that this session has applied extraWorkerSettings. An earlier one may have ended halfway.
	hasExtraApplierWorkers bool
	lastLagTime            time.Time
	// failedAt is the source's GTID set at the last failure of its parallel workers.
	failedAt gtid.Set
	stalls   workerStalls
}

// adaptSettings follows each measurement of the reverse stream.
func (r *reverseTuner) adaptSettings(ctx context.Context, expected state.Record, status *Status) error {
	current, err := r.stream.store.Read()
	if err != nil || !current.CanAddApplierWorkers() {
		return err
	} else if !status.Running {
		return r.recoverWorkers(ctx, expected, current)
	}
	if r.needsFasterApply(current, status) || current.HasExtraApplierWorkers() && !r.hasExtraApplierWorkers {
		r.lastLagTime = time.Now()
	}
	if needsExtraWorkers := time.Since(r.lastLagTime) < extraWorkersPeriod; needsExtraWorkers && r.hasExtraApplierWorkers {
		return r.adaptWorkerCount(ctx, current)
	} else if needsExtraWorkers == r.hasExtraApplierWorkers {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	// An applier in DDL or a large transaction would gain nothing, and would take long to stop.
	if isActive, err := r.detectActivity(ctx); err != nil || !isActive && status.LagTransactions > 0 {
		return err
	}
	if r.hasExtraApplierWorkers {
		err = r.restoreSettings(ctx, expected, current.GetOriginalValues())
	} else {
		err = r.applyExtraWorkerSettings(ctx, expected, current.GetOriginalValues())
	}
	if err != nil {
		return fmt.Errorf("adapt the source's settings to its lag: %w", err)
	}
	r.hasExtraApplierWorkers, r.stalls = !r.hasExtraApplierWorkers, workerStalls{}
	r.stream.store.Logger.Info("the old source's settings have changed", "is_relaxed", r.hasExtraApplierWorkers, "lag_transactions", status.LagTransactions)
	return nil
}

// recoverWorkers keeps the leader's workers from stopping a MySQL 5.7 source, on which they can fail where one thread would not.
// They get a new channel, whose relay log has no gaps. If they fail again without progress, one thread continues.
func (r *reverseTuner) recoverWorkers(ctx context.Context, expected, current state.Record) error {
	if !current.HasAddedWorkers() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	channel := r.session.GetReverseChannel()
	if threads, err := r.stream.readReverseChannel(ctx, channel); err != nil || threads.ApplierError == "" {
		return err
	}
	if workerCount, err := r.session.ReadVariable(ctx, state.WorkerCountVariable); err != nil || workerCount == "0" {
		return err
	}
	if err := channel.Remove(ctx); err != nil {
		return err
	}
	executed, err := r.session.ReadExecutedGTIDSet(ctx)
	if err == nil && executed.Equal(r.failedAt) {
		err = applySettings(ctx, r.session, current.GetOriginalValues())
	}
	if r.failedAt = executed; err != nil {
		return err
	}
	// An error would end this session and forget failedAt. The next measurement finds it again.
	r.stream.store.Logger.Warn("the old source's workers have failed, so its channel was created again", "has_started", r.stream.startChannel(ctx, r.session, expected) == nil)
	return nil
}

func (r *reverseTuner) needsFasterApply(current state.Record, status *Status) bool {
	isLagging := status.LagTransactions > maxReverseLag
	if current.SourceIsMySQL57 {
		return isLagging && r.stream.rollbackWaiterCount.Load() > 0
	}
	return isLagging || r.stream.needsLowerReverseLag.Load()
}

func detectCommits(ctx context.Context, conn *source.Conn) (bool, error) {
	const observationTime = 50 * time.Millisecond
	before, err := conn.ReadExecutedGTIDSet(ctx)
	if err := errors.Join(err, poll.Sleep(ctx, observationTime)); err != nil {
		return false, err
	}
	after, err := conn.ReadExecutedGTIDSet(ctx)
	return !after.Equal(before), err
}

// applyExtraWorkerSettings takes the recorded originalValues, which are nil for a source without extra workers.
func (r *reverseTuner) applyExtraWorkerSettings(ctx context.Context, expected state.Record, originalValues map[string]string) error {
	values, err := readTunedSettings(ctx, r.session.Conn)
	if err == nil && originalValues == nil {
		originalValues = values
		err = r.stream.store.CommitEvent(&expected, state.ExtraWorkersPlanned{OriginalValues: values})
	}
	if err != nil {
		return err
	}
	extraWorkerSettings := getExtraWorkerSettings(originalValues)
	if maps.Equal(values, extraWorkerSettings) {
		return nil
	}
	return r.restartApplierWith(ctx, extraWorkerSettings)
}

func (r *reverseTuner) restoreSettings(ctx context.Context, expected state.Record, originalValues map[string]string) error {
	if err := r.restartApplierWith(ctx, originalValues); err != nil {
		return err
	}
	return r.stream.store.CommitEvent(&expected, state.ExtraWorkersRemoved{SyncsEachCommit: originalValues[redoSyncVariable] == "1"})
}

// restartApplierWith may leave the applier stopped after an error, until the next startChannel.
func (r *reverseTuner) restartApplierWith(ctx context.Context, values map[string]string) error {
	channel := r.session.GetReverseChannel()
	if err := r.stream.stopApplier(ctx, channel); err != nil {
		return err
	}
	return errors.Join(applySettings(ctx, r.session, values), r.stream.startApplier(ctx, channel, fence.Applier))
}
