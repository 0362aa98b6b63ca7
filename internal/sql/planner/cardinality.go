package planner

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// sampledValueCount is the number of values of an index whose rows are counted.
const sampledValueCount = 16

// estimateRowsPerKey returns the average number of rows that agree in the leading parts of index, for a sample of their values. The
// sample is spread over the index, because its first values are often the oldest and most frequent.
func (s *Statistics) estimateRowsPerKey(table *catalog.Table, index *catalog.Index, partCount int) (float64, error) {
	return s.getEstimate(estimateKey{indexID: index.ID, partCount: partCount}, func(view *statemachine.View) (float64, error) {
		starts, err := spreadKeys(view, index, sampledValueCount)
		var spans []keyrange.Span
		if err == nil {
			spans, err = sampleValues(view, table, index, partCount, starts)
		}
		if err == nil && len(spans) < sampledValueCount { // With so few values, take them in turn.
			spans, err = sampleValues(view, table, index, partCount, make([][]byte, sampledValueCount))
		}
		if err != nil {
			return 0, err
		}
		rowCount, err := s.estimateSpans(table, index, spans)
		return rowCount / float64(max(len(spans), 1)), err
	})
}

// spreadKeys returns count evenly spaced keys between the first and the last key of index.
func spreadKeys(view *statemachine.View, index *catalog.Index, count uint64) (keys [][]byte, _ error) {
	lower, upper := rowcodec.IndexBounds(index.ID)
	var ends [2][]byte
	for i := range ends {
		iterator, err := storage.OpenIterator(view.Reader, lower, upper, i == 1)
		if err != nil {
			return nil, err
		}
		if iterator.Next() {
			ends[i] = bytes.Clone(iterator.Key())
		}
		if err := errors.Join(iterator.Err(), iterator.Close()); err != nil {
			return nil, err
		}
	}
	commonLength := 0
	for commonLength < min(len(ends[0]), len(ends[1])) && ends[0][commonLength] == ends[1][commonLength] {
		commonLength++
	}
	toNumber := func(key []byte) uint64 {
		return binary.BigEndian.Uint64(slices.Concat(key[commonLength:], make([]byte, 8)))
	}
	step := (toNumber(ends[1]) - toNumber(ends[0])) / count
	for i := range count {
		keys = append(keys, binary.BigEndian.AppendUint64(bytes.Clone(ends[0][:commonLength]), toNumber(ends[0])+step/2+i*step))
	}
	return keys, nil
}

// sampleValues returns, for each of starts, the span of the next value of the leading parts that is new and not NULL.
func sampleValues(view *statemachine.View, table *catalog.Table, index *catalog.Index, partCount int, starts [][]byte) (spans []keyrange.Span, _ error) {
	const maxSeekCount = 4 * sampledValueCount
	leading := *index
	leading.Parts = index.Parts[:partCount]
	lower, upper := rowcodec.IndexBounds(index.ID)
	for seekCount := 0; len(spans) < len(starts) && seekCount < maxSeekCount; seekCount++ {
		if start := starts[len(spans)]; bytes.Compare(start, lower) > 0 {
			lower = start
		}
		row, err := readFirstRow(view, table, index, lower, upper)
		if row == nil || err != nil {
			return spans, err
		}
		prefix := rowcodec.AppendRowPrefix(nil, table, &leading, row)
		if lower = rowcodec.AppendPrefixEnd(nil, prefix); !rowcodec.HasNullPart(table, &leading, row) {
			spans = append(spans, keyrange.Span{Lower: prefix, Upper: lower})
		}
	}
	return spans, nil
}

func readFirstRow(view *statemachine.View, table *catalog.Table, index *catalog.Index, lower, upper []byte) (_ rowcodec.Row, err error) {
	iterator, err := view.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Err(), iterator.Close()) }()
	if !iterator.Next() {
		return nil, nil
	}
	primaryKey := iterator.Key()
	if index != table.Primary {
		if primaryKey, err = rowcodec.PrimaryKeyFromIndexEntry(nil, table, iterator.Key(), iterator.Value()); err != nil {
			return nil, err
		}
	}
	encoded, isFound, err := view.Get(nil, primaryKey)
	if !isFound || err != nil {
		return nil, err
	}
	return rowcodec.DecodeRow(nil, table, encoded)
}

// EstimateCardinality returns the number of distinct values of the leading parts of an index.
func (s *Statistics) EstimateCardinality(table *catalog.Table, index *catalog.Index, partCount int) (uint64, error) {
	rowCount, err := s.EstimateRowCount(table)
	if err != nil || index.Kind != catalog.IndexOrdered {
		return rowCount, err
	}
	rowsPerKey, err := s.estimateRowsPerKey(table, index, partCount)
	return uint64(float64(rowCount) / max(rowsPerKey, 1)), err
}
