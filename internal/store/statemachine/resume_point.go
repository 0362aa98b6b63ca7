package statemachine

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/compression"
	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
)

// The resume point is a State through which the Observer is durable. Storage may be ahead of it, and then no longer has the catalog and
// the records that the Observer needs for the entries in between. The file is its applied index u64, and a compressed block with
// the gob encoding of its metadata keys and values.
const (
	resumePointName    = "binlog-resume-point"
	resumePointVersion = 1
	// The pause after an update is at least minResumePointInterval, and keeps the copying of metadata below resumePointBytesPerSecond.
	minResumePointInterval    = 100 * time.Millisecond
	resumePointBytesPerSecond = 16 << 20
)

type metadataPair struct{ Key, Value []byte }

type resumePoint struct {
	feed     *observerFeed
	index    atomic.Uint64
	requests chan struct{}

	// mutex serializes update, and protects the other fields.
	mutex    sync.Mutex
	isStored bool
	// metadataSize is the size of the last update before compression.
	metadataSize int
}

func (p *resumePoint) getPath() string {
	return p.feed.machine.options.FS.PathJoin(p.feed.machine.directory, resumePointName)
}

// loadState returns the stored state if it precedes applied, and otherwise applied. Release 89daf07a stores none, and needs none.
func (p *resumePoint) loadState(applied *State) (_ *State, isStored bool) {
	options := &p.feed.machine.options
	payload, err := diskfile.Read(options.FS, p.getPath(), resumePointVersion)
	start := applied
	var index uint64
	if err == nil {
		_, err = binary.Decode(payload, binary.BigEndian, &index)
	}
	if err == nil && index < applied.AppliedIndex {
		start, err = decodeMetadata(payload[binary.Size(index):])
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Error("the binlog continues at the applied state, because its resume point is unreadable", "cause", err)
		}
		return applied, false
	}
	p.index.Store(index)
	p.isStored = true
	return start, true
}

func decodeMetadata(block []byte) (*State, error) {
	encoded, err := compression.DecodeBlock(nil, block, math.MaxInt32)
	var pairs []metadataPair
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&pairs)
	}
	state := &State{Catalog: catalog.New()}
	for i := 0; i < len(pairs) && err == nil; i++ {
		err = state.loadKey(string(pairs[i].Key), pairs[i].Value)
	}
	return state, err
}

func (p *resumePoint) requestUpdate() {
	select {
	case p.requests <- struct{}{}:
	default:
	}
}

func (p *resumePoint) updateOnRequest() error {
	for ctx := p.feed.ctx; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-p.requests:
		}
		if err := p.update(ctx); err != nil {
			return err
		}
		p.mutex.Lock()
		pause := max(minResumePointInterval, time.Duration(p.metadataSize)*time.Second/resumePointBytesPerSecond)
		p.mutex.Unlock()
		_ = poll.Sleep(ctx, pause) // The loop checks ctx.
	}
	return nil
}

// update moves the resume point to the applied state, once the Observer has reached it. It never moves it back.
func (p *resumePoint) update(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	machine := p.feed.machine
	if p.isStored && machine.State().AppliedIndex <= p.index.Load() {
		return nil
	}
	index, pairs, err := machine.copyMetadata()
	if err == nil {
		err = p.feed.waitForIndex(ctx, index)
	}
	if err == nil {
		err = machine.options.Observer.Sync()
	}
	var encoded bytes.Buffer
	if err == nil {
		err = gob.NewEncoder(&encoded).Encode(pairs)
	}
	if err == nil {
		err = diskfile.Write(machine.options.FS, p.getPath(), resumePointVersion, compression.AppendBlock(binary.BigEndian.AppendUint64(nil, index), encoded.Bytes()))
	}
	if err != nil {
		return fmt.Errorf("store the binlog's resume point: %w", err)
	}
	p.index.Store(index)
	p.isStored, p.metadataSize = true, encoded.Len()
	return nil
}

// copyMetadata returns the applied index, and the keys from which loadState would build its state.
func (m *Machine) copyMetadata() (index uint64, pairs []metadataPair, err error) {
	view := m.View()
	defer view.Close()
	err = visitSpan(view, firstMetadataKey, counterPrefix, func(key, value []byte) error {
		pairs = append(pairs, metadataPair{bytes.Clone(key), bytes.Clone(value)})
		return nil
	})
	return view.AppliedIndex, pairs, err
}
