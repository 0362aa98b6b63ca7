package statemachine

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/store/logentry"
)

// Observer derives other durable data, the binlog, from applied client transactions. It follows the log on a goroutine of its own,
// so it is usually a little behind the applied state. An error of any method stops the Machine, except for ErrInputLost.
type Observer interface {
	// Restore is called by Open, after the installation of a snapshot, after ErrInputLost, and when the Identity changes.
	// The next transaction observed follows state.LastClientGTID(). After a restart the
	// observer may already have it; otherwise the observer has missed those before it.
	Restore(state *State) error
	// Observe is called in log order for each committed transaction of OriginClient, with the states around it. Its last
	// GTID is after.LastClientGTID(). t is valid only during the call. Observe passes on an ErrInputLost of t.VisitRows.
	Observe(t *logentry.Transaction, before, after *State) error
	// Rotate is called in log order for each transaction of NewRotation, with the state after it.
	Rotate(state *State) error
	// Sync makes all observed transactions durable. They are not repeated after that. It may run concurrently with the other methods.
	Sync() error
}

// ErrInputLost means that an applied entry or one of its row files is missing or corrupt, so the Observer must skip it.
var ErrInputLost = errors.New("an applied entry is no longer readable")

// LogReader returns at least the first of the applied entries from firstIndex through lastIndex, or an ErrInputLost.
type LogReader func(ctx context.Context, firstIndex, lastIndex uint64) ([]logentry.Entry, error)

// GetObservedState returns the state through which the Observer has every transaction. The Observer may have a part of the next entry.
func (m *Machine) GetObservedState() *State {
	if m.feed == nil {
		return m.State()
	}
	return m.feed.observed.Load()
}

// WaitForObserver returns once the Observer has every transaction that was applied before the call.
func (m *Machine) WaitForObserver(ctx context.Context) error {
	if m.feed == nil {
		return nil
	}
	return m.feed.waitForIndex(ctx, m.State().AppliedIndex)
}

// MeasureObserverBacklog returns the bytes of the applied entries, with their files, that the Observer has yet to complete.
func (m *Machine) MeasureObserverBacklog() int64 {
	if m.feed == nil {
		return 0
	}
	m.feed.mutex.Lock()
	defer m.feed.mutex.Unlock()
	return m.feed.queuedBytes + m.feed.activeBytes
}

// GetCompactableIndex returns the index through which neither storage nor the Observer needs the log after a power loss.
// It is at most DurableIndex, and the call makes it follow that.
func (m *Machine) GetCompactableIndex() uint64 {
	durableIndex := m.DurableIndex()
	if m.feed == nil {
		return durableIndex
	}
	if resumeIndex := m.feed.resumePoint.index.Load(); resumeIndex < durableIndex {
		m.feed.resumePoint.requestUpdate()
		return resumeIndex
	}
	return durableIndex
}
