package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/sql/ddl"
)

// Cutover fences the source, applies its last transactions and opens the cluster for writes.
func (c *Coordinator) Cutover(ctx context.Context, request Request) (result state.CutoverResult, err error) {
	if request.Timeout, err = resolveTimeout(request.Timeout); err != nil {
		return result, err
	}
	applied := c.store.Machine.State()
	current, err := state.Read(applied)
	if err := cmp.Or(err, current.CheckCompletionIsInEffect("cut over", applied.AccessPolicy.Mode)); err != nil {
		return result, err
	}
	needsAttempt, err := current.NeedsCutoverAttempt(request.AttemptNumber)
	if needsAttempt {
		defer c.spareConnections.closeAll()
		attemptContext, cancel := context.WithCancel(ctx)
		defer cancel()
		if err = c.retryBeginCutover(attemptContext, current, request); c.store.HasAttemptAfter(current) {
			err = nil // If a concurrent request began the attempt, this one joins it.
		} else if err != nil {
			c.store.Logger.Warn("cutover did not begin", "cause", state.DescribeError(err))
		}
	}
	if err != nil {
		return result, err
	}
	if current, err = c.WaitForAttemptEnd(ctx); err != nil {
		return result, err
	}
	if current.Cutover == nil {
		return result, fmt.Errorf("the cutover was aborted, and the source is as it was before: %s", current.AttemptFailure)
	}
	if result = *current.Cutover; !current.IsFinished {
		result.Notes = append(result.Notes, c.config.Proxies.DescribeDirectClients(ctx, current)...)
	}
	notes, err := c.config.Reverse.ListOperatorNotes(ctx, current)
	if err != nil {
		notes = []string{"A rollback needs statements on the source, which could not be determined; repeat the command: " + state.DescribeError(err)}
	}
	result.Notes, result.ReverseStream = slices.Concat(result.Notes, notes), result.ReverseStream && len(notes) == 0
	return result, nil
}

// retryBeginCutover repeats the checks until their timeout if the source is a cluster, which outlasts the failure of a node.
func (c *Coordinator) retryBeginCutover(ctx context.Context, checked state.Record, request Request) error {
	const retryDelay = 250 * time.Millisecond
	for startTime := time.Now().Add(-request.ElapsedTime); ; {
		err := c.beginCutover(ctx, checked, request)
		request.ElapsedTime = time.Since(startTime) + retryDelay
		if !checked.SourceIsCluster || !source.IsTransient(err) || request.ElapsedTime+retryDelay >= request.Timeout ||
			c.store.HasAttemptAfter(checked) || poll.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// A cutover waits for the source's writes of minWriteAge before its checks, and for those of minLateWriteAge near their end, when a wait
// would outdate them. A younger write that outlasts the fence's first try stalls the source once, for a second.
const minWriteAge, minLateWriteAge = 3 * time.Second, 10 * time.Second

// beginCutover makes every check that is possible without a freeze, and then commits the attempt. attemptContext outlasts the freeze.
func (c *Coordinator) beginCutover(attemptContext context.Context, checked state.Record, request Request) error {
	timeout := request.Timeout - request.ElapsedTime + comparison.GetSchemaTimeout(c.store.Machine.State().Catalog)
	ctx, cancel := context.WithTimeoutCause(attemptContext, timeout, fmt.Errorf("timeout of %s expired before the cutover could begin", request.Timeout))
	defer cancel()
	exclusions, err := preflight.MergeExclusions(checked.Exclusions, request.Exclusions)
	if err := cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	checked.Exclusions = exclusions
	conn, err := source.Connect(ctx, checked.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := c.config.Identity.DetectFailover(ctx, checked.Source, false); err != nil {
		return err
	}
	if conn.Profile().IsCluster {
		// Its rollback would make a third server writable.
		primary, err := standby.ReadPrimaryRelation(ctx, conn)
		if err = cmp.Or(err, primary.RejectMigration()); err != nil && !errors.Is(err, standby.ErrRelationWithheld) {
			return fmt.Errorf("cannot cut over: %w", err)
		}
	}
	var sourceStart string
	if conn.Profile().HasReplication {
		if sourceStart, err = conn.ReadServerStart(ctx); err != nil {
			return err
		}
	}
	if err := c.config.Copier.DetectSourceRestore(ctx, checked); err != nil {
		return cmp.Or(context.Cause(ctx), err) // The timeout closes the binlog connection.
	}
	var control profile.ChannelControl
	if startsReverseStream(conn, request) && request.ExternalFence {
		if control, err = c.config.Reverse.SelectControl(ctx, conn, request.ReverseAuthorityPath, request.SkipsReverseVerification); err != nil {
			return err
		}
	}
	if startsReverseStream(conn, request) {
		if request.ReverseAuthorityPath, err = reverse.SelectAuthority(ctx, conn, c.config.SQLAddress, request.ReverseAuthorityPath, request.SkipsReverseVerification); err != nil {
			return err
		}
	}
	if !request.ExternalFence {
		if err := fence.WaitForPresentLongWrites(ctx, conn, minWriteAge); err != nil {
			return err
		}
	}
	checkedCatalogVersion := c.store.Machine.State().Catalog.Version
	var snapshot unlogged.Snapshot
	notes, err := c.checkCutover(ctx, conn, checked, request, control, &snapshot)
	var method state.Fence
	if err == nil {
		if method, err = fence.Plan(ctx, conn, checked, request.ExternalFence); method.Schemas != nil {
			notes = append(notes, fence.SchemaFenceNote)
		}
		method.ChannelControl = control
	}
	if err == nil {
		defer c.config.Progress.BeginCutover()()
		err = c.config.WaitForLowLag(ctx)
	}
	if err == nil {
		err = c.config.Copier.WaitForRecopy(ctx, checked)
	}
	if waitForArchive := c.config.WaitForArchive; err == nil && waitForArchive != nil {
		err = waitForArchive(ctx)
	}
	if err == nil {
		err = c.checkStreamedDefinitions(ctx, conn, checked, checkedCatalogVersion, &snapshot)
	}
	if err == nil {
		err = c.config.Comparer.ValidateSchema(ctx, conn, checked)
	}
	if err == nil && !request.AcceptsRejectedStatements {
		err = c.validateStatements(ctx, conn, checked, snapshot.Databases)
	}
	if err == nil && c.store.Machine.State().Catalog.TableCount() >= unlogged.MinLockedTableCount {
		snapshot.Counters.LockInstruments(attemptContext, checked.Source)
	}
	if err == nil {
		err = c.prepareFreeze(ctx, conn, checked, &snapshot) // The first call takes long, so it precedes the last checks.
	}
	if err == nil && !request.ExternalFence {
		err = fence.WaitForPresentLongWrites(ctx, conn, minLateWriteAge)
	}
	if err == nil {
		err = c.config.WaitForLowLag(ctx)
	}
	if err == nil {
		err = c.config.Unstreamed.PrepareCutover(ctx, conn, request.AcceptsUnloggedWrites)
	}
	if err == nil {
		err = c.config.Comparer.CheckTablesBeforeFreeze(ctx, checked, request.Timeout)
	}
	if err == nil {
		err = c.config.Copier.WaitForConfirmations(ctx)
	}
	if err == nil {
		err = c.config.Comparer.RevalidateSchema(ctx, conn, checked)
	}
	if err == nil {
		err = c.skipUsedGTIDs(ctx, startsReverseStream(conn, request))
	}
	var externalReferences []ddl.ExternalReference
	if err == nil && startsReverseStream(conn, request) {
		if externalReferences, err = reverse.ReadExternalReferences(ctx, conn, checked.Selection); err == nil {
			err = reverse.RejectHiddenReferences(ctx, conn, checked.Selection, externalReferences)
		}
	}
	if err == nil {
		method.StopsEventScheduler, err = fence.PlanEventSchedulerStop(ctx, conn, checked, method)
	}
	if err == nil {
		method.DispatchedTime, err = fence.ReadDispatchedTime(ctx, conn, method)
	}
	if err == nil && method.Schemas == nil {
		if method.Schemas, err = fence.PlanEventFence(ctx, conn, checked, method); method.Schemas != nil {
			notes = append(notes, fence.EventFenceNote)
		}
	}
	if err == nil {
		notes = append(notes, fence.ListSchemaFenceNotes(conn, method)...)
		err = c.prepareFreeze(ctx, conn, checked, &snapshot)
	}
	if err != nil {
		return err
	}
	c.spareConnections.open(ctx, checked.Source)
	return c.store.CommitEvent(nil, state.CutoverBegan{
		CheckedRunNumber: checked.RunNumber, CheckedAttemptNumber: checked.AttemptNumber, Time: time.Now(), Timeout: request.Timeout,
		Fence: method, Exclusions: exclusions, Notes: notes, StartsReverseStream: startsReverseStream(conn, request),
		SourceIsMySQL57: conn.Profile().NeedsLegacyReverseStream, ReverseAuthorityPath: request.ReverseAuthorityPath, SourceStart: sourceStart,
		ExternalReferences: externalReferences,
	})
}

// checkCutover returns the notes for the result.
func (c *Coordinator) checkCutover(ctx context.Context, conn *source.Conn, current state.Record, request Request, control profile.ChannelControl, snapshot *unlogged.Snapshot) (notes []string, err error) {
	if err := conn.Execute(ctx, source.DisableStatisticsCache); err != nil {
		return nil, err
	}
	if err := comparison.OpenMemoryTables(ctx, conn, current); err != nil {
		return nil, err
	}
	if err := c.readServerState(ctx, conn, current, snapshot); err != nil {
		return nil, err
	}
	// The source may have restarted with other settings, or been replaced, since the proxy was enabled.
	if c.config.Proxies.MayHaveProxiedSessions(ctx, current) {
		if err := proxying.CheckSessionRecognition(ctx, conn); err != nil {
			return nil, fmt.Errorf("cannot cut over with the proxy: %w", err)
		}
	}
	options := fence.Options{ExternalFence: request.ExternalFence, SourceRestartsReadOnly: request.SourceRestartsReadOnly, NoReverseStream: request.NoReverseStream}
	if notes, err = fence.Validate(ctx, conn, options); err != nil || !startsReverseStream(conn, request) {
		return notes, err
	}
	if cause := conn.Profile().ReverseStreamRejection; cause != "" {
		return nil, fmt.Errorf("the source cannot follow the cluster after the cutover: %s. Give up rollback with --no-reverse-stream", cause)
	}
	if err = preflight.RejectZoneDependentIndexes(ctx, conn, c.store.Machine.State().Catalog); err == nil {
		err = c.config.Reverse.Probe(ctx, current, request.ReverseAuthorityPath, control)
	}
	if err != nil {
		return nil, fmt.Errorf("the source cannot follow the cluster after the cutover: %w. Fix that, or give up rollback with --no-reverse-stream", err)
	}
	return notes, nil
}

// checkStreamedDefinitions refuses the omissions among the definitions that the stream had not applied at checkedCatalogVersion.
func (c *Coordinator) checkStreamedDefinitions(ctx context.Context, conn *source.Conn, current state.Record, checkedCatalogVersion uint64, snapshot *unlogged.Snapshot) error {
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err == nil {
		err = c.config.Copier.WaitUntilApplied(ctx, executed)
	}
	if err == nil && c.store.Machine.State().Catalog.Version != checkedCatalogVersion {
		err = c.readServerState(ctx, conn, current, snapshot)
	}
	return err
}

func startsReverseStream(conn *source.Conn, request Request) bool {
	return !request.NoReverseStream && conn.Profile().HasReplication
}
