package scan

import (
	"context"
	"sync/atomic"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// connPool lends the connections of a snapshot, so that no worker waits behind the read of a whole table.
type connPool struct {
	snapshot *source.Snapshot
	// idle is closed when openCount reaches zero. failure is then the error that closed the last connection.
	idle      chan *source.Conn
	openCount atomic.Int64
	failure   error
}

func newConnPool(snapshot *source.Snapshot) *connPool {
	pool := &connPool{snapshot: snapshot, idle: make(chan *source.Conn, len(snapshot.Connections))}
	for _, conn := range snapshot.Connections {
		pool.idle <- conn
		pool.openCount.Add(1)
	}
	return pool
}

// use runs read, which reads table, alone on a connection. An error closes that connection.
func (p *connPool) use(ctx context.Context, table *catalog.Table, read func(*source.Conn) error) error {
	conn, isOpen := <-p.idle
	if !isOpen {
		return p.failure
	}
	selected := conn
	// One thread of the source limits the read of a whole table, and compression would halve its speed.
	if IsOrdered(table) {
		selected = conn.SelectTransport()
	}
	err := read(selected)
	if err == nil {
		p.idle <- conn
		return nil
	}
	selected.Close()
	// DDL explains a missing table or column, and values that do not fit their type.
	if changeError := p.snapshot.ConfirmUnchanged(ctx, table); source.IsCausedByDDL(changeError) {
		err = changeError
	}
	if p.openCount.Add(-1) == 0 {
		p.failure = err
		close(p.idle)
	}
	return err
}
