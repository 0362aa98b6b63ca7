package load

import (
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// No read waits for the binlog. A chunk is checked for DDL when its group commits; see journal/deferred-ddl-check.md.

// retainWatcher lets the chunks of q be checked after snapshot has closed.
func (q *chunkQueue) retainWatcher(snapshot *source.Snapshot) {
	q.update(func() { q.releaseWatcher = snapshot.RetainWatcher() })
}

// selectConfirmedChunks waits for the checks of chunks, and returns those that may commit. A rejected chunk leaves its table
// incomplete. So the later chunks of that table are rejected too, and so are those of the tables that its changes cascade to.
// The others still commit, since DDL on one table must not undo the long copy of another.
func (q *chunkQueue) selectConfirmedChunks(ctx context.Context, chunks []*chunk) (confirmed []*chunk) {
	for _, c := range chunks {
		if q.dependsOnRejectedTable(c.table) {
			q.rejectedTableIDs[c.table.ID] = true
		} else if err := c.waitForDDLCheck(ctx); err != nil {
			q.rejectedTableIDs[c.table.ID] = true
			q.update(func() { q.rejection = cmp.Or(q.rejection, err) })
		} else {
			confirmed = append(confirmed, c)
		}
	}
	return confirmed
}

func (c *chunk) waitForDDLCheck(ctx context.Context) error {
	if c.ddlCheck == nil {
		return nil
	}
	return c.ddlCheck.Wait(ctx)
}

func (q *chunkQueue) dependsOnRejectedTable(table *catalog.Table) bool {
	return len(q.rejectedTableIDs) > 0 && slices.ContainsFunc(appendCascadeAncestors([]*catalog.Table{table}, q.loader.epoch.State().Catalog, table),
		func(other *catalog.Table) bool { return q.rejectedTableIDs[other.ID] })
}

// getRejection returns an error if the jobs count rows as read that have not committed. The attempt must then end with this round.
func (q *chunkQueue) getRejection() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.rejection
}
