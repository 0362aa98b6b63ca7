package scan

import (
	"context"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// sharedConn is a connection of a snapshot that workers take turns on.
type sharedConn struct {
	snapshot *source.Snapshot
	mutex    sync.Mutex
	conn     *source.Conn
	// failure is the error that closed conn.
	failure error
}

// use runs read, which reads table, alone on the connection. An error closes the connection, and is
// also the result of every later call.
func (s *sharedConn) use(ctx context.Context, table *catalog.Table, read func(*source.Conn) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	if s.failure = read(s.conn); s.failure != nil {
		s.conn.Close()
		// DDL explains a missing table or column, and values that do not fit their type.
		if changeError := s.snapshot.ConfirmUnchanged(ctx, table); source.IsCausedByDDL(changeError) {
			s.failure = changeError
		}
	}
	return s.failure
}
