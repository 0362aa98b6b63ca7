package migration

import (
	"context"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// runCompletedPhase ends the cutover's attempt with its result, and then watches the old source and
// its reverse stream until Finish. It returns only with an error.
func (t *term) runCompletedPhase(ctx context.Context, current record) error {
	if current.Reverse == nil {
		if err := t.recordCutoverResult(current, nil); err != nil {
			return err
		}
	}
	startContext, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	session, err := t.openControlSession(startContext, current)
	if err == nil {
		defer session.Close()
		err = t.restoreFence(startContext, session, current)
	}
	if err == nil {
		err = session.stopEventScheduler(startContext, current) // A restart of the source starts it.
	}
	reserver := lockReserver{term: t, session: session}
	if err == nil {
		err = reserver.reserveLocks(startContext, current)
	}
	refill := memoryRefill{term: t, session: session}
	if err == nil && current.Reverse != nil {
		err = t.detectSourceRestart(startContext, session)
		if err == nil {
			err = refill.begin(startContext, current)
		}
		if err == nil {
			err = t.startReverseStream(startContext, session, current)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if recordError := t.recordCutoverResult(current, err); recordError != nil {
		return recordError
	}
	areEventsFenced := false
	for tuner := (reverseTuner{term: t, session: session}); err == nil; {
		t.switchTask.setRetryError(nil)
		if err = t.detectSourceWrites(ctx, &refill, current); err == nil && current.Reverse != nil {
			var status *ReverseStreamStatus
			if status, err = t.measureReverseStream(ctx, session); err == nil {
				err = tuner.adaptSettings(ctx, current, status)
			}
			if err == nil {
				err = t.detectUnsyncedCommits(ctx, session, current)
			}
			if err == nil {
				err = refill.advance(ctx, current)
			}
			if err == nil {
				err = t.redirectReverseStream(ctx, session, current)
			}
			if err == nil && status.LagTransactions == 0 {
				err = t.unmarkReplicatedAccounts(ctx, session)
			} else if err == nil {
				t.endApplierBlockers(ctx, session)
			}
			if err == nil {
				err = t.extendSchemaFence(ctx, session)
			}
		}
		if err == nil {
			err = reserver.reserveLocks(ctx, current)
		}
		if err == nil && !areEventsFenced {
			areEventsFenced, err = t.completeEventFence(ctx, session, current)
		}
		if err == nil {
			err = t.serveReverseView(ctx, session)
		}
	}
	if ctx.Err() == nil {
		t.reverseStatus.Store(&ReverseStreamStatus{Error: describeError(err)})
	}
	return err
}

// restoreFence runs on each new session, because an administrator can lift super_read_only, and so can
// a restart with --no-defaults. A source that needs the schema fence and lacks it gets it now.
func (t *term) restoreFence(ctx context.Context, session controlSession, current record) error {
	if current.Fence.IsExternal {
		return nil
	}
	found, err := readFence(ctx, session.Conn)
	if err == nil && !found.WasSuperReadOnly {
		t.logger.Warn("the old source has lost super_read_only; setting it again")
		if err := t.restoreSchemaFence(ctx, session, current); err != nil {
			t.logger.Error("the old source's databases could not be made read-only", "error", err)
		}
		err = newSourceServer(session.Conn).setSuperReadOnly(ctx, current.Source)
	}
	if err != nil || !session.Capabilities().HasReplication {
		return err
	}
	if err := session.stopForeignChannels(ctx); err != nil {
		t.logger.Error("a replication channel that bypasses the old source's fence could not be stopped", "error", err)
	}
	return nil
}

// extendSchemaFence covers the databases that the reverse stream has created. After a transient error, the next call tries again.
func (t *term) extendSchemaFence(ctx context.Context, session controlSession) error {
	current, err := readRecord(t.machine.State())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	return session.addToSchemaFence(ctx, current)
}

func (t *term) restoreSchemaFence(ctx context.Context, session controlSession, expected record) error {
	// An earlier session of this task may have added the plan.
	current, err := readRecord(t.machine.State())
	if err == nil && current.Fence.Schemas == nil {
		if current.Fence.Schemas, err = planSchemaFence(ctx, session.Conn, current); err != nil || current.Fence.Schemas == nil {
			return err
		}
		err = t.advancePhase(expected, func(updated *record, _ *logentry.Transaction) error {
			updated.Fence.Schemas = current.Fence.Schemas
			return nil
		})
	}
	if err != nil {
		return err
	}
	return session.setSchemaFence(ctx, current, true)
}

// detectSourceWrites records the transactions that the old source has committed by itself since the cutover.
func (t *term) detectSourceWrites(ctx context.Context, refill *memoryRefill, expected record) error {
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	latest, err := readRecord(t.machine.State())
	if err != nil {
		return err
	}
	executed, err := refill.session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	sourceOnly, err := t.subtractCommittedGTIDs(ctx, executed.Subtract(latest.ImplicitTruncations))
	if sourceOnly == "" || sourceOnly == latest.SourceOnlyGTIDSet {
		return err
	}
	// The applier may open a MEMORY table at any time after memoryRefill.begin.
	if latest.Reverse != nil {
		if err := refill.recordImplicitTruncations(ctx, expected, nil); err != nil {
			return err
		}
	}
	return t.advancePhase(expected, func(current *record, _ *logentry.Transaction) error {
		sourceOnly = executed.Subtract(current.ImplicitTruncations).Subtract(t.machine.State().ExecutedGTIDSet()).String()
		if sourceOnly == "" || sourceOnly == current.SourceOnlyGTIDSet {
			return errNoChange
		}
		t.logger.Error("the old source has committed transactions after the cutover, which the cluster lacks", "gtid_set", sourceOnly)
		current.SourceOnlyGTIDSet = sourceOnly
		return nil
	})
}

// subtractCommittedGTIDs returns the text of the GTIDs of executed that the cluster has not committed.
func (t *term) subtractCommittedGTIDs(ctx context.Context, executed gtid.Set) (string, error) {
	if executed.Subtract(t.machine.State().ExecutedGTIDSet()).IsEmpty() {
		return "", nil
	}
	// The reverse stream can deliver a committed transaction before the state of this node shows it.
	if err := t.epoch.Barrier(ctx); err != nil {
		return "", err
	}
	return executed.Subtract(t.machine.State().ExecutedGTIDSet()).String(), nil
}

func (t *term) recordCutoverResult(expected record, reverseError error) error {
	return t.advancePhase(expected, func(current *record, _ *logentry.Transaction) error {
		if current.Attempt == nil {
			return errNoChange
		}
		current.Attempt = nil
		current.Cutover.FreezeSeconds = time.Duration(t.freezeDuration.Load()).Seconds()
		if current.Cutover.ReverseStream = current.Reverse != nil; reverseError != nil {
			current.Cutover.Notes = append(current.Cutover.Notes, "The reverse stream has not started yet, and the leader keeps trying: "+describeError(reverseError))
		}
		return nil
	})
}
