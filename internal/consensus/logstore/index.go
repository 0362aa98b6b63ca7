package logstore

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// Annotation is the part of an entry that is available without a disk read.
type Annotation struct {
	Index uint64
	Type  raftpb.EntryType
	Data  []byte
	// ExternalBytes is the size of the files that are retained with the entry.
	ExternalBytes int64
}

// position locates an entry record in a segment.
type position struct {
	Offset, DataSize uint32
	// SavedKiBBefore is the value of run.SavedKiB before the entry was added.
	SavedKiBBefore uint32
}

func (p position) endOffset() int64 { return int64(p.Offset) + recordHeaderSize + int64(p.DataSize) }

// run is a sequence of consecutive entries of one term in one segment. Its
// fields are exported for the encoding of segment summaries.
type run struct {
	Segment, FirstIndex, Term uint64
	Positions                 []position
	Annotations               []Annotation
	// SavedKiB is the sum of Options.MeasureSavedBytes, in KiB, for the entries that were added to the run.
	SavedKiB uint32
}

func (r *run) endIndex() uint64 { return r.FirstIndex + uint64(len(r.Positions)) }

// searchAnnotations returns the number of annotations before index.
func (r *run) searchAnnotations(index uint64) int {
	return sort.Search(len(r.Annotations), func(i int) bool { return r.Annotations[i].Index >= index })
}

// appendRun appends next to runs, extending the last run if next continues it.
// It copies the slices of next.
func appendRun(runs []run, next run) []run {
	if count := len(runs); count > 0 && len(next.Positions) > 0 {
		last := &runs[count-1]
		if last.Segment == next.Segment && last.Term == next.Term && last.endIndex() == next.FirstIndex {
			for _, added := range next.Positions {
				added.SavedKiBBefore += last.SavedKiB
				last.Positions = append(last.Positions, added)
			}
			last.SavedKiB += next.SavedKiB
			last.Annotations = append(last.Annotations, next.Annotations...)
			return runs
		}
	}
	next.Positions, next.Annotations = slices.Clone(next.Positions), slices.Clone(next.Annotations)
	return append(runs, next)
}

// entryIndex locates consecutive entries. No run is empty.
type entryIndex struct{ runs []run }

// add replaces the entries from next.FirstIndex on with next. If that leaves a
// gap, the earlier entries are dropped: they precede a reset.
func (x *entryIndex) add(next run) {
	for len(x.runs) > 0 && x.runs[len(x.runs)-1].FirstIndex >= next.FirstIndex {
		x.runs = x.runs[:len(x.runs)-1]
	}
	if count := len(x.runs); count > 0 {
		switch last := &x.runs[count-1]; {
		case last.endIndex() < next.FirstIndex:
			x.runs = nil
		case last.endIndex() > next.FirstIndex:
			last.SavedKiB = last.Positions[next.FirstIndex-last.FirstIndex].SavedKiBBefore
			last.Positions = last.Positions[:next.FirstIndex-last.FirstIndex]
			last.Annotations = last.Annotations[:last.searchAnnotations(next.FirstIndex)]
		}
	}
	if len(next.Positions) > 0 {
		x.runs = appendRun(x.runs, next)
	}
}

// dropThrough removes the entries up to and including index.
func (x *entryIndex) dropThrough(index uint64) {
	x.runs = slices.Delete(x.runs, 0, len(x.runs)-len(x.listRunsFrom(index+1)))
	if len(x.runs) > 0 && x.runs[0].FirstIndex <= index {
		first := &x.runs[0]
		first.Annotations = first.Annotations[first.searchAnnotations(index+1):]
		first.Positions = first.Positions[index+1-first.FirstIndex:]
		first.FirstIndex = index + 1
	}
}

// listRunsFrom returns the runs that contain entries at or after index.
func (x *entryIndex) listRunsFrom(index uint64) []run {
	return x.runs[sort.Search(len(x.runs), func(i int) bool { return x.runs[i].endIndex() > index }):]
}

// buildRuns describes a batch at offset of a segment. A reset is an empty run.
func buildRuns(segment uint64, offset int64, header batchHeader, entries []*raftpb.Entry, options *Options) []run {
	var runs []run
	if header.flags&flagReset != 0 {
		runs = append(runs, run{Segment: segment, FirstIndex: header.state.CompactedIndex + 1})
	}
	offset += batchHeaderSize
	for _, entry := range entries {
		if count := len(runs); count == 0 || runs[count-1].Term != entry.GetTerm() || runs[count-1].endIndex() != entry.GetIndex() {
			runs = append(runs, run{Segment: segment, FirstIndex: entry.GetIndex(), Term: entry.GetTerm()})
		}
		last := &runs[len(runs)-1]
		entryPosition := position{Offset: uint32(offset), DataSize: uint32(len(entry.Data)), SavedKiBBefore: last.SavedKiB}
		if options.MeasureSavedBytes != nil {
			last.SavedKiB += uint32(options.MeasureSavedBytes(entry) >> 10)
		}
		last.Positions = append(last.Positions, entryPosition)
		offset = entryPosition.endOffset()
		if data, externalBytes := options.Annotate(entry); data != nil {
			last.Annotations = append(last.Annotations, Annotation{entry.GetIndex(), entry.GetType(), slices.Clone(data), externalBytes})
		}
	}
	return runs
}
