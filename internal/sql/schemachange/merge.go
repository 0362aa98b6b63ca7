package schemachange

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	maxSampleCount = 256
	// minMergeSize is the entry bytes that justify one more range, and so one more file.
	minMergeSize = 1 << 20
	// maxOpenRunCount bounds the files and block buffers of the concurrent merges of one index.
	maxOpenRunCount = 512
)

// entrySorter sorts one worker's entries of one index, and samples their keys.
//
// In a unique index the key gets the old primary key as a suffix, which keeps duplicates apart, and the
// value starts with the lengths of the unique prefix (0 if the entry is exempt) and of the real key.
type entrySorter struct {
	*storage.Sorter
	// samples is a uniform sample of keys that no group of duplicates straddles.
	samples          [][]byte
	entryCount, size int
	key, value       []byte
}

func (s *entrySorter) add(e entry, uniquePrefix, oldKey []byte) error {
	s.entryCount++
	s.size += len(e.key) + len(e.value)
	sample := e.key
	if uniquePrefix != nil {
		sample = uniquePrefix
	}
	if len(s.samples) < maxSampleCount {
		s.samples = append(s.samples, bytes.Clone(sample))
	} else if i := rand.IntN(s.entryCount); i < maxSampleCount {
		s.samples[i] = append(s.samples[i][:0], sample...)
	}
	if !e.index.Unique {
		return s.Set(e.key, e.value)
	}
	s.key = append(append(s.key[:0], e.key...), oldKey[rowcodec.IndexPrefixSize:]...)
	s.value = binary.AppendUvarint(binary.AppendUvarint(s.value[:0], uint64(len(uniquePrefix))), uint64(len(e.key)))
	s.value = append(s.value, e.value...)
	return s.Set(s.key, s.value)
}

// mergeIndex writes the entries of flushed sorters, merging key ranges in parallel.
func (r *round) mergeIndex(ctx context.Context, index *catalog.Index, inputs []*entrySorter) error {
	var sorters []*storage.Sorter
	var samples [][]byte
	size := 0
	for _, input := range inputs {
		sorters, samples, size = append(sorters, input.Sorter), append(samples, input.samples...), size+input.size
	}
	slices.SortFunc(samples, bytes.Compare)
	runCount := len(inputs) + 2*size/max(r.sorterBudget, 1)
	rangeCount := max(1, min(getWorkerCount(), size/minMergeSize, maxOpenRunCount/runCount))
	bounds := make([][]byte, rangeCount+1)
	for i := 1; i < rangeCount; i++ {
		bounds[i] = samples[i*len(samples)/rangeCount]
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range rangeCount {
		group.Go(func() error {
			ctx := admission.WithSiblingTask(ctx)
			return r.addFiles(ctx, func(output storage.Writer) error {
				output = &yieldingWriter{Writer: output, ctx: ctx}
				if index.Unique {
					output = &uniqueWriter{Writer: output}
				}
				return storage.MergeSorterRange(ctx, output, bounds[i], bounds[i+1], sorters...)
			})
		})
	}
	return group.Wait()
}

// yieldingWriter lets the traffic of the node take precedence over a merge.
type yieldingWriter struct {
	storage.Writer
	ctx        context.Context
	entryCount int
}

// Set implements storage.Writer.
func (w *yieldingWriter) Set(key, value []byte) error {
	if w.entryCount++; w.entryCount%rowsPerLimitCheck == 0 && admission.Yield(w.ctx) != nil {
		return context.Cause(w.ctx)
	}
	return w.Writer.Set(key, value)
}

// uniqueWriter receives the sorted entries of a unique index in the form of entrySorter.
type uniqueWriter struct {
	storage.Writer
	previousPrefix []byte
}

// duplicateError carries the unique prefix that two entries share.
type duplicateError struct{ prefix []byte }

func (*duplicateError) Error() string { return "duplicate entry in a unique index" }

// Set implements storage.Writer.
func (w *uniqueWriter) Set(key, value []byte) error {
	prefixLength, size := binary.Uvarint(value)
	keyLength, secondSize := binary.Uvarint(value[size:])
	if prefixLength > 0 && bytes.Equal(key[:prefixLength], w.previousPrefix) {
		return &duplicateError{prefix: w.previousPrefix}
	}
	w.previousPrefix = append(w.previousPrefix[:0], key[:prefixLength]...)
	return w.Writer.Set(key[:keyLength], value[size+secondSize:])
}
