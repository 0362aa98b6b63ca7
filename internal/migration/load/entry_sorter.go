package load

import (
	"math"
	"slices"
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
	// sorters[i] has the entries of indexIDs[i]. Sorting each index alone is faster, because its keys share a prefix.
	sorters                 []*storage.Sorter
	indexIDs                []uint32
	runs                    runsByIndex
	unsortedBytes, runBytes int
}

func newEntrySorter() entrySorter {
	return entrySorter{runs: runsByIndex{}}
}

func (s *entrySorter) addEntry(key, value []byte) error {
	if s.unsortedBytes >= scale.Divide(maximumUnsortedBytes) {
		s.sortEntries()
	}
	indexID, _ := rowcodec.DecodeIndexID(key)
	index := slices.Index(s.indexIDs, indexID)
	if index < 0 {
		index, s.indexIDs, s.sorters = len(s.sorters), append(s.indexIDs, indexID), append(s.sorters, idleSorters.Get().(*storage.Sorter))
	}
	s.unsortedBytes += len(key) + len(value) + sortOverheadBytes
	return s.sorters[index].Set(key, value)
}

// sortEntries moves the buffered entries into runs.
func (s *entrySorter) sortEntries() {
	for i, sorter := range s.sorters {
		indexID, run := s.indexIDs[i], sorter.TakeRun()
		s.runs[indexID], s.runBytes = append(s.runs[indexID], run), s.runBytes+run.Size()
		idleSorters.Put(sorter)
	}
	s.sorters, s.indexIDs, s.unsortedBytes = nil, nil, 0
}
