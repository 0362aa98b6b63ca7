package storage

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/transload/transload/internal/base/scale"
)

const (
	// maximumDeferredRunCount is the number of sorted runs from which compactions run during a bulk load too.
	maximumDeferredRunCount = 48
	// maximumSmallRunCount applies instead while L0 has less than smallLevelBytes. Each commit adds two runs of metadata,
	// and a compaction of so little ends long before a load has to wait for it.
	maximumSmallRunCount = 112
	smallLevelBytes      = 4 << 30
	// maximumIngestionGap ends the deferral when a bulk load pauses.
	maximumIngestionGap = time.Minute
	grantInterval       = 100 * time.Millisecond
)

// compactionScheduler runs as many compactions as Pebble asks for, except that it defers them during a bulk load. Each commit
// of a load adds a sorted run to every index, and one merge of many runs costs little more than one of a few.
// See journal/load-compaction.md.
type compactionScheduler struct {
	db      pebble.DBForCompaction
	changed chan struct{}
	stopped chan struct{}
	granter sync.WaitGroup

	runningCount atomic.Int64
	// bulkLoadEnd is the time, in Unix nanoseconds, at which a bulk load counts as ended unless it ingests again.
	bulkLoadEnd atomic.Int64
	// hasRunCapacity is true if the last ingestion of a bulk load found few enough sorted runs to defer compactions.
	hasRunCapacity atomic.Bool
	// manualCount is the number of callers that wait for compactions.
	manualCount atomic.Int64
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{changed: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// DeferCompactions precedes each ingestion of a bulk load.
func (d *DB) DeferCompactions() {
	metrics, runLimit := d.db.Metrics(), maximumDeferredRunCount
	if metrics.Levels[0].TablesSize < scale.Divide[int64](smallLevelBytes) {
		runLimit = maximumSmallRunCount
	}
	d.compactions.hasRunCapacity.Store(metrics.ReadAmp() < runLimit)
	d.compactions.bulkLoadEnd.Store(time.Now().Add(maximumIngestionGap).UnixNano())
}

// ResumeCompactions ends the effect of DeferCompactions.
func (d *DB) ResumeCompactions() { d.compactions.bulkLoadEnd.Store(0) }

func (s *compactionScheduler) isBulkLoading() bool {
	return time.Now().UnixNano() < s.bulkLoadEnd.Load()
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	s.granter.Go(func() {
		for ticks := time.Tick(grantInterval); ; {
			select {
			case <-s.stopped:
				return
			case <-ticks:
			case <-s.changed:
			}
			s.startWaitingCompactions()
		}
	})
}

// Unregister implements pebble.CompactionScheduler.
func (s *compactionScheduler) Unregister() {
	close(s.stopped)
	s.granter.Wait()
}

func (s *compactionScheduler) startWaitingCompactions() {
	for s.tryAcquire() {
		if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting || !s.db.Schedule(compactionGrant{s}) {
			s.runningCount.Add(-1)
			return
		}
	}
}

func (s *compactionScheduler) tryAcquire() bool {
	if s.manualCount.Load() == 0 && s.hasRunCapacity.Load() && s.isBulkLoading() {
		return false
	}
	count := s.runningCount.Load()
	return count < int64(s.db.GetAllowedWithoutPermission()) && s.runningCount.CompareAndSwap(count, count+1)
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return s.tryAcquire(), compactionGrant{s}
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// compactionGrant implements pebble.CompactionGrantHandle.
type compactionGrant struct{ scheduler *compactionScheduler }

func (compactionGrant) Started()                                          {}
func (compactionGrant) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (compactionGrant) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (g compactionGrant) Done() {
	g.scheduler.runningCount.Add(-1)
	g.scheduler.UpdateGetAllowedWithoutPermission()
}
