package cutover

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Finish ends the reverse stream and forgets the source's password. After a cutover, the source stays fenced, and goes offline.
func (c *Coordinator) Finish(ctx context.Context, request FinishRequest) (warnings []string, err error) {
	checked, _ := c.store.Read() // The commit reports this error.
	if checked.Phase == state.PhaseCompleted && !checked.IsFinished {
		if !request.KeepsSourceReadable && !request.AcceptsStaleReads && !checked.IsDetached && checked.Attempt == nil {
			if err := fence.RejectGlobalReaders(ctx, c.store, checked); err != nil {
				return warnings, err
			}
		}
		warnings = c.config.Proxies.DescribeDirectClients(ctx, checked)
	}
	var previous, latest state.Record
	overwriteWarnings, err := c.config.Reverse.RunAfterOverwriteCheck(ctx, checked, func() error {
		return c.store.CommitRecord(nil, func(current state.Record, _ *statemachine.State, _ *logentry.Transaction) (state.Event, error) {
			previous = current
			return state.Finished{KeepsSourceReadable: request.KeepsSourceReadable}, nil
		})
	})
	if warnings = append(warnings, overwriteWarnings...); err != nil {
		return warnings, err
	}
	failpoint.Trigger("finish-after-commit")
	c.config.ReconcileTasks()
	err = c.store.WaitForState(ctx, func(applied *statemachine.State) (bool, error) {
		latest, err = state.Read(applied)
		return !latest.IsCleanupDue(), err
	})
	if previous.Reverse != nil && previous.Fence.ChannelControl == profile.ControlByOperator {
		warnings = append(warnings, reverse.OperatorRemovalNote)
	}
	if latest.OfflineModeNote != "" {
		warnings = append(warnings, latest.OfflineModeNote)
	}
	switch {
	case err != nil || latest.CleanupFailure == "":
		return warnings, err
	case previous.Reverse != nil || previous.IsCleanupDue():
		return warnings, errors.New(latest.CleanupFailure)
	default:
		warnings = append(warnings, "warning: "+latest.CleanupFailure)
		return warnings, nil
	}
}

// runCleanup tries cleanUpSource for a bounded time, because the source may be gone, and then forgets its password.
func (c *Coordinator) runCleanup(ctx context.Context, current state.Record) error {
	stepContext, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	cause := poll.Retry(stepContext, source.IsTransient, func(ctx context.Context) error { return c.cleanUpSource(ctx, current) })
	var ended state.CleanupEnded
	if current.Cleanup.SetsOfflineMode || current.Cleanup.StoresFence {
		ended.OfflineModeNote = fence.RetireSource(ctx, c.store, current)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if cause != nil {
		ended.Failure = fmt.Sprintf("the migration is finished, but its channel remains on the source; run STOP REPLICA and RESET REPLICA ALL "+
			"FOR CHANNEL '%s' there: %s", fence.NewReverseChannel(nil, current.Fence).Name, state.DescribeError(cause))
		if values := current.Cleanup.OriginalValues; values != nil {
			ended.Failure += ". Unless the source restarts, also run " + reverse.FormatSetGlobal(values)
		}
	}
	return c.store.CommitEvent(&current, ended)
}

func (c *Coordinator) cleanUpSource(ctx context.Context, current state.Record) error {
	if current.Cleanup.HasNoChannel {
		return nil
	}
	if current.IsDetached {
		// This cluster refuses the channel, so one that receives follows the original of the backup.
		if threads, err := fence.ReadChannelState(ctx, current); err != nil || threads.IsReceiving || !threads.IsConfigured {
			return err
		}
	}
	session, err := fence.OpenSession(ctx, c.store, current)
	if err != nil {
		return err
	}
	defer session.Close()
	if err = reverse.EndReverseStream(ctx, session, current.Cleanup.OriginalValues); err == nil && current.Cleanup.HasFilter {
		err = reverse.ClearIgnoredTables(ctx, session.Conn)
	}
	if err != nil || current.IsDetached {
		return err
	}
	if current.Phase != state.PhaseCompleted {
		return nil
	}
	if _, err := session.CompleteEventFence(ctx, current); err != nil {
		return err
	}
	return session.AddToSchemaFence(ctx, current)
}
