package statemachine

import (
	"bytes"
	"iter"
	"strings"

	"github.com/transload/transload/internal/store/logentry"
)

// Record returns the value of the named record, or nil.
func (s *State) Record(name string) []byte {
	value, _ := s.records.Get(name)
	return value
}

// ScanRecords yields the name and value of each record whose name starts with prefix, in name order.
func (s *State) ScanRecords(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		s.records.Ascend(prefix, func(name string, value []byte) bool { return strings.HasPrefix(name, prefix) && yield(name, value) })
	}
}

// writeRecords requires that s is an unpublished copy. It copies only the tree nodes on the paths to writes.
func (s *State) writeRecords(writes []logentry.RecordWrite) {
	s.RecordsIndex++
	s.records = *s.records.Copy()
	for _, write := range writes {
		if write.Value == nil {
			s.records.Delete(write.Name)
		} else {
			s.records.Set(write.Name, bytes.Clone(write.Value))
		}
	}
}
