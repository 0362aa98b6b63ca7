package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/transload/transload/internal/binlog"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/ddl"
	"github.com/transload/transload/internal/gtid"
)

// ErrDefinitionChanged means that DDL ran after the snapshot on something that was read from it.
var ErrDefinitionChanged = fmt.Errorf("DDL ran on the source after the snapshot; %w", ErrRetry)

// definitionWatcher follows the binlog from a snapshot's set and notes what DDL has touched.
//
// MySQL's snapshots do not cover names and definitions: after two tables swap names, a snapshot
// silently returns the other table's rows. Locking the tables for the life of the snapshot would
// stall the application behind any waiting DDL. So readers take no lasting lock, and ask afterward.
type definitionWatcher struct {
	cancel context.CancelFunc
	done   chan struct{}

	controlMutex sync.Mutex
	control      *Conn

	mutex    sync.Mutex
	advanced *sync.Cond
	seen     gtid.Set
	err      error
	// changedTables has an empty Name.Name for a dropped database.
	changedTables map[ddl.Name]bool
	// redefinedDatabases have an object whose CREATE statement changed.
	redefinedDatabases map[string]bool
	hasUnknownChange   bool
}

func startDefinitionWatcher(ctx context.Context, config Config, position gtid.Set) (*definitionWatcher, error) {
	control, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	stream, err := OpenBinlogStream(ctx, config, position)
	if err != nil {
		cancel()
		control.Close()
		return nil, err
	}
	w := &definitionWatcher{
		cancel: cancel, done: make(chan struct{}), control: control, seen: position.Clone(),
		changedTables: map[ddl.Name]bool{}, redefinedDatabases: map[string]bool{},
	}
	w.advanced = sync.NewCond(&w.mutex)
	go func() {
		defer close(w.done)
		defer stream.Close()
		for w.observe(stream.Next()) {
		}
	}()
	return w, nil
}

func (w *definitionWatcher) close() {
	w.cancel()
	w.control.Close()
	<-w.done
}

// observe reports whether the stream continues.
func (w *definitionWatcher) observe(transaction *binlog.Transaction, err error) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.advanced.Broadcast()
	if w.err = err; err != nil {
		return false
	}
	if transaction.Kind == binlog.KindHeartbeat {
		return true
	}
	if transaction.Statement != nil {
		w.observeStatement(transaction.Statement)
	}
	// The first part of a transaction has its statement.
	w.seen.Add(transaction.GTID)
	return true
}

func (w *definitionWatcher) observeStatement(statement *binlog.Statement) {
	session := ddl.Session{Database: statement.Database, SQLMode: binlog.FormatSQLMode(statement.SQLMode), Origin: ddl.OriginStream}
	classification, err := ddl.Classify(session, statement.SQL)
	if err != nil {
		w.hasUnknownChange = true
		return
	}
	if classification.Action == ddl.ActionNone {
		return
	}
	for _, name := range classification.Targets {
		if classification.Action != ddl.ActionTruncate {
			w.redefinedDatabases[name.Database] = true
		}
		isTable := classification.Object == ddl.ObjectTable || classification.Object == ddl.ObjectIndex
		if isTable || (classification.Object == ddl.ObjectDatabase && classification.Action == ddl.ActionDrop) {
			w.changedTables[name] = true
		}
	}
}

// check waits until the watcher has seen every transaction that committed before the call, and then
// returns ErrDefinitionChanged if isChanged. DDL enters gtid_executed before it releases its locks.
func (w *definitionWatcher) check(ctx context.Context, subject string, isChanged func() bool) error {
	w.controlMutex.Lock()
	executed, err := w.control.ReadExecutedGTIDSet(ctx)
	w.controlMutex.Unlock()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.advanced.Broadcast()
	})()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.seen.ContainsSet(executed) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if GetErrorNumber(w.err) == binlog.ErrorNumberFatal {
			// A new snapshot has a new position. The stream that applies rows reports a lasting cause.
			return fmt.Errorf("watch for DDL: %s: %w", w.err.Error(), ErrRetry)
		}
		if w.err != nil {
			return w.err
		}
		w.advanced.Wait()
	}
	if w.hasUnknownChange || isChanged() {
		return fmt.Errorf("%s: %w", subject, ErrDefinitionChanged)
	}
	return nil
}

// ConfirmUnchanged returns nil only if everything read from table before the call belongs to the
// snapshot. It may be called concurrently.
func (s *Snapshot) ConfirmUnchanged(ctx context.Context, table *catalog.Table) error {
	w := s.watcher
	return w.check(ctx, "table "+table.QualifiedName(), func() bool {
		return w.changedTables[ddl.Name{Database: table.Database, Name: table.Name}] || w.changedTables[ddl.Name{Database: table.Database}]
	})
}

// ReadSchema returns the definitions as they were at the snapshot, or ErrDefinitionChanged.
func (s *Snapshot) ReadSchema(ctx context.Context, selected []string) (*Schema, error) {
	w := s.watcher
	w.controlMutex.Lock()
	schema, readError := w.control.ReadSchema(ctx, selected)
	w.controlMutex.Unlock()
	err := w.check(ctx, "schema", func() bool {
		for database := range w.redefinedDatabases {
			if slices.Contains(selected, database) || (len(selected) == 0 && !catalog.IsSystemDatabase(database)) {
				return true
			}
		}
		return false
	})
	if readError != nil && !errors.Is(err, ErrDefinitionChanged) {
		return nil, readError
	}
	return schema, err
}
