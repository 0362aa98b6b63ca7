package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	machineStatePath = "/machine/state"
	paddingFileSize  = 64 << 10
)

// listMachine is a state machine whose state is the list of applied values. A
// value is an entry's data, or a file's content, up to the first zero byte.
type listMachine struct {
	filesystem vfs.FS
	// paddingFileCount is the number of extra files in a checkpoint.
	paddingFileCount int
	// applySemaphore blocks Apply while a test holds it.
	applySemaphore sync.Mutex

	mutex        sync.Mutex
	state        listState
	durableIndex uint64
	installCount int
}

type listState struct {
	Index, Term   uint64
	Configuration []byte
	Values        []string
}

func openListMachine(filesystem vfs.FS) (*listMachine, error) {
	if err := diskfile.CreateDirectory(filesystem, filesystem.PathDir(machineStatePath)); err != nil {
		return nil, err
	}
	state, err := diskfile.ReadJSON[listState](filesystem, machineStatePath, 1)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &listMachine{filesystem: filesystem, state: state, durableIndex: state.Index}, nil
}

// padValue appends a zero byte and random ones, so that an entry takes size bytes of the log and of a link.
func padValue(value string, size int) []byte {
	padding := make([]byte, max(0, size-len(value)))
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding[min(1, len(padding)):])
	return append([]byte(value), padding...)
}

// blockApply blocks Apply until release is called or the test ends. A node cannot stop while Apply is blocked.
func (n *testNode) blockApply() (release func()) {
	limiter := &n.node().list.applySemaphore
	limiter.Lock()
	release = sync.OnceFunc(limiter.Unlock)
	n.cluster.t.Cleanup(release)
	return release
}

// PrepareWrites returns a copy of data as the only key, which Apply checks.
func (*listMachine) PrepareWrites(data []byte) *logentry.StoredWrites {
	return &logentry.StoredWrites{Writes: []logentry.Write{{Key: bytes.Clone(data)}}}
}

func (m *listMachine) Apply(entries []logentry.Entry) error {
	m.applySemaphore.Lock()
	defer m.applySemaphore.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := m.state
	for _, entry := range entries {
		if entry.Index != next.Index+1 || entry.Term < next.Term {
			return fmt.Errorf("entry %d of term %d follows entry %d of term %d", entry.Index, entry.Term, next.Index, next.Term)
		}
		if entry.StoredWrites != nil && !bytes.Equal(entry.StoredWrites.Writes[0].Key, entry.Data) {
			return fmt.Errorf("entry %d has the prepared writes of another entry", entry.Index)
		}
		contents := [][]byte{entry.Data}
		for _, path := range entry.FilePaths {
			content, err := diskfile.ReadAll(m.filesystem, path)
			if err != nil {
				return err
			}
			contents = append(contents, content)
		}
		for _, content := range contents {
			if value, _, _ := bytes.Cut(content, []byte{0}); len(value) > 0 {
				next.Values = append(next.Values, string(value))
			}
		}
		if next.Index, next.Term = entry.Index, entry.Term; entry.Configuration != nil {
			next.Configuration = entry.Configuration
		}
	}
	m.state = next
	return nil
}

func (m *listMachine) listValues() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.state.Values)
}

func (m *listMachine) loadInstallCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.installCount
}

func (m *listMachine) Applied() (index, term uint64, configuration []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.Index, m.state.Term, m.state.Configuration
}

func (m *listMachine) DurableIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.durableIndex
}

func (m *listMachine) GetCompactableIndex() uint64 { return m.DurableIndex() }

func (m *listMachine) Flush() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.storeState(m.state)
}

func (m *listMachine) storeState(state listState) error {
	err := diskfile.WriteJSON(m.filesystem, machineStatePath, 1, state)
	if err == nil {
		m.state, m.durableIndex = state, state.Index
	}
	return err
}

func (m *listMachine) Checkpoint(directory string) (index, term uint64, configuration []byte, err error) {
	m.mutex.Lock()
	state := m.state
	m.mutex.Unlock()
	err = diskfile.CreateDirectory(m.filesystem, directory+"/nested")
	for number := range m.paddingFileCount {
		err = errors.Join(err, diskfile.Write(m.filesystem, fmt.Sprintf("%s/nested/%d", directory, number), 1, make([]byte, paddingFileSize)))
	}
	return state.Index, state.Term, state.Configuration, errors.Join(err, diskfile.WriteJSON(m.filesystem, directory+"/state", 1, state))
}

func (m *listMachine) Install(directory string) error {
	state, err := diskfile.ReadJSON[listState](m.filesystem, directory+"/state", 1)
	for number := range m.paddingFileCount {
		_, readErr := diskfile.Read(m.filesystem, fmt.Sprintf("%s/nested/%d", directory, number), 1)
		err = errors.Join(err, readErr)
	}
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.installCount++
	return m.storeState(state)
}

func (m *listMachine) Size() int64 { return 0 }
