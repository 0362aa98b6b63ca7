package state

import (
	"cmp"
	"errors"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// PromoteRequest enables writes on the cluster without the source. Its fields are confirmations by the operator.
type PromoteRequest struct {
	// SourceIsStopped says that the source's process has ended.
	SourceIsStopped bool `json:"source_is_stopped,omitempty"`
	// ExternalFence says that the source gets no write, even after a restart.
	ExternalFence bool `json:"external_fence,omitempty"`
	// AcceptsDifferences accepts tables that are invalid, unchecked or different.
	AcceptsDifferences bool `json:"accepts_differences,omitempty"`
	// AcceptsDataLoss accepts that the cluster lacks transactions which the source is known to have had, or that the leader has not seen the source.
	AcceptsDataLoss bool `json:"accepts_data_loss,omitempty"`
}

// FenceGuarantee is what the record proves about the fence of a source that does not answer.
type FenceGuarantee int

const (
	// FenceNotGuaranteed: the source may accept writes, now and after a restart.
	FenceNotGuaranteed FenceGuarantee = iota
	// FencedAfterRestart: the source may accept writes until its process ends.
	FencedAfterRestart
	// FencedContinuously: no statement that lifts the fence has been sent since the cutover.
	FencedContinuously
)

// GetFenceGuarantee returns what r proves without a connection to the source.
func (r *Record) GetFenceGuarantee() FenceGuarantee {
	switch {
	case r.Phase == PhaseRollingBack:
		return FencedContinuously
	case r.Phase != PhaseRestoringSource:
		return FenceNotGuaranteed
	case r.Attempt.UnfenceStep == UnfenceNotSent || r.Fence.IsExternal:
		// The operator lifts an external fence only in PhaseRolledBack.
		return FencedContinuously
	case r.Attempt.UnfenceStep == UnfenceUntilRestart && !r.Fence.RequiresSchemaFence():
		return FencedAfterRestart
	default:
		return FenceNotGuaranteed
	}
}

// CheckConfirmation requires the operator to confirm what guarantee leaves open.
func (request PromoteRequest) CheckConfirmation(guarantee FenceGuarantee, mayHaveProxiedSessions bool) error {
	const risk = "cannot promote: the source may be running and accepting writes, and the cluster would lack them. "
	switch {
	case guarantee == FencedContinuously:
		return nil
	case request.ExternalFence && mayHaveProxiedSessions && !request.SourceIsStopped:
		// The end of the source's process closes every proxied session, and a new one needs a quorum.
		return errors.New("cannot promote: a partitioned node would keep serving its proxied connections from a source that is only fenced. " +
			"Make sure that the source is shut down, and pass --source-is-stopped too; or run `transload migrate proxy --disable`, " +
			"and stop and remove each node that does not answer")
	case request.ExternalFence:
		return nil
	case guarantee == FenceNotGuaranteed:
		return errors.New(risk + "It may also accept writes after a restart. Make sure that it is shut down and " +
			"can start only with --super-read-only, or that no client can reach it; then pass --external-fence")
	case !request.SourceIsStopped:
		return errors.New(risk + "Make sure that it is shut down, and pass --source-is-stopped; a restart brings it back read-only")
	default:
		return nil
	}
}

// Promoted enables writes on the cluster without the source.
type Promoted struct {
	Request PromoteRequest
	// CheckedRunNumber is the RunNumber from before the checks.
	CheckedRunNumber       uint64
	MayHaveProxiedSessions bool
	// LossError describes the losses and differences that Request does not accept, or is nil.
	LossError error
	// LostGTIDSet and Notes are stored in CutoverResult.
	LostGTIDSet gtid.Set
	Notes       []string
}

// CheckPromotionIsPossible returns nil if a cluster in mode has a complete copy, and no cutover runs.
func (r *Record) CheckPromotionIsPossible(mode logentry.AccessMode) error {
	switch {
	case r.Phase == PhaseNone || r.Phase == PhaseCuttingOver:
		return NewPhaseError("promote", r.Phase)
	case mode == logentry.AccessLoading:
		return errors.New("cannot promote: the load is not complete")
	default:
		return nil
	}
}

func (e Promoted) apply(t *transition) error {
	const cause = "an operator ran `transload migrate promote`"
	if t.RunNumber != e.CheckedRunNumber {
		return ErrSuperseded
	}
	// The rollback may have reached the source since the request was checked.
	guarantee := t.GetFenceGuarantee()
	if err := cmp.Or(e.Request.CheckConfirmation(guarantee, e.MayHaveProxiedSessions || t.Proxy != nil), e.LossError); err != nil {
		return err
	}
	if guarantee == FencedContinuously {
		return rollbackFailed{cause}.apply(t)
	}
	t.effects.RequiredSourceGTIDSet = new(t.cluster.SourceGTIDSet)
	t.recordSupersededGTIDs(t.cluster.SourceGTIDSet)
	t.TakeoverUUID = gtid.FormatUUID(t.cluster.ServerUUID)
	t.openAccess()
	t.nextPhase, t.Attempt, t.AttemptFailure, t.Paused, t.Failure = PhaseCompleted, nil, cause, false, ""
	// The external fence of an earlier cutover has ended with its rollback or abort.
	t.Fence.IsExternal, t.HasUnfinishedRollback = false, false
	// A reverse stream would overwrite rows that only the source has.
	t.dropReverseStream()
	t.Cutover = &CutoverResult{FinalGTIDSet: t.cluster.SourceGTIDSet.String(), LostGTIDSet: e.LostGTIDSet.String(), Notes: e.Notes}
	return nil
}
