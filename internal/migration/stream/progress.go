package stream

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
)

// Progress holds the counters of successive Followers. The zero value is ready for use.
type Progress struct {
	isConnected      atomic.Bool
	transactionCount atomic.Uint64
	byteCount        atomic.Uint64
	commitTimeMicros atomic.Int64
	retryError       atomic.Pointer[string]
	sourceGTIDSet    atomic.Pointer[gtid.Set]
	sourceUUID       atomic.Pointer[string]
	lastReceivedGTID atomic.Pointer[gtid.GTID]
	// lastChangeGTID is the last received transaction other than DROP TEMPORARY TABLE.
	lastChangeGTID atomic.Pointer[gtid.GTID]
	// batchMutex is held for reading while a batch is submitted.
	batchMutex sync.RWMutex
	// streamUUID is the server_uuid of the latest connection of the stream.
	streamUUID          atomic.Pointer[string]
	cutoverRequestCount atomic.Int32
	promotionCount      atomic.Int32
	isWaitingForSource  atomic.Bool

	knownMutex sync.Mutex
	// known has each transaction that the source has reported as executed, or has begun to send.
	known gtid.Set
}

// Measurement is a reading of Progress. The counts cover committed transactions only.
type Measurement struct {
	// IsConnected is true once the source has answered the current dump request.
	IsConnected      bool
	TransactionCount uint64
	ByteCount        uint64
	// CommitTime is the source's commit time of the last transaction, or the Unix epoch.
	CommitTime time.Time
	// RetryError is why the stream is not connected, or empty.
	RetryError string
}

// Measure returns the current values.
func (p *Progress) Measure() Measurement {
	measurement := Measurement{
		IsConnected:      p.isConnected.Load() && !p.IsWaitingForSource(),
		TransactionCount: p.transactionCount.Load(),
		ByteCount:        p.byteCount.Load(),
		CommitTime:       time.UnixMicro(p.commitTimeMicros.Load()),
	}
	if text := p.retryError.Load(); text != nil && !measurement.IsConnected {
		measurement.RetryError = *text
	}
	return measurement
}

// IsApplying reports whether the current connection has received a whole transaction that applied lacks.
func (p *Progress) IsApplying(applied gtid.Set) bool {
	last := p.lastReceivedGTID.Load()
	return last != nil && p.isConnected.Load() && !applied.Contains(*last)
}

// HasReceivedChangeBeyond reports whether a received transaction after applied is not DROP TEMPORARY TABLE.
func (p *Progress) HasReceivedChangeBeyond(applied gtid.Set) bool {
	last := p.lastChangeGTID.Load()
	return last != nil && !applied.Contains(*last)
}

// SuspendBatches keeps the Followers from submitting a batch until resume is called.
func (p *Progress) SuspendBatches() (resume func()) {
	p.batchMutex.Lock()
	return p.batchMutex.Unlock
}

// SetSourceGTIDSet tells the Followers what the source has executed. Without it, a Follower knows of no backlog beyond Options.Until.
func (p *Progress) SetSourceGTIDSet(executed gtid.Set) {
	p.sourceGTIDSet.Store(&executed)
	p.knownMutex.Lock()
	defer p.knownMutex.Unlock()
	p.known = p.known.Union(executed)
}

func (p *Progress) addKnownGTID(id gtid.GTID) {
	p.knownMutex.Lock()
	defer p.knownMutex.Unlock()
	p.known.Add(id)
}

// GetKnownGTIDSet returns the transactions that the source has reported as executed, or has begun to send.
func (p *Progress) GetKnownGTIDSet() gtid.Set {
	p.knownMutex.Lock()
	defer p.knownMutex.Unlock()
	return p.known.Clone()
}

// ResetKnownGTIDSet empties GetKnownGTIDSet, for a new load.
func (p *Progress) ResetKnownGTIDSet() {
	p.knownMutex.Lock()
	defer p.knownMutex.Unlock()
	p.known = gtid.Set{}
}

// BeginCutover tells the Followers not to wait for table locks until end is called.
func (p *Progress) BeginCutover() (end func()) {
	p.cutoverRequestCount.Add(1)
	return func() { p.cutoverRequestCount.Add(-1) }
}

// IsWaitingForSource reports whether a received transaction needs a query that the source does not answer.
func (p *Progress) IsWaitingForSource() bool { return p.isWaitingForSource.Load() }

// BeginPromotion tells the Followers to apply DDL as it was logged, without asking the source for what the binlog omits, until end is called.
func (p *Progress) BeginPromotion() (end func()) {
	p.promotionCount.Add(1)
	return func() { p.promotionCount.Add(-1) }
}

func (p *Progress) skipsSourceChecks() bool { return p.promotionCount.Load() > 0 }

func (p *Progress) setRetryError(err error) { p.retryError.Store(new(err.Error())) }

func (p *Progress) setConnected() {
	p.lastReceivedGTID.Store(nil)
	p.isConnected.Store(true)
	p.retryError.Store(nil)
}

func (p *Progress) addCommitted(committed *batch) {
	p.transactionCount.Add(uint64(committed.transactionCount))
	p.byteCount.Add(uint64(committed.binlogSize))
	p.commitTimeMicros.Store(committed.lastEvent.CommitTime.UnixMicro())
}

// SetSourceUUID reports the server_uuid of a new connection to the source.
func (p *Progress) SetSourceUUID(uuid string) { p.sourceUUID.Store(&uuid) }

// TakeStreamUUID returns the server_uuid of the stream's connection, or nil if that is older than the previous call.
func (p *Progress) TakeStreamUUID() *string { return p.streamUUID.Swap(nil) }
