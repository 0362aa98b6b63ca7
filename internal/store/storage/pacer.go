package storage

import (
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Flushes and compactions come in bursts that saturate a disk whose average load is low, and the log's syncs queue behind them. The pacer
// spreads them out as far as their debt allows. It needs no knowledge of the disk. See journal/write-pacing.md.
const (
	// Each kind of output may always have baseBytesPerSecond, and committedByteFactor bytes for each committed one. A flush therefore
	// ends before the next memtable is half full, whatever the rate of commits.
	baseBytesPerSecond  = 24 << 20
	committedByteFactor = 2
	// Compactions may also have demandFactor times their average output of the last demandPeriod. While they are never idle, that grows exponentially.
	demandFactor = 1.5
	demandPeriod = 30 * time.Second
	// Their rate doubles with each two L0 sublevels beyond those that start a compaction, and is unlimited from unpacedSublevelCount on.
	dueSublevelCount     = l0CompactionThreshold / 2
	unpacedSublevelCount = 2 * dueSublevelCount
	// Nothing is paced after idleTimeout without a commit, or during a bulk load.
	idleTimeout = time.Second
	// maxUnusedCredit bounds the burst after a pause of maxWriteGap.
	maxWriteGap         = 100 * time.Millisecond
	maxUnusedCredit     = 2 << 20
	pacingInterval      = 4 * time.Millisecond
	sublevelsReadPeriod = 500 * time.Millisecond
)

type outputKind int

const (
	flushOutput outputKind = iota
	compactionOutput
)

// pacer delays the writes of flushes and compactions.
type pacer struct {
	// db is nil while Pebble opens, and without Options.PacesWrites. Nothing is paced then.
	db             atomic.Pointer[pebble.DB]
	isBulkLoading  func() bool
	committedBytes atomic.Int64
	writtenBytes   atomic.Uint64
	// waiterCount counts the callers and the stalled commits that wait for background work, which is not paced meanwhile.
	waiterCount atomic.Int64
	// hasFlushBacklog is true if the last flush began with several memtables.
	hasFlushBacklog atomic.Bool

	mutex             sync.Mutex
	budget            writeBudget
	sublevelsReadTime time.Time
}

// writeBudget holds the bytes that each outputKind may write. It does no I/O.
type writeBudget struct {
	credits                    [2]float64
	updateTime, lastCommitTime time.Time
	committedBytes             int64
	sublevelCount              int
	// compactionRate is the moving average of the compactions' output, in bytes a second.
	compactionRate float64
}

// advance adds the credits for the time until now, by which committedBytes were committed in all.
func (b *writeBudget) advance(now time.Time, committedBytes int64) {
	seconds, earned := now.Sub(b.updateTime).Seconds(), float64(committedByteFactor*(committedBytes-b.committedBytes))
	if b.updateTime, b.committedBytes = now, committedBytes; earned > 0 {
		b.lastCommitTime = now
	}
	b.compactionRate *= math.Exp(-seconds / demandPeriod.Seconds())
	earned += baseBytesPerSecond * seconds
	debtFactor := math.Exp2(float64(min(max(b.sublevelCount, dueSublevelCount), unpacedSublevelCount)-dueSublevelCount) / 2)
	for kind, added := range [...]float64{flushOutput: earned, compactionOutput: debtFactor * max(earned, demandFactor*b.compactionRate*seconds)} {
		// A large batch earns more than maxUnusedCredit at once, and the flush needs all of it.
		if seconds > maxWriteGap.Seconds() {
			b.credits[kind] = min(b.credits[kind]+added, maxUnusedCredit)
		} else if b.credits[kind] < maxUnusedCredit {
			b.credits[kind] += added
		}
	}
}

// trySpend reports whether byteCount bytes may be written now.
func (b *writeBudget) trySpend(kind outputKind, byteCount int, isUrgent bool) bool {
	isUrgent = isUrgent || b.updateTime.Sub(b.lastCommitTime) > idleTimeout || kind == compactionOutput && b.sublevelCount >= unpacedSublevelCount
	if !isUrgent && b.credits[kind] < 0 {
		return false
	}
	if b.credits[kind] -= float64(byteCount); isUrgent {
		b.credits[kind] = 0
	}
	if kind == compactionOutput {
		b.compactionRate += float64(byteCount) / demandPeriod.Seconds()
	}
	return true
}

func (p *pacer) trySpend(kind outputKind, byteCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	db, now := p.db.Load(), time.Now()
	isUrgent := db == nil || p.isBulkLoading() || p.waiterCount.Load() > 0 || kind == flushOutput && p.hasFlushBacklog.Load()
	if !isUrgent && kind == compactionOutput && now.Sub(p.sublevelsReadTime) > sublevelsReadPeriod {
		p.budget.sublevelCount, p.sublevelsReadTime = int(db.Metrics().Levels[0].Sublevels), now
	}
	p.budget.advance(now, p.committedBytes.Load())
	return p.budget.trySpend(kind, byteCount, isUrgent)
}

// suspend ends the pacing until resume is called.
func (p *pacer) suspend() (resume func()) {
	p.waiterCount.Add(1)
	return func() { p.waiterCount.Add(-1) }
}

func (p *pacer) newEventListener() pebble.EventListener {
	return pebble.EventListener{
		FlushBegin:      func(info pebble.FlushInfo) { p.hasFlushBacklog.Store(info.Input > 1) },
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { p.waiterCount.Add(1) },
		WriteStallEnd:   func() { p.waiterCount.Add(-1) },
	}
}

type pacedWriter struct {
	output io.Writer
	pacer  *pacer
	kind   outputKind
}

func (w pacedWriter) Write(data []byte) (int, error) {
	for !w.pacer.trySpend(w.kind, len(data)) {
		time.Sleep(pacingInterval)
	}
	w.pacer.writtenBytes.Add(uint64(len(data)))
	return w.output.Write(data)
}
