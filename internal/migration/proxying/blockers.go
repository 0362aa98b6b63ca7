package proxying

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// blockersQuery returns the connection IDs of the source's sessions that block a wait for a row lock, or hold a table for which another waits.
const blockersQuery = `
SELECT PROCESSLIST_ID FROM performance_schema.threads WHERE PROCESSLIST_ID IS NOT NULL AND THREAD_ID IN (SELECT * FROM (
  SELECT BLOCKING_THREAD_ID FROM performance_schema.data_lock_waits
  UNION SELECT granted.OWNER_THREAD_ID FROM performance_schema.metadata_locks pending
    JOIN performance_schema.metadata_locks granted USING (OBJECT_TYPE, OBJECT_SCHEMA, OBJECT_NAME)
    WHERE pending.LOCK_STATUS = 'PENDING' AND granted.LOCK_STATUS = 'GRANTED') blockers)`

// unblockProxiedWrites ends the idle transactions that block a lock wait, until no node has a running write or proxy.UnblockTimeout has passed.
// responses are those of the drain.
func (c *Coordinator) unblockProxiedWrites(ctx context.Context, current state.Record, responses map[string]proxy.Response, endDirectBlockers func()) {
	const pollInterval = 20 * time.Millisecond
	unblockContext, cancel := context.WithTimeout(ctx, proxy.UnblockTimeout)
	defer cancel()
	hasRunningWrite := func(response proxy.Response) bool { return response.HasRunningWrite }
	for delay := time.Duration(0); slices.ContainsFunc(slices.Collect(maps.Values(responses)), hasRunningWrite) && poll.Sleep(unblockContext, delay) == nil; delay = pollInterval {
		endDirectBlockers()
		// A slow source must be able to answer listBlockers once.
		request := proxy.Request{UnblocksWrites: true, Blockers: c.listBlockers(ctx, current)}
		callContext, cancelCall := context.WithTimeout(ctx, proxy.UnblockTimeout)
		responses, _ = c.config.CallProxies(callContext, request)
		cancelCall()
	}
}

// listBlockers inspects the side that accepts writes. It returns nil if that side cannot show its blockers, and selects
// none after a failure that the next call may not have.
func (c *Coordinator) listBlockers(ctx context.Context, current state.Record) *proxy.Blockers {
	var blockers proxy.Blockers
	if current.Phase == state.PhaseCompleted || current.Phase == state.PhaseRollingBack {
		waits, err := c.config.Transactions.ListLockWaits()
		if err != nil {
			return nil
		}
		for _, wait := range waits {
			blockers.ClusterIDs = append(blockers.ClusterIDs, uint32(wait.Blocker.SessionID))
		}
		return &blockers
	}
	const lookupTimeout = 3 * time.Second // It includes a login to a busy source.
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return &blockers
	}
	defer conn.Close()
	rows, err := conn.Query(ctx, blockersQuery)
	if source.IsRejection(err) {
		return nil
	}
	for _, row := range rows {
		id, err := strconv.ParseUint(row[0], 10, 32)
		if err != nil {
			return nil
		}
		blockers.SourceIDs = append(blockers.SourceIDs, uint32(id))
	}
	return &blockers
}
