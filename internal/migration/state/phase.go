package state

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
	PhaseNone:            {PhaseLoading, PhaseFollowing},
	PhaseLoading:         {PhaseFollowing, PhaseAborted, PhaseCompleted},
	PhaseFollowing:       {PhaseLoading, PhaseCuttingOver, PhaseAborted, PhaseCompleted},
	PhaseCuttingOver:     {PhaseCompleted, PhaseUnfencing, PhaseFollowing},
	PhaseUnfencing:       {PhaseFollowing, PhaseCompleted},
	PhaseCompleted:       {PhaseRollingBack, PhaseLoading, PhaseFollowing},
	PhaseRollingBack:     {PhaseRestoringSource, PhaseCompleted, PhaseRolledBack},
	PhaseRestoringSource: {PhaseRolledBack, PhaseCompleted},
	PhaseRolledBack:      {PhaseCuttingOver, PhaseAborted, PhaseCompleted, PhaseNone, PhaseLoading},
	PhaseAborted:         {PhaseLoading, PhaseNone, PhaseCompleted},
}
