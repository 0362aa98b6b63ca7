package migration

import (
	"context"
	"time"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
)

// runCompletedPhase ends the cutover's attempt with its result, and then watches the old source and
// its reverse stream until Finish. It returns only with an error.
func (c *leaderController) runCompletedPhase(ctx context.Context, current state.Record) error {
	if current.Reverse == nil {
		if err := c.recordCutoverResult(current, nil); err != nil {
			return err
		}
	}
	startContext, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	session, err := c.openControlSession(startContext, current)
	if err == nil {
		defer session.Close()
		err = c.restoreFence(startContext, session, current)
	}
	if err == nil {
		err = session.stopEventScheduler(startContext, current) // A restart of the source starts it.
	}
	reserver := lockReserver{controller: c, session: session}
	if err == nil {
		err = reserver.reserveLocks(startContext, current)
	}
	resync := memoryResync{controller: c, session: session}
	if err == nil && current.Reverse != nil {
		err = c.detectSourceRestart(startContext, session)
		if err == nil {
			err = resync.begin(startContext, current)
		}
		if err == nil {
			err = c.startReverseStream(startContext, session, current)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if recordError := c.recordCutoverResult(current, err); recordError != nil {
		return recordError
	}
	areEventsFenced := false
	for tuner := (reverseTuner{controller: c, session: session}); err == nil; {
		c.switchTask.setRetryError(nil)
		if err = c.detectSourceWrites(ctx, &resync, current); err == nil && current.Reverse != nil {
			var status *ReverseStreamStatus
			if status, err = c.measureReverseStream(ctx, session); err == nil {
				err = tuner.adaptSettings(ctx, current, status)
			}
			if err == nil {
				err = c.detectUnsyncedCommits(ctx, session, current)
			}
			if err == nil {
				err = resync.advance(ctx, current)
			}
			if err == nil {
				err = c.redirectReverseStream(ctx, session, current)
			}
			if err == nil && status.LagTransactions == 0 {
				err = c.unmarkReplicatedAccounts(ctx, session)
			} else if err == nil {
				c.endApplierBlockers(ctx, session)
			}
			if err == nil {
				err = c.extendSchemaFence(ctx, session)
			}
		}
		if err == nil {
			err = reserver.reserveLocks(ctx, current)
		}
		if err == nil && !areEventsFenced {
			areEventsFenced, err = c.completeEventFence(ctx, session, current)
		}
		if err == nil {
			err = c.serveReverseView(ctx, session)
		}
	}
	if ctx.Err() == nil {
		c.reverseStatus.Store(&ReverseStreamStatus{Error: describeError(err)})
	}
	return err
}

// restoreFence runs on each new session, because an administrator can lift super_read_only, and so can
// a restart with --no-defaults. A source that needs the schema fence and lacks it gets it now.
func (c *leaderController) restoreFence(ctx context.Context, session controlSession, current state.Record) error {
	if current.Fence.IsExternal {
		return nil
	}
	found, err := readFence(ctx, session.Conn)
	if err == nil && !found.WasSuperReadOnly {
		c.logger.Warn("the old source has lost super_read_only; setting it again")
		if err := c.restoreSchemaFence(ctx, session, current); err != nil {
			c.logger.Error("the old source's databases could not be made read-only", "error", err)
		}
		err = newSourceServer(session.Conn).setSuperReadOnly(ctx, current.Source)
	}
	if err != nil || !session.Capabilities().HasReplication {
		return err
	}
	if err := session.stopForeignChannels(ctx); err != nil {
		c.logger.Error("a replication channel that bypasses the old source's fence could not be stopped", "error", err)
	}
	return nil
}

// extendSchemaFence covers the databases that the reverse stream has created. After a transient error, the next call tries again.
func (c *leaderController) extendSchemaFence(ctx context.Context, session controlSession) error {
	current, err := state.Read(c.machine.State())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	return session.addToSchemaFence(ctx, current)
}

func (c *leaderController) restoreSchemaFence(ctx context.Context, session controlSession, expected state.Record) error {
	// An earlier session of this task may have added the plan.
	current, err := state.Read(c.machine.State())
	if err == nil && current.Fence.Schemas == nil {
		if current.Fence.Schemas, err = planSchemaFence(ctx, session.Conn, current); err != nil || current.Fence.Schemas == nil {
			return err
		}
		err = c.commitEvent(&expected, state.SchemaFencePlanned{Schemas: current.Fence.Schemas})
	}
	if err != nil {
		return err
	}
	return session.setSchemaFence(ctx, current, true)
}

// detectSourceWrites records the transactions that the old source has committed by itself since the cutover.
func (c *leaderController) detectSourceWrites(ctx context.Context, resync *memoryResync, expected state.Record) error {
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	latest, err := state.Read(c.machine.State())
	if err != nil {
		return err
	}
	executed, err := resync.session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	sourceOnly, err := c.subtractCommittedGTIDs(ctx, executed.Subtract(latest.ImplicitTruncations))
	if sourceOnly == "" || sourceOnly == latest.SourceOnlyGTIDSet {
		return err
	}
	// The applier may open a MEMORY table at any time after memoryResync.begin.
	if latest.Reverse != nil {
		if err := resync.recordImplicitTruncations(ctx, expected, nil); err != nil {
			return err
		}
	}
	return c.commitEvent(&expected, state.SourceWritesDetected{ExecutedGTIDSet: executed})
}

// subtractCommittedGTIDs returns the text of the GTIDs of executed that the cluster has not committed.
func (c *leaderController) subtractCommittedGTIDs(ctx context.Context, executed gtid.Set) (string, error) {
	if executed.Subtract(c.machine.State().ExecutedGTIDSet()).IsEmpty() {
		return "", nil
	}
	// The reverse stream can deliver a committed transaction before the state of this node shows it.
	if err := c.epoch.Barrier(ctx); err != nil {
		return "", err
	}
	return executed.Subtract(c.machine.State().ExecutedGTIDSet()).String(), nil
}

func (c *leaderController) recordCutoverResult(expected state.Record, reverseError error) error {
	return c.commitEvent(&expected, state.CutoverReported{FreezeDuration: time.Duration(c.freezeDuration.Load()), ReverseFailure: describeError(reverseError)})
}
