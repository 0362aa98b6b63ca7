package source

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// maxUncertainCount bounds the transactions that a BoundedSnapshot may or may not include.
	maxUncertainCount = 256
	// commitWaitTimeout bounds the wait for the commits that were in progress at the start of a BoundedSnapshot.
	commitWaitTimeout = time.Second
)

// BoundedSnapshot is a snapshot on one connection that delays no writer. Its GTID set is known only to lie between two sets.
type BoundedSnapshot struct {
	Conn *Conn
	// CommitsInOrder says that the snapshot has a prefix of the binlog, and not any subset of concurrent transactions.
	CommitsInOrder bool
	// NontransactionalTables are the names, without a database, of the tables whose engine has no snapshots.
	NontransactionalTables []string
}

// ConnectBoundedSnapshot prepares a snapshot, which ends with ctx.
func ConnectBoundedSnapshot(ctx context.Context, config Config) (*BoundedSnapshot, error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	snapshot := &BoundedSnapshot{Conn: conn, CommitsInOrder: true}
	if err := conn.Execute(ctx, conn.formatIsolationSetup()); err != nil || !conn.Profile().HasStorageEngines {
		return snapshot, err
	}
	stopWatchdog, err := startWatchdog(ctx, startConnector(ctx, config, 0), []*Conn{conn})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, stopWatchdog)
	rows, err := conn.Query(ctx, "SELECT TABLE_NAME FROM information_schema.TABLES WHERE ENGINE <> 'InnoDB' "+
		"AND TABLE_SCHEMA NOT IN ("+FormatStringList(catalog.ListSystemDatabases())+")")
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		snapshot.NontransactionalTables = append(snapshot.NontransactionalTables, row[0])
	}
	if conn.profile.HasGTIDDomains { // MariaDB always commits in order.
		return snapshot, nil
	}
	ordersCommits, err := conn.ReadVariable(ctx, "binlog_order_commits")
	snapshot.CommitsInOrder = ordersCommits == "1"
	return snapshot, err
}

// Start begins the transaction of s. It sees every transaction of first, and none outside last: a GTID enters gtid_owned before
// its rows become visible, and moves to gtid_executed after that.
func (s *BoundedSnapshot) Start(ctx context.Context) (first, last gtid.Set, err error) {
	start := s.startAndWaitForCommits
	if s.Conn.profile.HasGTIDDomains {
		start = s.startInDomains
	}
	if first, last, err = start(ctx); err != nil {
		return first, last, err
	}
	if count := last.Subtract(first).Count(); count > maxUncertainCount {
		return first, last, fmt.Errorf("%d transactions committed while a snapshot started, more than %d: %w", count, maxUncertainCount, ErrRetry)
	}
	return first, last, s.Conn.Execute(ctx, "SAVEPOINT snapshot")
}

func (s *BoundedSnapshot) startAndWaitForCommits(ctx context.Context) (first, last gtid.Set, err error) {
	if first, err = s.Conn.ReadExecutedGTIDSet(ctx); err == nil {
		err = s.Conn.Execute(ctx, startSnapshotStatement)
	}
	if err == nil {
		last, err = s.waitForCommits(ctx)
	}
	return first, last, err
}

// waitForCommits returns the transactions that had committed or begun to commit at the call, once all of them have ended.
func (s *BoundedSnapshot) waitForCommits(ctx context.Context) (gtid.Set, error) {
	owned, executed, err := s.readGTIDState(ctx)
	begun := executed.Union(owned)
	for deadline := time.Now().Add(commitWaitTimeout); err == nil && owned.Intersects(begun); {
		if time.Now().After(deadline) {
			return begun, fmt.Errorf("transactions %s have not ended within %s: %w", owned.Intersect(begun), commitWaitTimeout, ErrRetry)
		}
		if err = poll.Sleep(ctx, positionPollInterval); err == nil {
			owned, executed, err = s.readGTIDState(ctx)
		}
	}
	return begun.Intersect(executed), err
}

// readGTIDState reads gtid_owned first, so that a committing transaction is in at least one of the sets.
func (s *BoundedSnapshot) readGTIDState(ctx context.Context) (owned, executed gtid.Set, err error) {
	if s.Conn.Profile().ShowsLatestGTIDSet {
		text, err := s.Conn.ReadVariable(ctx, "gtid_owned")
		if err != nil {
			return owned, executed, err
		}
		if owned, err = parseOwnedGTIDs(text); err != nil {
			return owned, executed, err
		}
	}
	executed, err = s.Conn.ReadExecutedGTIDSet(ctx)
	return owned, executed, err
}

// parseOwnedGTIDs parses gtid_owned, which has no separator between a connection ID and the next UUID.
func parseOwnedGTIDs(text string) (gtid.Set, error) {
	return gtid.Parse(gtidOwnerPattern.ReplaceAllString(uuidPattern.ReplaceAllString(text, ",$0"), ""))
}
