package accounts

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/transload/transload/internal/store/statemachine"
)

// Registry is one node's cache of the applied accounts. It is safe for concurrent use.
type Registry struct {
	Usage
	machine *statemachine.Machine
	cached  atomic.Pointer[cachedSet]
	// cachedDigests maps a digestKey to its cachedDigest.
	cachedDigests sync.Map
}

type cachedSet struct {
	recordsIndex uint64
	record       []byte
	set          *Set
	err          error
}

// NewRegistry returns the registry of machine.
func NewRegistry(machine *statemachine.Machine) *Registry { return &Registry{machine: machine} }

// Current returns the accounts in the applied state; after a ReadIndex they include every acknowledged change.
// The pointer stays the same while the accounts do, so it can key a cache of privilege checks.
func (r *Registry) Current() (*Set, error) {
	state, cached := r.machine.State(), r.cached.Load()
	if cached != nil && cached.recordsIndex == state.RecordsIndex {
		return cached.set, cached.err
	}
	updated := &cachedSet{recordsIndex: state.RecordsIndex, record: state.Record(RecordName)}
	if cached != nil && bytes.Equal(cached.record, updated.record) {
		updated.set, updated.err = cached.set, cached.err
	} else {
		updated.set, updated.err = Load(state.Records)
	}
	r.cached.CompareAndSwap(cached, updated)
	return updated.set, updated.err
}
