package reverse

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// An empty transaction needs three round trips and a sync, which concurrent ones share.
	maxEmptyCommitConnectionCount = 12
	emptyCommitsPerRound          = 50
	// timeoutWithoutReplicas bounds the delay of the reverse stream for a source that shows no replica.
	timeoutWithoutReplicas = 30 * time.Second
)

// markExecuted adds set to the source's gtid_executed. It commits empty transactions, which super_read_only allows, because
// the source refuses each replica that lacks a part of its gtid_purged. MySQL 5.7 cannot extend that variable.
//
// The session takes part in each round, so a former leader stops after one. Its successor commits the same GTIDs.
func markExecuted(ctx context.Context, session fence.Session, config source.Config, set gtid.Set) error {
	conns, remainingCount := []*source.Conn{session.Conn}, set.Count()
	for len(conns) < maxEmptyCommitConnectionCount && uint64(len(conns)*emptyCommitsPerRound) < remainingCount {
		conn, err := source.Connect(ctx, config)
		if err != nil {
			break // The account's connections may be limited.
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	startTime := time.Now()
	var round []gtid.GTID
	for origin, interval := range set.Intervals() {
		for id := (gtid.GTID{Source: origin, Number: interval.First}); id.Number <= interval.Last; id.Number++ {
			if round, remainingCount = append(round, id), remainingCount-1; len(round) < len(conns)*emptyCommitsPerRound && remainingCount > 0 {
				continue
			}
			if err := commitEmptyTransactions(ctx, conns, round); err != nil {
				return err
			}
			round = round[:0]
			remainingSeconds := time.Since(startTime).Seconds() / float64(set.Count()-remainingCount) * float64(remainingCount)
			if !session.Profile().CanExtendPurgedSet || remainingSeconds <= timeoutWithoutReplicas.Seconds() {
				continue
			}
			if replicas, err := session.Query(ctx, "SHOW REPLICAS"); err != nil && !source.IsRejection(err) {
				return err
			} else if len(replicas) == 0 {
				return markPurged(ctx, session, set)
			}
		}
	}
	return session.Execute(ctx, "SET gtid_next = AUTOMATIC")
}

// commitEmptyTransactions distributes ids over conns. The source skips a GTID that it has executed.
func commitEmptyTransactions(ctx context.Context, conns []*source.Conn, ids []gtid.GTID) error {
	var group errgroup.Group
	for connectionIndex, conn := range conns {
		group.Go(func() (err error) {
			for index := connectionIndex; index < len(ids) && err == nil; index += len(conns) {
				err = conn.Execute(ctx, "SET gtid_next = "+catalog.QuoteString(ids[index].String()), "BEGIN", "COMMIT")
			}
			return err
		})
	}
	return group.Wait()
}

// markPurged adds the transactions of set that the source lacks to its gtid_purged.
func markPurged(ctx context.Context, session fence.Session, set gtid.Set) error {
	if err := session.Execute(ctx, "SET gtid_next = AUTOMATIC"); err != nil {
		return err
	}
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	return session.Execute(ctx, "SET GLOBAL gtid_purged = "+catalog.QuoteString("+"+set.Subtract(executed).String()))
}
