package source

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/sqlerror"
)

// lockSessionSetup bounds how long the source's writers can stall: one second while the lock is
// awaited, and five if this process pauses while it holds the lock.
const lockSessionSetup = "SET SESSION lock_wait_timeout = 1, wait_timeout = 5"

// SnapshotOptions configures OpenSnapshot.
type SnapshotOptions struct {
	ConnectionCount int
	// Databases are those that will be read; empty means all.
	Databases []string
	// RefusePreparedXA requires that no XA transaction is prepared at the snapshot. Its GTID would be
	// in the set while its rows are neither in the snapshot nor later in the stream.
	RefusePreparedXA bool
}

// Snapshot is a set of connections whose transactions all see exactly the transactions of GTIDSet.
type Snapshot struct {
	GTIDSet     gtid.Set
	Connections []*Conn

	watcher *definitionWatcher
}

// OpenSnapshot makes one attempt to open a snapshot. Commits on the source are blocked for three
// round trips. The error IsTransient if the source was too busy.
func OpenSnapshot(ctx context.Context, config Config, options SnapshotOptions) (*Snapshot, error) {
	snapshot := &Snapshot{Connections: make([]*Conn, options.ConnectionCount)}
	if err := snapshot.open(ctx, config, options); err != nil {
		snapshot.Close()
		return nil, fmt.Errorf("open a snapshot of the source: %w", err)
	}
	return snapshot, nil
}

func (s *Snapshot) open(ctx context.Context, config Config, options SnapshotOptions) error {
	err := s.runOnEach(func(i int) (err error) {
		if s.Connections[i], err = Connect(ctx, config); err != nil {
			return err
		}
		return s.Connections[i].Execute(ctx, "SET SESSION transaction_isolation = 'REPEATABLE-READ'")
	})
	if err != nil {
		return err
	}
	locker, err := Connect(ctx, config)
	if err != nil {
		return err
	}
	defer locker.Close()
	if err := blockCommits(ctx, locker, s.Connections[0], options.Databases); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		return s.runOnEach(func(i int) error {
			return s.Connections[i].Execute(ctx, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")
		})
	})
	group.Go(func() (err error) {
		if s.GTIDSet, err = locker.ReadExecutedGTIDSet(ctx); err != nil || !options.RefusePreparedXA {
			return err
		}
		return refusePreparedXA(ctx, locker)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// The session never reconnects, so success proves that the lock was held throughout.
	if err := locker.Execute(ctx, "UNLOCK TABLES"); err != nil {
		return err
	}
	if err := s.runOnEach(func(i int) error { return s.Connections[i].Execute(ctx, "SAVEPOINT snapshot") }); err != nil {
		return err
	}
	s.watcher, err = startDefinitionWatcher(ctx, config, s.GTIDSet)
	return err
}

func (s *Snapshot) runOnEach(run func(index int) error) error {
	var group errgroup.Group
	for i := range s.Connections {
		group.Go(func() error { return run(i) })
	}
	return group.Wait()
}

// Close ends the snapshot.
func (s *Snapshot) Close() {
	for _, conn := range s.Connections {
		if conn != nil {
			conn.Close()
		}
	}
	if s.watcher != nil {
		s.watcher.close()
	}
}

// ReleaseMetadataLocks releases the table locks of a snapshot connection and keeps its snapshot.
// DDL that waits for such a lock would block every statement on its table.
func (c *Conn) ReleaseMetadataLocks(ctx context.Context) error {
	return c.Execute(ctx, "ROLLBACK TO SAVEPOINT snapshot")
}

// blockCommits returns once every commit that has begun is visible and no other can change
// databases. It holds until UNLOCK TABLES.
func blockCommits(ctx context.Context, locker, canceller *Conn, databases []string) error {
	if err := locker.Execute(ctx, lockSessionSetup); err != nil {
		return err
	}
	if !locker.IsTransload() {
		if err := refuseLongStatements(ctx, locker); err != nil {
			return err
		}
	}
	flushError := takeGlobalReadLock(ctx, locker, canceller)
	isStarved := GetErrorNumber(flushError) == sqlerror.LockWaitTimeout && !locker.IsTransload()
	if !IsAccessDenied(flushError) && !isStarved {
		return flushError
	}
	// Read locks on the tables give the same barrier; a concurrent commit elsewhere changes no row that the
	// snapshot is read for. Managed services withhold the global lock, and a source that always has row lock
	// waiters never grants it. Table locks get through there, because MySQL detects their deadlocks.
	err := lockTables(ctx, locker, databases, isStarved)
	switch {
	case err == nil:
		return nil
	case isStarved && IsAccessDenied(err):
		return fmt.Errorf("%w; if this persists, grant LOCK TABLES to the account", flushError)
	}
	return errors.Join(err, flushError)
}

// refuseLongStatements finds statements that FLUSH TABLES would wait for. Even after it has timed out,
// other statements on their tables wait until they end, so it is not attempted while there are any.
func refuseLongStatements(ctx context.Context, locker *Conn) error {
	const longSeconds = 2
	statements, err := locker.listRunningStatements(ctx)
	for _, statement := range statements {
		if statement.seconds >= longSeconds && statement.state != "User lock" {
			return fmt.Errorf("connection %s has been running a statement for %d s, and a lock would stall writers behind it: %w",
				statement.connectionID, statement.seconds, ErrRetry)
		}
	}
	return err
}

// lockTables uses FLUSH TABLES with a table list if hasPriority is set, which needs RELOAD: its
// request blocks new writers, whereas a constant flow of them starves LOCK TABLES ... READ.
func lockTables(ctx context.Context, locker *Conn, selected []string, hasPriority bool) error {
	databases, err := locker.ListDatabases(ctx, selected)
	if err != nil {
		return err
	}
	tables, err := locker.ListTables(ctx, databases)
	if err != nil {
		return err
	}
	var names []string
	for _, table := range tables {
		if !table.IsView {
			names = append(names, table.QualifiedName())
		}
	}
	if len(names) == 0 {
		return nil
	}
	if hasPriority {
		return locker.Execute(ctx, "FLUSH TABLES "+strings.Join(names, ", ")+" WITH READ LOCK")
	}
	return locker.Execute(ctx, "LOCK TABLES "+strings.Join(names, " READ, ")+" READ")
}

func refusePreparedXA(ctx context.Context, locker *Conn) error {
	count, err := locker.CountPreparedXA(ctx)
	if err == nil && count > 0 {
		return fmt.Errorf("%d XA transactions are prepared; the load starts once XA RECOVER shows none: %w", count, ErrRetry)
	}
	if errors.Is(err, ErrXARecoverDenied) {
		// The stream stops at the commit of a transaction whose rows it has not seen.
		return nil
	}
	return err
}

// ErrXARecoverDenied means that the account lacks XA_RECOVER_ADMIN.
var ErrXARecoverDenied = errors.New("the account lacks XA_RECOVER_ADMIN")

// CountPreparedXA returns the number of prepared XA transactions.
func (c *Conn) CountPreparedXA(ctx context.Context) (int, error) {
	// MySQL reports the missing privilege as XAER_RMERR.
	const resourceManagerError = 1401
	if c.IsTransload() {
		return 0, nil
	}
	rows, err := c.Query(ctx, "XA RECOVER")
	if IsAccessDenied(err) || GetErrorNumber(err) == resourceManagerError {
		return 0, ErrXARecoverDenied
	}
	return len(rows), err
}
