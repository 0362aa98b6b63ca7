package binlogfile

import (
	"context"
	"io"
	"sync"

	"github.com/transload/transload/internal/mysql/binlog"
)

const (
	// The read-ahead is at most parallelFileCount * maxQueuedChunkCount * bufferSize bytes, which is 216 MiB.
	parallelFileCount = 6
	// maxQueuedChunkCount lets a whole segment of an archive be decoded before its turn.
	maxQueuedChunkCount = 144
)

var chunkPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// rangeReader is the output of a concurrent scanRange. err is valid once chunks is closed.
type rangeReader struct {
	chunks chan []byte
	err    error
}

// WriteEvents writes the transactions from firstNumber through lastNumber, as the content of a binlog file after its magic number.
// It fetches, decompresses and verifies several files at once. It writes the events before a failure too.
func (s Sequence) WriteEvents(ctx context.Context, output io.Writer, firstNumber, lastNumber uint64) error {
	var scans sync.WaitGroup
	defer scans.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for readers := []*rangeReader{}; firstNumber <= lastNumber || len(readers) > 0; readers = readers[1:] {
		for firstNumber <= lastNumber && len(readers) < parallelFileCount {
			for len(s.Files) > 0 && s.Files[0].LastNumber < firstNumber {
				s.Files = s.Files[1:]
			}
			reader, remaining, rangeFirst, rangeLast := &rangeReader{chunks: make(chan []byte, maxQueuedChunkCount)}, s, firstNumber, lastNumber
			if len(s.Files) > 0 {
				rangeLast = min(lastNumber, s.Files[0].LastNumber)
			}
			scans.Go(func() { reader.queueEvents(ctx, remaining, rangeFirst, rangeLast) })
			readers, firstNumber = append(readers, reader), rangeLast+1
		}
		if err := readers[0].writeChunks(output); err != nil {
			return err
		}
	}
	return context.Cause(ctx) // A canceled reader drops chunks.
}

func (r *rangeReader) queueEvents(ctx context.Context, sequence Sequence, firstNumber, lastNumber uint64) {
	defer close(r.chunks)
	chunk := chunkPool.Get().(*[bufferSize]byte)[:0]
	queueChunk := func() {
		// No chunk may follow a dropped one.
		if ctx.Err() == nil {
			select {
			case r.chunks <- chunk:
			case <-ctx.Done():
			}
		}
	}
	defer queueChunk()
	r.err = sequence.scanRange(ctx, firstNumber, lastNumber, func(event []byte, _ *binlog.GTIDEvent) error {
		for len(chunk)+len(event) > bufferSize {
			freeSize := bufferSize - len(chunk)
			chunk, event = append(chunk, event[:freeSize]...), event[freeSize:]
			queueChunk()
			chunk = chunkPool.Get().(*[bufferSize]byte)[:0]
		}
		chunk = append(chunk, event...)
		return nil
	})
}

func (r *rangeReader) writeChunks(output io.Writer) error {
	for chunk := range r.chunks {
		if _, err := output.Write(chunk); err != nil {
			return err
		}
		chunkPool.Put((*[bufferSize]byte)(chunk[:bufferSize]))
	}
	return r.err
}
