package scan

// minimumInterleavedBytes is the size from which a table takes long enough for its bottleneck to matter.
const minimumInterleavedBytes = 64 << 20

// bottleneck is the resource that a table's rows mostly use. Tables with different bottlenecks are read at the same time.
type bottleneck uint8

const (
	// bottleneckLeader is the encoding and indexing of many small rows.
	bottleneckLeader bottleneck = iota
	// bottleneckSource is the printing of JSON documents.
	bottleneckSource
	bottleneckLink
	bottleneckCount
)

func (t *Target) getBottleneck() bottleneck {
	hasSmallValues := t.estimateValueBytes() < minimumHashedValueBytes
	switch {
	case t.needsSample() || (hasSmallValues && len(t.paths) > 0):
		return bottleneckSource
	case hasSmallValues:
		return bottleneckLeader
	default:
		return bottleneckLink
	}
}

func (j *Job) canInterleave() bool {
	return !j.IsAtomic && len(j.Targets) == 1 && j.Targets[0].EstimatedBytes >= minimumInterleavedBytes && IsOrdered(j.Targets[0].Table)
}

// selectInterleavedJob considers the first ready job of each bottleneck, and returns the one with an unread range that has read the
// smallest share of its rows. So they end at about the same time. It returns nil if there is none.
func selectInterleavedJob(jobs []*Job, isReady func(*Job) bool) (selected *Job) {
	var isConsidered [bottleneckCount]bool
	getShare := func(job *Job) float64 {
		return float64(job.Targets[0].requestedRowCount) / float64(1+job.Targets[0].EstimatedRows)
	}
	for _, job := range jobs {
		if !job.canInterleave() || !isReady(job) {
			continue
		}
		target := job.Targets[0]
		kind := target.getBottleneck()
		if !isConsidered[kind] && len(target.Ranges) > 0 && (selected == nil || getShare(job) < getShare(selected)) {
			selected = job
		}
		isConsidered[kind] = true
	}
	return selected
}
