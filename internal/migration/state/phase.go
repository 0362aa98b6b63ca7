package state

import "fmt"

// Phase is the replicated state of the migration.
type Phase string

// The phases.
const (
	PhaseNone      Phase = "none"
	PhaseLoading   Phase = "loading"
	PhaseFollowing Phase = "following"
	// PhaseCuttingOver: the source may be fenced, and client writes to the cluster wait.
	PhaseCuttingOver Phase = "cutting_over"
	// PhaseUnfencing: a cutover attempt was aborted, and the source is being made writable again.
	PhaseUnfencing Phase = "unfencing"
	// PhaseCompleted: the cluster accepts writes, and the source is fenced.
	PhaseCompleted Phase = "completed"
	// PhaseRollingBack: the cluster is fenced, and the source applies the rest of the reverse stream.
	PhaseRollingBack Phase = "rolling_back"
	// PhaseRestoringSource: the source has every transaction, and is being made writable. Only Promote reverses that.
	PhaseRestoringSource Phase = "restoring_source"
	// PhaseRolledBack: the source accepts writes. It is PhaseFollowing in all else if Status.IsFollowing.
	PhaseRolledBack Phase = "rolled_back"
	// PhaseAborted: nothing runs. The copied data and its position remain, and Start resumes from them.
	PhaseAborted Phase = "aborted"
	// PhaseUnknown is never recorded. A new leader reports it until it has applied the entries of its predecessor.
	PhaseUnknown Phase = "unknown"
)

// nextPhases lists the transitions. Apply rejects any other.
var nextPhases = map[Phase][]Phase{
	PhaseNone:            {PhaseLoading},
	PhaseLoading:         {PhaseFollowing, PhaseAborted, PhaseCompleted},
	PhaseFollowing:       {PhaseCuttingOver, PhaseAborted, PhaseCompleted},
	PhaseCuttingOver:     {PhaseCompleted, PhaseUnfencing, PhaseFollowing},
	PhaseUnfencing:       {PhaseFollowing, PhaseCompleted},
	PhaseCompleted:       {PhaseRollingBack, PhaseLoading},
	PhaseRollingBack:     {PhaseRestoringSource, PhaseCompleted, PhaseRolledBack},
	PhaseRestoringSource: {PhaseRolledBack, PhaseCompleted},
	PhaseRolledBack:      {PhaseCuttingOver, PhaseAborted, PhaseCompleted, PhaseNone, PhaseLoading},
	PhaseAborted:         {PhaseLoading, PhaseNone, PhaseCompleted},
}

// NewPhaseError says that operation is not possible in phase.
func NewPhaseError(operation string, phase Phase) error {
	if phase == PhaseNone {
		return fmt.Errorf("cannot %s: no migration is recorded; run `transload migrate start`", operation)
	}
	if phase == PhaseRestoringSource || phase == PhaseUnfencing {
		return fmt.Errorf("cannot %s: the migration is in phase %s; %s", operation, phase, DescribeLostSourceHint(phase))
	}
	return fmt.Errorf("cannot %s: the migration is in phase %s", operation, phase)
}

func DescribeLostSourceHint(phase Phase) string {
	const hint = "if the source is lost, `transload migrate promote` enables writes on the cluster"
	if phase == PhaseRestoringSource {
		return hint
	}
	return hint + ", and `transload migrate abort --source-is-stopped` only ends the attempt"
}
