package planner

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// diveKeyCount is the number of keys that a plan counts before it estimates from sizes on disk.
	diveKeyCount = 400
	// Sizes on disk count whole blocks, so an estimate below maxCoarseKeyCount may be several times too high. For the keys of
	// one value, which recur, up to deepDiveKeyCount are then counted.
	maxCoarseKeyCount, deepDiveKeyCount = 10_000, 2000
	// uncachedKeyCount is the number of keys below which a span is counted each time.
	uncachedKeyCount = 32
	// sampleKeyCount is the number of keys from which the row count is extrapolated.
	sampleKeyCount = 5000
	// maxCountedKeys bounds counting when the keys are still in memory and so have no size on disk.
	maxCountedKeys = 200_000
	// minExtrapolatedRatio is the size of a table, relative to that of its sample, from which it is not counted.
	minExtrapolatedRatio = 4
	// temporaryRowCount is the guess for a temporary table. It is large enough to rule out nested scans.
	temporaryRowCount = 1000
	// estimateLifetimeFactor keeps an estimate for this multiple of the time that it took, which bounds the CPU share.
	estimateLifetimeFactor = 500
	maxEstimateLifetime    = time.Minute
	// lifetimePerRow keeps a large count longer, because it takes longer to change by a factor that matters.
	lifetimePerRow = time.Millisecond
	// An expired estimate of an index of at least minRenewedSize bytes is renewed without a sample, until it is maxEstimateAge old
	// or the size has changed by maxRenewedSizeChange.
	minRenewedSize, maxEstimateAge, maxRenewedSizeChange = 256 << 10, time.Hour, 0.1
	// maxCachedEstimates bounds the cache, which is cleared after that many additions.
	maxCachedEstimates = 1 << 14
)

// Statistics estimates row counts from the node's own data. It is safe for concurrent use.
type Statistics struct {
	machine *statemachine.Machine
	// estimates maps an estimateKey to its cachedEstimate.
	estimates  sync.Map
	storeCount atomic.Int64
}

// NewStatistics returns the statistics of a node.
func NewStatistics(machine *statemachine.Machine) *Statistics { return &Statistics{machine: machine} }

// estimateKey names the row count of an index, its rows per value of partCount leading parts, or the rows of a long span.
type estimateKey struct {
	indexID   uint32
	partCount int
	// lowerHash and upperHash identify the bounds of a span.
	lowerHash, upperHash uint64
}

func (s *Statistics) findEstimate(key estimateKey) (value float64, isValid bool) {
	cached, exists := s.estimates.Load(key)
	if !exists {
		return 0, false
	}
	return cached.(cachedEstimate).value, time.Now().Before(cached.(cachedEstimate).expiresAt)
}

type cachedEstimate struct {
	value     float64
	expiresAt time.Time
	// indexSize is that on disk at sampledAt.
	sampledAt time.Time
	indexSize uint64
}

func (e cachedEstimate) isRenewable(now time.Time, indexSize uint64) bool {
	return indexSize >= minRenewedSize && now.Sub(e.sampledAt) < maxEstimateAge &&
		math.Abs(float64(indexSize)-float64(e.indexSize)) <= maxRenewedSizeChange*float64(e.indexSize)
}

// ResetStatistics discards all estimates, as ANALYZE TABLE does.
func (s *Statistics) ResetStatistics() { s.estimates.Clear() }

func (s *Statistics) getEstimate(key estimateKey, compute func(view *statemachine.View) (float64, error)) (float64, error) {
	if value, isValid := s.findEstimate(key); isValid {
		return value, nil
	}
	start := time.Now()
	var indexSize uint64
	// One span can change entirely in an index of constant size.
	if key.lowerHash == 0 {
		var err error
		if indexSize, err = s.machine.EstimateSize(rowcodec.IndexBounds(key.indexID)); err != nil {
			return 0, err
		}
	}
	if cached, exists := s.estimates.Load(key); exists && cached.(cachedEstimate).isRenewable(start, indexSize) {
		renewed := cached.(cachedEstimate)
		renewed.expiresAt = start.Add(min(start.Sub(renewed.sampledAt), maxEstimateLifetime))
		s.estimates.Store(key, renewed)
		return renewed.value, nil
	}
	view := s.machine.View()
	defer view.Close()
	value, err := compute(view)
	if s.storeCount.Add(1)%maxCachedEstimates == 0 {
		s.estimates.Clear()
	}
	if err == nil {
		lifetime := min(max(time.Since(start)*estimateLifetimeFactor, time.Duration(value)*lifetimePerRow), maxEstimateLifetime)
		s.estimates.Store(key, cachedEstimate{value: value, expiresAt: start.Add(lifetime), sampledAt: start, indexSize: indexSize})
	}
	return value, err
}

// EstimateIndexSize returns the bytes that an index takes on disk.
func (s *Statistics) EstimateIndexSize(index *catalog.Index) (uint64, error) {
	return s.machine.EstimateSize(rowcodec.IndexBounds(index.ID))
}

// EstimateRowCount is exact for a small table. For a large one it extrapolates the density of the first keys.
func (s *Statistics) EstimateRowCount(table *catalog.Table) (uint64, error) {
	if table.IsTemporary() {
		return temporaryRowCount, nil
	}
	rowCount, err := s.getEstimate(estimateKey{indexID: table.Primary.ID}, func(view *statemachine.View) (float64, error) {
		lower, upper := rowcodec.IndexBounds(table.Primary.ID)
		count, lastKey, err := countKeys(view, lower, upper, sampleKeyCount)
		if err != nil || count < sampleKeyCount {
			return float64(count), err
		}
		sampleSize, sampleErr := s.machine.EstimateSize(lower, lastKey)
		totalSize, err := s.machine.EstimateSize(lower, upper)
		if err = errors.Join(err, sampleErr); err != nil {
			return 0, err
		}
		if sampleSize > 0 && totalSize/sampleSize >= minExtrapolatedRatio {
			return float64(count) * float64(totalSize) / float64(sampleSize), nil
		}
		count, _, err = countKeys(view, lower, upper, maxCountedKeys)
		return float64(count), err
	})
	return uint64(rowCount), err
}

// countKeys counts at most limit keys, and returns the last one if it reached limit.
func countKeys(view *statemachine.View, lower, upper []byte, limit int) (count int, lastKey []byte, err error) {
	iterator, err := view.NewIterator(lower, upper)
	if err != nil {
		return 0, nil, err
	}
	for count < limit && iterator.Next() {
		if count++; count == limit {
			lastKey = bytes.Clone(iterator.Key())
		}
	}
	return count, lastKey, errors.Join(iterator.Err(), iterator.Close())
}

func (s *Statistics) estimateLongSpan(view *statemachine.View, table *catalog.Table, index *catalog.Index, current keyrange.Span) (float64, error) {
	rowCount, countErr := s.EstimateRowCount(table)
	indexSize, indexErr := s.EstimateIndexSize(index)
	spanSize, err := s.machine.EstimateSize(current.Lower, current.Upper)
	if err = errors.Join(err, countErr, indexErr); err != nil {
		return 0, err
	}
	if spanSize > 0 {
		estimated := max(diveKeyCount, float64(rowCount)*float64(spanSize)/float64(indexSize))
		if estimated < maxCoarseKeyCount && len(current.Values) > 0 {
			if count, _, err := countKeys(view, current.Lower, current.Upper, deepDiveKeyCount); count < deepDiveKeyCount || err != nil {
				return float64(count), err
			}
		}
		return estimated, nil
	}
	count, _, err := countKeys(view, current.Lower, current.Upper, sampleKeyCount)
	if count == sampleKeyCount {
		return max(sampleKeyCount, float64(rowCount)/2), err
	}
	return float64(count), err
}

// estimateSpans returns the rows in spans. Of many spans it measures a few, evenly spaced.
func (s *Statistics) estimateSpans(table *catalog.Table, index *catalog.Index, spans []keyrange.Span) (float64, error) {
	const maxSampledSpans = 8
	sampledCount, total := min(len(spans), maxSampledSpans), 0.0
	for i := range sampledCount {
		rowCount, err := s.estimateSpan(table, index, spans[i*len(spans)/sampledCount])
		if err != nil {
			return 0, err
		}
		total += rowCount
	}
	return total * float64(len(spans)) / float64(max(sampledCount, 1)), nil
}

// estimateRanges is estimateSpans for the spans of a condition. It measures the first by itself, because that is often open-ended.
func (s *Statistics) estimateRanges(table *catalog.Table, index *catalog.Index, spans []keyrange.Span) (float64, error) {
	if len(spans) < 2 || len(spans[0].Values) > 0 {
		return s.estimateSpans(table, index, spans)
	}
	first, firstErr := s.estimateSpan(table, index, spans[0])
	others, err := s.estimateSpans(table, index, spans[1:])
	return first + others, errors.Join(firstErr, err)
}

// estimateSpan counts a short span. It remembers the estimate of a long one, since the common values of a column recur.
func (s *Statistics) estimateSpan(table *catalog.Table, index *catalog.Index, span keyrange.Span) (float64, error) {
	if index.Unique && len(span.Values) >= len(index.Parts) && !slices.ContainsFunc(span.Values, func(value rowcodec.Value) bool { return value == nil }) {
		return 1, nil
	}
	key := estimateKey{indexID: index.ID, lowerHash: xxhash.Sum64(span.Lower), upperHash: xxhash.Sum64(span.Upper)}
	if rowCount, isValid := s.findEstimate(key); isValid {
		return rowCount, nil
	}
	view := s.machine.View()
	defer view.Close()
	if count, _, err := countKeys(view, span.Lower, span.Upper, uncachedKeyCount); count < uncachedKeyCount || err != nil {
		return float64(count), err
	}
	return s.getEstimate(key, func(view *statemachine.View) (float64, error) {
		if count, _, err := countKeys(view, span.Lower, span.Upper, diveKeyCount); count < diveKeyCount || err != nil {
			return float64(count), err
		}
		return s.estimateLongSpan(view, table, index, span)
	})
}
