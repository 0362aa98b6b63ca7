package schemachange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// ResumeTimeout is how long a new leader keeps the work of an interrupted statement for its repetition.
const ResumeTimeout = 10 * time.Minute

var errLeaderChanged = fmt.Errorf("%w: %w during a schema change", commit.ErrNotCommitted, commit.ErrNotLeader)

// ReleaseAbandonedIDs deletes the unfinished indexes of earlier leaders that no statement can resume. Call it at the start of each
// epoch; Execute does so too.
func ReleaseAbandonedIDs(ctx context.Context, epoch *commit.Epoch) error {
	return releaseInterruptedJobs(ctx, epoch, func(*job) bool { return false })
}

// ReleaseInterruptedJobs also deletes those that a statement could resume. Call it ResumeTimeout after the start of each epoch.
func ReleaseInterruptedJobs(ctx context.Context, epoch *commit.Epoch) error {
	return releaseInterruptedJobs(ctx, epoch, func(*job) bool { return true })
}

func releaseInterruptedJobs(ctx context.Context, epoch *commit.Epoch, isObsolete func(*job) bool) error {
	return commitRelease(ctx, epoch, func(state *statemachine.State, release *logentry.Transaction) {
		var jobIDs []uint32
		for _, j := range listJobs(state) {
			if jobIDs = append(jobIDs, j.listIDs()...); j.Owner != getOwner(epoch) && (!j.isResumable(state) || isObsolete(j)) {
				j.addRelease(release)
				release.Conditions.Records = append(release.Conditions.Records, j.newUnchangedCondition(state))
			}
		}
		for _, id := range state.Catalog.ReservedIDs {
			if state.Catalog.ReservationTerm != epoch.Term() && !slices.Contains(jobIDs, id) {
				release.Catalog.ReleaseIDs = append(release.Catalog.ReleaseIDs, id)
			}
		}
	})
}

// commitRelease commits the transaction that fill completes, unless it releases no ID.
func commitRelease(ctx context.Context, epoch *commit.Epoch, fill func(*statemachine.State, *logentry.Transaction)) error {
	for {
		state := epoch.State()
		release := &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: state.Catalog.Version}}
		if fill(state, release); len(release.Catalog.ReleaseIDs) == 0 {
			return nil
		}
		if err := commitInternal(ctx, epoch, release); !errors.Is(err, statemachine.ErrConditionFailed) {
			return err
		}
	}
}

// reserveIDs keeps other statements from assigning the IDs of p while its work runs. If p has work, it also starts e.job.
func (e *execution) reserveIDs(ctx context.Context, p plan) error {
	for current := p; ; {
		reservation := &logentry.Transaction{Catalog: &catalog.Change{
			BaseVersion: current.base.Version, LastID: current.Change.LastID, ReserveIDs: current.NewIDs, ReservationTerm: e.epoch.Term(),
		}}
		started, err := e.addJob(reservation, current)
		if err != nil {
			return err
		}
		future, err := e.epoch.Submit(ctx, reservation)
		if err == nil {
			e.reservedIDs, e.job = current.NewIDs, started
			*p.Result = *current.Result
			return convertInternalError(ctx, future.Wait(ctx))
		}
		if !errors.Is(err, catalog.ErrVersionMismatch) {
			return err
		}
		if current, err = e.makePlan(ctx); err != nil {
			return err
		}
		if !current.canReplace(p) {
			return errRestart
		}
	}
}

// addJob makes reservation start the job of p and, unless writers are excluded, its change log. The result is nil if p has no work.
func (e *execution) addJob(reservation *logentry.Transaction, p plan) (j *job, err error) {
	if p.Work == nil {
		return j, nil
	}
	lastID := max(p.base.LastID, p.Change.LastID)
	j = &job{
		Version: jobRecordVersion, LogID: lastID + 1, KeyMapID: lastID + 2, PlanIDs: p.NewIDs,
		TableID: p.Work.Old.ID, TableVersion: p.Work.Old.Version, Owner: getOwner(e.epoch), ConnectionID: e.ConnectionID,
		ScanSpans: []scanSpan{newScanSpan(getIndexSpan(p.Work.Old.Primary))},
	}
	if e.canResume(p) {
		j.Fingerprint, err = e.computeFingerprint(p)
	}
	reservation.Catalog.LastID, reservation.Catalog.ReserveIDs, reservation.Records = j.KeyMapID, j.listIDs(), j.encodeRecords()
	if !e.isOffline {
		var primaryIndexIDs []uint32
		for _, table := range p.listReadTables() {
			primaryIndexIDs = append(primaryIndexIDs, table.Primary.ID)
		}
		reservation.Records = append(reservation.Records, commit.NewChangeLogRecord(j.LogID, primaryIndexIDs...))
	}
	return j, err
}

// canResume reports whether the checkpoints of p stay valid across a leader change, which releases all table locks.
func (e *execution) canResume(p plan) bool {
	return e.IsResumable && (!e.isOffline || e.Locks == nil) && p.Work.Removal == nil && !isSequential(p.Work)
}

// resumeJob takes over the interrupted job of the same statement, if there is one, and gives p its IDs. It releases the other
// interrupted jobs of the table, which the commit of p would invalidate.
func (e *execution) resumeJob(ctx context.Context, p plan) error {
	state := e.epoch.State()
	for _, j := range listJobs(state) {
		if j.TableID != p.Work.Old.ID || j.Owner == getOwner(e.epoch) || !j.isResumable(state) || !e.canResume(p) {
			continue
		}
		resumed := *e
		resumed.job, resumed.reservedIDs = j, j.PlanIDs
		current, err := resumed.makePlan(ctx)
		if err != nil || !current.canReplace(p) {
			continue
		}
		if fingerprint, err := resumed.computeFingerprint(current); err != nil || fingerprint != j.Fingerprint {
			continue
		}
		j.Owner, j.ConnectionID = getOwner(e.epoch), e.ConnectionID
		claim := &logentry.Transaction{Records: j.encodeRecords(), Conditions: logentry.Conditions{Records: []logentry.RecordWrite{j.newUnchangedCondition(state)}}}
		if _, err := e.epoch.Submit(ctx, claim); errors.Is(err, statemachine.ErrConditionFailed) {
			return errRestart
		} else if err != nil {
			return err
		}
		*e, *p.Result = resumed, *current.Result
		break
	}
	return releaseInterruptedJobs(ctx, e.epoch, func(j *job) bool { return j.TableID == p.Work.Old.ID })
}

// addRelease makes transaction, which has a catalog change, end the reservation of the current attempt.
func (e *execution) addRelease(transaction *logentry.Transaction) {
	if e.job != nil {
		e.job.addRelease(transaction)
	} else {
		transaction.Catalog.ReleaseIDs = e.reservedIDs
	}
}

// releaseReservation runs even after cancellation. If it fails, the epoch has ended, and the next
// leader resumes the job or releases the IDs.
func (e *execution) releaseReservation() {
	_ = commitRelease(e.epoch.Context(), e.epoch, func(_ *statemachine.State, release *logentry.Transaction) { e.addRelease(release) })
	e.reservedIDs, e.job = nil, nil
}

// commitInternal commits a step that precedes the statement's own transaction.
func commitInternal(ctx context.Context, epoch *commit.Epoch, transaction *logentry.Transaction) error {
	return convertInternalError(ctx, epoch.Commit(ctx, transaction))
}

// convertInternalError hides the unknown outcome of a step, because the statement certainly has not committed.
func convertInternalError(ctx context.Context, err error) error {
	switch {
	case !errors.Is(err, commit.ErrOutcomeUnknown):
		return err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	default:
		return errLeaderChanged
	}
}
