package source

import (
	"context"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// DDLCheck decides whether some reads of one table have returned the snapshot's rows. A read only records the source's GTID set
// at its end. Wait, which needs the binlog up to that set, may follow much later. All methods may be called concurrently.
type DDLCheck struct {
	snapshot *Snapshot
	table    *catalog.Table

	mutex sync.Mutex
	// executed has the transactions after the snapshot that had committed when the last read ended.
	executed gtid.Set
}

// NewDDLCheck returns a check that covers no read yet.
func (s *Snapshot) NewDDLCheck(table *catalog.Table) *DDLCheck {
	return &DDLCheck{snapshot: s, table: table}
}

// CoverPastReads extends c to everything that was read from its table before the call. It returns ErrDefinitionChanged
// if the binlog that has already arrived invalidates those reads.
func (c *DDLCheck) CoverPastReads(ctx context.Context) error {
	executed, err := c.snapshot.watcher.readExecuted(ctx)
	if err != nil {
		return err
	}
	return c.extendTo(ctx, executed)
}

// FinishRead is CoverPastReads for a read on conn, whose metadata locks it releases. DDL that waited
// for those locks does not invalidate the read.
func (c *DDLCheck) FinishRead(ctx context.Context, conn *Conn) error {
	readExecuted := conn.ReadExecutedGTIDSet
	if !conn.Profile().ShowsLatestGTIDSet {
		readExecuted = c.snapshot.watcher.readExecuted
	}
	executed, err := readExecuted(ctx)
	if err != nil {
		return err
	}
	if err := conn.ReleaseMetadataLocks(ctx); err != nil {
		return err
	}
	return c.extendTo(ctx, executed)
}

func (c *DDLCheck) extendTo(ctx context.Context, executed gtid.Set) error {
	if err := c.snapshot.rejectIncompleteTable(ctx, c.table); err != nil {
		return err
	}
	executed = executed.Subtract(c.snapshot.GTIDSet)
	c.mutex.Lock()
	c.executed = c.executed.Union(executed)
	c.mutex.Unlock()
	return c.snapshot.watcher.checkReceived(executed, c.describeTable(), c.newPredicate(executed))
}

// Wait returns nil only if the reads that c covers belong to the snapshot. After the snapshot's Close, it needs RetainWatcher.
func (c *DDLCheck) Wait(ctx context.Context) error {
	c.mutex.Lock()
	executed := c.executed
	c.mutex.Unlock()
	return c.snapshot.watcher.check(ctx, executed, c.describeTable(), c.newPredicate(executed))
}

func (c *DDLCheck) describeTable() string { return "table " + c.table.QualifiedName() }

func (c *DDLCheck) newPredicate(executed gtid.Set) func(*ddlHistory) bool {
	return func(history *ddlHistory) bool { return history.hasChangedTable(c.table, executed) }
}

// ConfirmUnchanged returns nil only if everything read from table before the call belongs to the snapshot. It waits for the binlog.
func (s *Snapshot) ConfirmUnchanged(ctx context.Context, table *catalog.Table) error {
	check := s.NewDDLCheck(table)
	if err := check.CoverPastReads(ctx); err != nil {
		return err
	}
	return check.Wait(ctx)
}

// FinishRead is DDLCheck.FinishRead followed by DDLCheck.Wait.
func (s *Snapshot) FinishRead(ctx context.Context, conn *Conn, table *catalog.Table) error {
	check := s.NewDDLCheck(table)
	if err := check.FinishRead(ctx, conn); err != nil {
		return err
	}
	return check.Wait(ctx)
}

// RetainWatcher lets s receive the binlog beyond its Close, until release is called.
func (s *Snapshot) RetainWatcher() (release func()) { return s.watcher.retain() }
