package state

// TaskKey identifies what a task works on. A task starts again when its key changes. The zero value means that it must not run.
type TaskKey struct {
	Phase  Phase
	Number uint64
}

// Tasks has the key of each task of the leader.
type Tasks struct {
	// Copy loads and follows the source.
	Copy TaskKey
	// LagMonitor samples the source's GTID set.
	LagMonitor TaskKey
	// Switch runs a cutover or rollback, watches the old source between them, and cleans it up. No other task changes the source.
	Switch TaskKey
	// Comparison compares tables in the background.
	Comparison TaskKey
	// ProxyMonitor collects the status of the proxies, and ShadowValidation repeats their statements on the cluster.
	ProxyMonitor, ShadowValidation TaskKey
}

// ListTasks returns the work that r calls for. A new leader therefore needs no separate recovery path.
func (r *Record) ListTasks() (tasks Tasks) {
	run, isRunning := TaskKey{Number: r.RunNumber}, !r.Paused && r.Failure == ""
	if r.IsMigrating() && !r.IsDetached {
		if tasks.LagMonitor = run; isRunning {
			tasks.Copy = run
		}
	}
	if r.IsCleanupDue() {
		tasks.Switch = TaskKey{PhaseNone, r.AttemptNumber}
	} else if r.Attempt != nil || (r.Phase == PhaseCompleted && !r.IsFinished) {
		tasks.Switch = TaskKey{r.Phase, r.AttemptNumber}
	}
	if r.HasSecondCopy() && r.Attempt == nil && isRunning {
		tasks.Comparison = TaskKey{r.Phase, r.RunNumber}
	}
	if r.Proxy != nil {
		if tasks.ProxyMonitor = run; r.IsFollowing() && isRunning {
			tasks.ShadowValidation = TaskKey{r.Phase, r.RunNumber}
		}
	}
	return tasks
}
