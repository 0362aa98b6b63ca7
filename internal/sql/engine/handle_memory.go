package engine

import (
	"sync"

	"github.com/transload/transload/internal/base/memorybudget"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/parser"
)

const (
	// The handles of a node may hold Config.MemoryLimit / handleMemoryDivisor, beside the running statements.
	handleMemoryDivisor = 2
	// handleOverhead and handleBytesPerParameter cover a handle's structures in the engine and in the server.
	handleOverhead, handleBytesPerParameter = 512, 16
)

// handleMemory counts what the prepared statements of a node keep alive. A syntax tree that handles share counts once.
type handleMemory struct {
	mutex sync.Mutex
	share memorybudget.Share
	trees map[ast.Command]retainedTree
}

type retainedTree struct{ handleCount, size int }

// changeCount adds delta handles, which is 1 or -1, and returns the change of their memory.
func (m *handleMemory) changeCount(handle *Statement, delta int) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size := handleOverhead + 2*len(handle.text) + handle.ParameterCount*handleBytesPerParameter // The digest is a second text.
	tree, isRetained := m.trees[handle.command]
	if !isRetained {
		tree.size = len(handle.text) + handle.tokenCount*parser.TreeBytesPerToken
		size += tree.size
	}
	tree.handleCount += delta
	if m.trees[handle.command] = tree; tree.handleCount == 0 {
		delete(m.trees, handle.command)
		size += tree.size
	}
	return int64(delta * size)
}

// RetainHandle counts the memory of a result of Prepare until ReleaseHandle, or returns error 1461.
func (e *Engine) RetainHandle(handle *Statement) error {
	limit := e.memory.Limit / handleMemoryDivisor
	size := e.handles.changeCount(handle, 1)
	if e.handles.share.TryAdd(size, limit) {
		return nil
	}
	// Another handle may have begun to share the tree, which then stays counted.
	e.handles.share.Add(size + e.handles.changeCount(handle, -1))
	return sqlerror.New(sqlerror.MaxPreparedStatementCountReached, "Can't create more prepared statements: those of this node would exceed %d MiB. Close some, or raise the node's memory budget", limit>>20)
}

// ReleaseHandle undoes RetainHandle.
func (e *Engine) ReleaseHandle(handle *Statement) {
	e.handles.share.Add(e.handles.changeCount(handle, -1))
}

// removePrepared removes a statement of PREPARE, if it exists.
func (s *Session) removePrepared(name string) {
	if handle := s.prepared[name]; handle != nil {
		s.engine.ReleaseHandle(handle)
		delete(s.prepared, name)
	}
}
