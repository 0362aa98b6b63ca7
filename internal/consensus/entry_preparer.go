package consensus

import (
	"maps"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/store/logentry"
)

// An entry waits for at least one sync between its append and its commit. Meanwhile a goroutine decompresses it and calls
// StateMachine.PrepareWrites, which the serial applier would otherwise do. See journal/prepared-apply.md.

// minimumPreparedSize is the size of proposed data from which a goroutine saves the applier more than it costs.
const minimumPreparedSize = 2 << 10

// entryPreparer holds the preparations of unapplied entries. It is safe for concurrent use.
type entryPreparer struct {
	machine StateMachine
	// sizeLimit bounds the proposed data of the entries that are prepared ahead of the applier.
	sizeLimit int

	mutex sync.Mutex
	// preparations is keyed by the address of an entry's bytes, which are immutable. An entry that replaces another at
	// its index therefore never gets the preparation of that one.
	preparations map[*byte]*preparation
	size         int
}

type preparation struct {
	index uint64
	size  int
	// done is closed once the fields below are set.
	done         chan struct{}
	data         []byte
	storedWrites *logentry.StoredWrites
	err          error
}

func newEntryPreparer(machine StateMachine, logCacheSize int64) *entryPreparer {
	return &entryPreparer{machine: machine, sizeLimit: int(logCacheSize / 2), preparations: map[*byte]*preparation{}}
}

// prepareAppended starts the preparation of entry unless the applier is too far behind. data is nil, or its proposed data.
func (p *entryPreparer) prepareAppended(entry *raftpb.Entry, data []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startPreparation(entry, data, p.sizeLimit-p.size)
}

// prepareCommitted starts the missing preparations of the entries that one Apply can take.
func (p *entryPreparer) prepareCommitted(entries []*raftpb.Entry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, size := 0, 0; i < len(entries) && size < maximumApplySize; i++ {
		size += p.startPreparation(entries[i], nil, maximumApplySize)
	}
}

// startPreparation returns the size of the proposed data, and starts nothing if that exceeds sizeLimit.
func (p *entryPreparer) startPreparation(entry *raftpb.Entry, data []byte, sizeLimit int) (size int) {
	decoded, err := decodePayload(entry.GetType(), entry.Data) // Applying the entry reports err.
	size = decoded.getDataSize()
	if err != nil || size < minimumPreparedSize || size > sizeLimit || p.preparations[&entry.Data[0]] != nil {
		return size
	}
	started := &preparation{index: entry.GetIndex(), size: size, done: make(chan struct{}), data: data}
	p.preparations[&entry.Data[0]], p.size = started, p.size+size
	go func() {
		defer close(started.done)
		if started.data == nil {
			started.data, started.err = decoded.decodeData()
		}
		if started.err == nil {
			started.storedWrites = p.machine.PrepareWrites(started.data)
		}
	}()
	return size
}

// loadData returns Data and StoredWrites for entry, whose payload is decoded. p may be nil.
func (p *entryPreparer) loadData(entry *raftpb.Entry, decoded payload) (data []byte, storedWrites *logentry.StoredWrites, err error) {
	if p != nil && decoded.getDataSize() >= minimumPreparedSize {
		p.mutex.Lock()
		started := p.preparations[&entry.Data[0]]
		p.mutex.Unlock()
		if started != nil {
			<-started.done
			return started.data, started.storedWrites, started.err
		}
	}
	data, err = decoded.decodeData()
	return data, nil, err
}

// discardThrough frees the preparations of the entries through appliedIndex, including replaced ones.
func (p *entryPreparer) discardThrough(appliedIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.preparations, func(_ *byte, started *preparation) bool {
		if started.index <= appliedIndex {
			p.size -= started.size
		}
		return started.index <= appliedIndex
	})
}
