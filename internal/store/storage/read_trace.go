package storage

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Followers apply writes without reading, so the caches of a new leader would be cold. Each therefore repeats a sample of the leader's
// reads, which covers the keys in proportion to their use. See journal/warm-successor.md.

const (
	maxTraceLength    = 2048
	maxTracedKeySize  = 512
	maxTraceDuration  = time.Second
	replayedScanCount = 16
	// A database is cold while its share of reads from the disk exceeds that of the traced one by coldShareMargin.
	coldShareMargin = 0.02
)

// ReadTrace is a series of consecutive lookups and starts of scans.
type ReadTrace struct {
	// Number increases with each trace of a database. It is zero before the first one.
	Number uint64       `json:"number"`
	Reads  []TracedRead `json:"reads,omitempty"`
	// DiskReadCount is the number of the process's reads that missed the page cache meanwhile.
	DiskReadCount uint64 `json:"disk_read_count,omitempty"`
}

// TracedRead is a lookup of Key, or if End is set, a scan of [Key, End).
type TracedRead struct {
	Key       []byte `json:"k"`
	End       []byte `json:"e,omitempty"`
	IsReverse bool   `json:"r,omitempty"`
}

// readTracer records one ReadTrace after each request, and otherwise costs a read one atomic load.
type readTracer struct {
	isRecording atomic.Bool

	mutex              sync.Mutex
	finished, current  ReadTrace
	startTime          time.Time
	firstDiskReadCount uint64
}

func (t *readTracer) recordRead(read TracedRead) {
	if len(read.Key) > maxTracedKeySize || len(read.End) > maxTracedKeySize {
		return
	}
	read.Key, read.End = bytes.Clone(read.Key), bytes.Clone(read.End)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isRecording.Load() {
		return
	}
	diskReadCount := diskReads.missCount.Load()
	if len(t.current.Reads) == 0 {
		t.startTime, t.firstDiskReadCount = time.Now(), diskReadCount
	}
	t.current.Reads, t.current.DiskReadCount = append(t.current.Reads, read), diskReadCount-t.firstDiskReadCount
	if len(t.current.Reads) == maxTraceLength {
		t.finishTrace()
	}
}

// finishTrace requires t.mutex.
func (t *readTracer) finishTrace() {
	t.current.Number = t.finished.Number + 1
	t.finished, t.current = t.current, ReadTrace{}
	t.isRecording.Store(false)
}

// TakeReadTrace returns the last trace of the database's snapshots, without Reads if its number is knownNumber. It starts the next one.
func (s Snapshot) TakeReadTrace(knownNumber uint64) ReadTrace {
	cache := s.rows.Load()
	if cache == nil {
		return ReadTrace{}
	}
	t := &cache.tracer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.current.Reads) > 0 && time.Since(t.startTime) >= maxTraceDuration {
		t.finishTrace()
	}
	if t.isRecording.Store(true); t.finished.Number == knownNumber {
		return ReadTrace{Number: knownNumber}
	}
	return t.finished
}

// Replay repeats the reads on reader, one at a time, and takes a token of limiter for each one that misses the page cache. It reports
// whether more of them did than in the traced database. If not, the caches are as warm, or the data is too large for both.
func (t ReadTrace) Replay(ctx context.Context, reader Reader, limiter *rate.Limiter) (isCold bool, err error) {
	var buffer []byte
	var diskReadCount uint64
	for _, read := range t.Reads {
		earlierCount := diskReads.missCount.Load()
		if read.End == nil {
			buffer, _, err = reader.Get(buffer[:0], read.Key)
		} else {
			err = replayScan(reader, read)
		}
		if err == nil && diskReads.missCount.Load() != earlierCount {
			diskReadCount, err = diskReadCount+1, limiter.Wait(ctx)
		}
		if err != nil {
			return false, err
		}
	}
	return float64(diskReadCount) > float64(t.DiskReadCount)+coldShareMargin*float64(len(t.Reads)), nil
}

func replayScan(reader Reader, read TracedRead) error {
	open := reader.NewIterator
	if read.IsReverse {
		open = reader.NewReverseIterator
	}
	iterator, err := open(read.Key, read.End)
	if err != nil {
		return err
	}
	for count := 0; count < replayedScanCount && iterator.Next(); count++ {
	}
	return errors.Join(iterator.Err(), iterator.Close())
}
