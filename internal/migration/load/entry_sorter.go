package load

import (
	"math"
	"sync"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// maximumUnsortedBytes is the size at which buffered entries become runs.
	maximumUnsortedBytes = 8 << 20
	// sortOverheadBytes is what a storage.Sorter needs for each key, with a margin.
	sortOverheadBytes = 32
)

// idleSorters are empty, and never write a file.
var idleSorters = sync.Pool{New: func() any { return storage.NewSorter("", math.MaxInt) }}

// runsByIndex has sorted runs by index ID.
type runsByIndex map[uint32][]*storage.Run

func (r runsByIndex) addRuns(other runsByIndex) {
	for indexID, runs := range other {
		r[indexID] = append(r[indexID], runs...)
	}
}

// entrySorter turns the entries of several indexes into sorted runs in memory.
type entrySorter struct {
	// sorters are by index ID. Sorting each index alone is faster, because its keys share a prefix.
	sorters                 map[uint32]*storage.Sorter
	runs                    runsByIndex
	unsortedBytes, runBytes int
}

func newEntrySorter() entrySorter {
	return entrySorter{sorters: map[uint32]*storage.Sorter{}, runs: runsByIndex{}}
}

func (s *entrySorter) addEntry(key, value []byte) error {
	if s.unsortedBytes >= scale.Divide(maximumUnsortedBytes) {
		s.sortEntries()
	}
	indexID, _ := rowcodec.DecodeIndexID(key)
	sorter := s.sorters[indexID]
	if sorter == nil {
		sorter = idleSorters.Get().(*storage.Sorter)
		s.sorters[indexID] = sorter
	}
	s.unsortedBytes += len(key) + len(value) + sortOverheadBytes
	return sorter.Set(key, value)
}

// sortEntries moves the buffered entries into runs.
func (s *entrySorter) sortEntries() {
	for indexID, sorter := range s.sorters {
		run := sorter.TakeRun()
		s.runs[indexID], s.runBytes = append(s.runs[indexID], run), s.runBytes+run.Size()
		idleSorters.Put(sorter)
	}
	clear(s.sorters)
	s.unsortedBytes = 0
}
