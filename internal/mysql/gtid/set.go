package gtid

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
)

// Interval is an inclusive range of transaction numbers.
type Interval struct{ First, Last uint64 }

// sequence holds the numbers of one source. The intervals are non-empty,
// sorted, and neither overlap nor touch.
type sequence struct {
	source    Source
	intervals []Interval
}

// Set is a set of GTIDs. The zero value is the empty set.
//
// Assignment copies a Set shallowly. Call Clone before using Add, AddInterval
// or AddSet on a Set that another variable shares. Every other method leaves
// its operands unchanged, and its result shares no memory with them.
type Set struct {
	sequences []sequence // sorted by source
}

// NewSet returns the set of the given GTIDs.
func NewSet(gtids ...GTID) Set {
	var set Set
	for _, id := range gtids {
		set.Add(id)
	}
	return set
}

// Add inserts id in place. Extending an existing interval does not allocate.
// It panics unless id.Number is between 1 and MaxNumber.
func (s *Set) Add(id GTID) { s.AddInterval(id.Source, Interval{id.Number, id.Number}) }

// AddInterval inserts a range of numbers in place. It panics unless
// 1 <= added.First <= added.Last <= MaxNumber.
func (s *Set) AddInterval(source Source, added Interval) {
	if err := added.validate(); err != nil {
		panic("gtid: " + err.Error())
	}
	index, found := s.findSequence(source)
	if !found {
		s.sequences = slices.Insert(s.sequences, index, sequence{source, []Interval{added}})
		return
	}
	intervals := s.sequences[index].intervals
	start := findInterval(intervals, added.First-1)
	end := start
	for ; end < len(intervals) && intervals[end].First <= added.Last+1; end++ {
		added = Interval{min(added.First, intervals[end].First), max(added.Last, intervals[end].Last)}
	}
	s.sequences[index].intervals = slices.Replace(intervals, start, end, added)
}

// AddSet inserts every GTID of other in place.
func (s *Set) AddSet(other Set) {
	for source, interval := range other.Intervals() {
		s.AddInterval(source, interval)
	}
}

// Clone returns a copy that shares no memory with s.
func (s Set) Clone() Set {
	sequences := slices.Clone(s.sequences)
	intervals := make([]Interval, 0, s.CountIntervals())
	for i := range sequences {
		start := len(intervals)
		intervals = append(intervals, sequences[i].intervals...)
		sequences[i].intervals = slices.Clip(intervals[start:])
	}
	return Set{sequences}
}

// CountIntervals returns the number of ranges of consecutive GTIDs.
func (s Set) CountIntervals() (count int) {
	for _, sequence := range s.sequences {
		count += len(sequence.intervals)
	}
	return count
}

// IsEmpty reports whether s has no GTID.
func (s Set) IsEmpty() bool { return len(s.sequences) == 0 }

// Count returns the number of GTIDs, saturating at math.MaxUint64.
func (s Set) Count() uint64 {
	var count uint64
	for _, interval := range s.Intervals() {
		count += min(interval.Last-interval.First+1, math.MaxUint64-count)
	}
	return count
}

// Intervals iterates over the intervals in order of source and number.
func (s Set) Intervals() iter.Seq2[Source, Interval] {
	return func(yield func(Source, Interval) bool) {
		for _, sequence := range s.sequences {
			for _, interval := range sequence.intervals {
				if !yield(sequence.source, interval) {
					return
				}
			}
		}
	}
}

// FilterByUUID returns the GTIDs of uuid, under every tag.
func (s Set) FilterByUUID(uuid [16]byte) Set {
	result := s.Clone()
	result.sequences = slices.DeleteFunc(result.sequences, func(q sequence) bool { return q.source.UUID != uuid })
	return result
}

// Contains reports whether id is in s.
func (s Set) Contains(id GTID) bool {
	intervals := s.getIntervals(id.Source)
	index := findInterval(intervals, id.Number)
	return index < len(intervals) && intervals[index].First <= id.Number
}

// ContainsSet reports whether every GTID of other is in s.
func (s Set) ContainsSet(other Set) bool {
	for source, interval := range other.Intervals() {
		intervals := s.getIntervals(source)
		index := findInterval(intervals, interval.Last)
		if index == len(intervals) || intervals[index].First > interval.First {
			return false
		}
	}
	return true
}

// Intersects reports whether s and other have a GTID in common.
func (s Set) Intersects(other Set) bool {
	for source, interval := range other.Intervals() {
		intervals := s.getIntervals(source)
		index := findInterval(intervals, interval.First)
		if index < len(intervals) && intervals[index].First <= interval.Last {
			return true
		}
	}
	return false
}

// Equal reports whether s and other have the same GTIDs.
func (s Set) Equal(other Set) bool {
	return slices.EqualFunc(s.sequences, other.sequences, func(a, b sequence) bool {
		return a.source == b.source && slices.Equal(a.intervals, b.intervals)
	})
}

// Union returns the GTIDs that are in s or in other.
func (s Set) Union(other Set) Set {
	result := s.Clone()
	result.AddSet(other)
	return result
}

// Subtract returns the GTIDs of s that are not in other.
func (s Set) Subtract(other Set) Set {
	var result Set
	for source, remaining := range s.Intervals() {
		removed := other.getIntervals(source)
		for i := findInterval(removed, remaining.First); i < len(removed) && removed[i].First <= remaining.Last; i++ {
			if removed[i].First > remaining.First {
				result.AddInterval(source, Interval{remaining.First, removed[i].First - 1})
			}
			remaining.First = removed[i].Last + 1
		}
		if remaining.First <= remaining.Last {
			result.AddInterval(source, remaining)
		}
	}
	return result
}

// Intersect returns the GTIDs that are in both s and other.
func (s Set) Intersect(other Set) Set { return s.Subtract(s.Subtract(other)) }

func (s Set) findSequence(source Source) (index int, found bool) {
	return slices.BinarySearchFunc(s.sequences, source, func(q sequence, target Source) int {
		return compareSources(q.source, target)
	})
}

func (s Set) getIntervals(source Source) []Interval {
	if index, found := s.findSequence(source); found {
		return s.sequences[index].intervals
	}
	return nil
}

// findInterval returns the index of the first interval that ends at or after number.
func findInterval(intervals []Interval, number uint64) int {
	return sort.Search(len(intervals), func(i int) bool { return intervals[i].Last >= number })
}

func (i Interval) validate() error {
	if i.First == 0 || i.First > i.Last || i.Last > MaxNumber {
		return fmt.Errorf("invalid interval %d-%d: expected 1 <= first <= last <= %d", i.First, i.Last, uint64(MaxNumber))
	}
	return nil
}

// sourceInterval is an interval read from input, which may be in any order.
type sourceInterval struct {
	source Source
	Interval
}

// buildSet sorts its input first, so that every insertion appends and input
// in descending order does not take quadratic time.
func buildSet(intervals []sourceInterval) Set {
	slices.SortFunc(intervals, func(a, b sourceInterval) int {
		return cmp.Or(compareSources(a.source, b.source), cmp.Compare(a.First, b.First))
	})
	var set Set
	for _, interval := range intervals {
		set.AddInterval(interval.source, interval.Interval)
	}
	return set
}
