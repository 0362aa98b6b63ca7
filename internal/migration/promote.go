package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// fenceGuarantee is what the record proves about the fence of a source that does not answer.
type fenceGuarantee int

const (
	// fenceNotGuaranteed: the source may accept writes, now and after a restart.
	fenceNotGuaranteed fenceGuarantee = iota
	// fencedAfterRestart: the source may accept writes until its process ends.
	fencedAfterRestart
	// fencedContinuously: no statement that lifts the fence has been sent since the cutover.
	fencedContinuously
)

func (r *record) getFenceGuarantee() fenceGuarantee {
	switch {
	case r.Phase == PhaseRollingBack:
		return fencedContinuously
	case r.Phase != PhaseRestoringSource:
		return fenceNotGuaranteed
	case r.Attempt.UnfenceStep == unfenceNotSent || r.Fence.IsExternal:
		// The operator lifts an external fence only in PhaseRolledBack.
		return fencedContinuously
	case r.Attempt.UnfenceStep == unfenceUntilRestart && r.Fence.Schemas == nil:
		return fencedAfterRestart
	default:
		return fenceNotGuaranteed
	}
}

// checkConfirmation requires the operator to confirm what guarantee leaves open.
func (request PromoteRequest) checkConfirmation(guarantee fenceGuarantee, mayHaveProxiedSessions bool) error {
	const risk = "cannot promote: the source may be running and accepting writes, and the cluster would lack them. "
	switch {
	case guarantee == fencedContinuously:
		return nil
	case request.ExternalFence && mayHaveProxiedSessions && !request.SourceIsStopped:
		// The end of the source's process closes every proxied session, and a new one needs a quorum.
		return errors.New("cannot promote: a partitioned node would keep serving its proxied connections from a source that is only fenced. " +
			"Make sure that the source is shut down, and pass --source-is-stopped too; or run `transload migrate proxy --disable`, " +
			"and stop and remove each node that does not answer")
	case request.ExternalFence:
		return nil
	case guarantee == fenceNotGuaranteed:
		return errors.New(risk + "It may also accept writes after a restart. Make sure that it is shut down and " +
			"can start only with --super-read-only, or that no client can reach it; then pass --external-fence")
	case !request.SourceIsStopped:
		return errors.New(risk + "Make sure that it is shut down, and pass --source-is-stopped; a restart brings it back read-only")
	default:
		return nil
	}
}

// waitForReceivedTransactions returns once the stream of a lost source has stopped advancing. A promotion discards the rest.
func (c *leaderController) waitForReceivedTransactions(ctx context.Context, acceptsDifferences bool) error {
	const idleTime, applyTimeout = 250 * time.Millisecond, 15 * time.Second
	if acceptsDifferences {
		defer c.streamProgress.BeginPromotion()()
	}
	for isAdvancing := c.machine.State().AccessPolicy.Mode.AcceptsSource(); isAdvancing; {
		before := c.machine.State().SourceGTIDSet()
		if err := cmp.Or(poll.Sleep(ctx, idleTime), c.epoch.Barrier(ctx)); err != nil {
			return err
		}
		isAdvancing = !c.machine.State().SourceGTIDSet().Equal(before)
	}
	if ids := c.manager.config.Transactions.ListStreamBlockers(); len(ids) > 0 {
		return fmt.Errorf("received transactions of the source wait for the table locks of connection %d; end it with KILL, and repeat the command", ids[0])
	}
	if c.streamProgress.IsWaitingForSource() && !acceptsDifferences {
		return errors.New("received transactions follow a statement that the stream must check on the source. Pass --accept-differences to apply them without that check")
	}
	// DDL or a large transaction can take longer than idleTime.
	ctx, cancel := context.WithTimeoutCause(ctx, applyTimeout, fmt.Errorf("timeout of %s expired", applyTimeout))
	defer cancel()
	return poll.WaitUntil(ctx, func() error {
		if c.streamProgress.IsWaitingForSource() && acceptsDifferences {
			return errors.New("a received statement cannot be applied without the source; discard it and the later transactions with `transload migrate pause` first")
		}
		if c.streamProgress.IsApplying(c.machine.State().SourceGTIDSet()) {
			return errors.New("the stream is still applying received transactions; repeat the command, or discard them with `transload migrate pause` first")
		}
		return c.epoch.Barrier(ctx)
	})
}

// Promote enables writes on the cluster without the source, which is lost. The migration is then in PhaseCompleted,
// so the leader fences a source that returns, and reports the transactions that only the source has.
func (m *Manager) Promote(ctx context.Context, request PromoteRequest) (Status, error) {
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		state := c.machine.State()
		checked, err := readRecord(state)
		switch {
		case err != nil || checked.Phase == PhaseCompleted:
			return err
		case checked.Phase == PhaseNone || checked.Phase == PhaseCuttingOver:
			return newPhaseError("promote", checked.Phase)
		case state.AccessPolicy.Mode == logentry.AccessLoading:
			return errors.New("cannot promote: the load is not complete")
		}
		if checked.getFenceGuarantee() != fencedContinuously && (!checked.HasUnfinishedRollback || !isSourceFenced(ctx, checked.Source)) {
			if err := checkSourceIsUnreachable(ctx, checked.Source); err != nil {
				return fmt.Errorf("cannot promote: %w", err)
			}
		}
		// A request that is refused must not have made the stream omit its checks.
		if err := request.checkConfirmation(checked.getFenceGuarantee(), checked.Proxy != nil); err != nil {
			return err
		}
		if err := c.waitForReceivedTransactions(ctx, request.AcceptsDifferences); err != nil {
			return fmt.Errorf("cannot promote: %w", err)
		}
		mayHaveProxiedSessions := c.mayHaveProxiedSessions(ctx, checked)
		return c.advancePhase(checked, func(current *record, transaction *logentry.Transaction) error {
			if current.RunNumber != checked.RunNumber {
				return errSuperseded
			}
			// The guarantee is read again, because the rollback may have reached the source meanwhile.
			if err := request.checkConfirmation(current.getFenceGuarantee(), mayHaveProxiedSessions || current.Proxy != nil); err != nil {
				return err
			}
			missing, _, err := c.readMissingGTIDs(c.machine.State())
			if !request.AcceptsDataLoss {
				err = errors.Join(err, c.validateNoKnownLoss(current, missing))
			}
			if !request.AcceptsDifferences {
				err = errors.Join(err, c.checkTablesForPromotion(current))
			}
			if err != nil {
				return err
			}
			return c.promoteCluster(current, transaction, missing)
		})
	})
}

// checkTablesForPromotion names the tables that the cluster may not have as the source had them.
func (c *leaderController) checkTablesForPromotion(current *record) error {
	state := c.machine.State()
	summary, err := summarizeChecks(state, current)
	if err != nil || !state.AccessPolicy.Mode.AcceptsSource() {
		return err
	}
	findings := slices.Concat(summary.tableDifferences, summary.verifyDifferences)
	for _, table := range state.Catalog.ListRecopiedTables() {
		findings = append(findings, table.QualifiedName()+" was not copied again, so it could only be dropped")
	}
	if cause := state.Record(stream.MissingProgramsRecordName); cause != nil {
		findings = append(findings, "stored programs are missing after "+string(cause))
	}
	for _, check := range summary.pending {
		if check.includesRows {
			findings = append(findings, check.table.QualifiedName()+" is unchecked")
		}
	}
	if len(findings) == 0 {
		return nil
	}
	return fmt.Errorf("cannot promote: %s. Pass --accept-differences to promote the cluster as it is", strings.Join(findings, "; "))
}

func (c *leaderController) promoteCluster(current *record, transaction *logentry.Transaction, missing gtid.Set) error {
	const cause = "an operator ran `transload migrate promote`"
	if current.getFenceGuarantee() == fencedContinuously {
		abortRollback(current, transaction, cause)
		return nil
	}
	state := c.machine.State()
	if err := promoteEvents(transaction, state, current); err != nil {
		return err
	}
	applied := state.SourceGTIDSet()
	transaction.Conditions.SourceGTIDs, transaction.AccessPolicy = &applied, &logentry.AccessPolicy{Mode: logentry.AccessOpen}
	current.Phase, current.Attempt, current.AttemptFailure, current.Paused, current.Failure = PhaseCompleted, nil, cause, false, ""
	// The external fence of an earlier cutover has ended with its rollback or abort.
	current.Fence.IsExternal, current.HasUnfinishedRollback = false, false
	// A reverse stream would overwrite rows that only the source has.
	current.Reverse, current.Cutover = nil, &CutoverResult{
		FinalGTIDSet: applied.String(),
		LostGTIDSet:  missing.String(),
		Notes:        c.listPromotionNotes(state),
	}
	return changeAccounts(transaction, state, formatDropUser(reverseUser))
}

func isSourceFenced(ctx context.Context, config source.Config) bool {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	found, err := readFence(ctx, conn)
	return err == nil && found.WasSuperReadOnly
}

// checkSourceIsUnreachable cannot prove that the source has stopped, but it catches a wrong confirmation.
func checkSourceIsUnreachable(ctx context.Context, config source.Config) error {
	conn, err := source.Connect(ctx, config)
	if err == nil {
		conn.Close()
	} else if source.GetErrorNumber(err) == 0 {
		return context.Cause(ctx)
	}
	return fmt.Errorf("the source %s is running", config)
}

// abandonUnfencing ends an attempt that waits only to unfence a stopped source. The cluster stays closed to writes.
func (c *leaderController) abandonUnfencing(ctx context.Context) error {
	checked, err := readRecord(c.machine.State())
	if err != nil {
		return err
	}
	if !checked.isUnfencingSource() || checked.Phase == PhaseRestoringSource {
		return newPhaseError("abort with --source-is-stopped", checked.Phase)
	}
	if err := checkSourceIsUnreachable(ctx, checked.Source); err != nil {
		return fmt.Errorf("cannot abort with --source-is-stopped: %w", err)
	}
	return c.advancePhase(checked, func(current *record, _ *logentry.Transaction) error {
		if current.Phase == PhaseUnfencing {
			current.Phase = PhaseFollowing
		}
		current.HasLeftoverFence = true
		current.Attempt, current.AttemptFailure = nil, "an operator ran `transload migrate abort --source-is-stopped`; the source may still be fenced"
		return nil
	})
}
