package statemachine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/store/storage"
)

var errViewClosed = errors.New("the view is closed")

// View is the whole state at one applied index. It is safe for concurrent use, and stays valid
// across the installation of a snapshot. While it is open, overwritten rows stay on disk.
type View struct {
	storage.Reader
	*State
	version atomic.Pointer[version]
}

// Counter returns the largest value that the counter has given out, or 0.
func (v *View) Counter(id uint32) (uint64, error) {
	value, found, err := v.Get(nil, getCounterKey(id))
	if err != nil || !found {
		return 0, err
	}
	if len(value) != 8 {
		return 0, fmt.Errorf("counter %d has %d bytes, expected 8", id, len(value))
	}
	return binary.BigEndian.Uint64(value), nil
}

// Clone returns a view of the same state that stays open when v closes. v must be open.
func (v *View) Clone() *View {
	clone := &View{Reader: v.Reader, State: v.State}
	if held := v.version.Load(); held != nil {
		held.referenceCount.Add(1)
		clone.version.Store(held)
	}
	return clone
}

// Close releases the view. Its iterators must be closed first. Further calls do nothing.
func (v *View) Close() {
	if held := v.version.Swap(nil); held != nil {
		v.Reader = failedReader{errViewClosed}
		held.release()
	}
}

// version is what apply publishes after each batch. All views of one index share its snapshot, so
// opening a view takes no lock.
type version struct {
	state      *State
	snapshot   storage.Snapshot
	generation *generation
	// referenceCount includes one reference of the Machine while this version is its newest.
	referenceCount atomic.Int64
	// superseded is closed when a newer version is published.
	superseded chan struct{}
}

func (v *version) release() {
	if v.referenceCount.Add(-1) == 0 {
		_ = v.snapshot.Close()
		v.generation.release()
	}
}

// publish makes state, with the current contents of the database, visible to new views.
func (m *Machine) publish(state *State) {
	next := &version{state: state, snapshot: m.generation.db.NewSnapshot(), generation: m.generation, superseded: make(chan struct{})}
	next.referenceCount.Store(1)
	m.generation.referenceCount.Add(1)
	if previous := m.current.Swap(next); previous != nil {
		close(previous.superseded)
		previous.release()
	}
}

// acquireVersion returns a reference to the newest version, or an error once the Machine has stopped.
func (m *Machine) acquireVersion() (*version, error) {
	for m.lifetime.Err() == nil {
		current := m.current.Load()
		if count := current.referenceCount.Load(); count > 0 && current.referenceCount.CompareAndSwap(count, count+1) {
			return current, nil
		}
	}
	return nil, context.Cause(m.lifetime)
}

// State returns the applied state.
func (m *Machine) State() *State { return m.current.Load().state }

// View returns the applied state with its rows. It is a committed prefix of the log, which may be
// stale. After the Machine has stopped, every read of the view fails.
func (m *Machine) View() *View {
	current, err := m.acquireVersion()
	if err != nil {
		return &View{Reader: failedReader{err}, State: m.State()}
	}
	view := &View{Reader: &current.snapshot, State: current.state}
	if synthetic.IsEnabled() {
		view.Reader = synthetic.NewReader(view.Reader, view.Catalog)
	}
	view.version.Store(current)
	return view
}

// TakeReadTrace is storage.Snapshot.TakeReadTrace for the views. After the Machine has stopped, the trace is empty.
func (m *Machine) TakeReadTrace(knownNumber uint64) storage.ReadTrace {
	current, err := m.acquireVersion()
	if err != nil {
		return storage.ReadTrace{}
	}
	defer current.release()
	return current.snapshot.TakeReadTrace(knownNumber)
}

// WaitForChange returns the applied state once its AppliedIndex is above index.
func (m *Machine) WaitForChange(ctx context.Context, index uint64) (*State, error) {
	for {
		current := m.current.Load()
		if current.state.AppliedIndex > index {
			return current.state, nil
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-m.lifetime.Done():
			return nil, context.Cause(m.lifetime)
		}
	}
}

type failedReader struct{ err error }

func (r failedReader) Get(dst, _ []byte) ([]byte, bool, error) { return dst, false, r.err }

func (r failedReader) NewIterator(_, _ []byte) (storage.Iterator, error) { return nil, r.err }

func (r failedReader) NewReverseIterator(_, _ []byte) (storage.Iterator, error) { return nil, r.err }
