package verify

import (
	"context"
	"crypto/rand"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// minimumDelegatedBytes is the size from which a table's indexes are checked by an IndexService, and not within one round.
	minimumDelegatedBytes = 16 << 20
	maximumDelegatedCount = 8
	indexCallTimeout      = 5 * indexPollDuration
)

// Members reaches the IndexService of each member of the cluster.
type Members interface {
	// ListMemberIDs returns the reachable followers and this node.
	ListMemberIDs() (followerIDs []uint64, ownID uint64)
	CheckIndexes(ctx context.Context, memberID uint64, request IndexRequest) (IndexResponse, error)
}

// indexAssignment is a running check of a table's indexes.
type indexAssignment struct {
	MemberID uint64       `json:"member_id"`
	Request  IndexRequest `json:"request"`
}

// listUncheckedTables returns the comparisons that still need a check of their indexes, by a member or else in the current view.
func (v *verifier) listUncheckedTables(isDelegated bool) []*tableComparison {
	return slices.DeleteFunc(slices.Clone(v.comparisons), func(c *tableComparison) bool {
		isLarge := v.options.Members != nil && c.estimatedBytes >= scale.Divide[int64](minimumDelegatedBytes)
		return isLarge != isDelegated || len(c.table.Indexes) == 0 || c.CheckedVersion == c.table.Version
	})
}

// checkIndexesInView checks the indexes of the small tables whose rows are compared.
func (v *verifier) checkIndexesInView(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(v.workerCount)
	workers := semaphore.NewWeighted(int64(v.workerCount))
	for _, c := range v.listUncheckedTables(false) {
		if !c.compared.IsComplete() {
			continue
		}
		group.Go(func() error {
			names, err := listDifferingIndexes(ctx, c.reader, c.table, workers)
			if err == nil {
				c.setDifferingIndexes(names)
			}
			return err
		})
	}
	return group.Wait()
}

// StartIndexChecks has members check the indexes of the large tables among those in tables, which is indexed by catalog.Table.ID.
// They read applied or a later state. stop records in tables how far each check is, so that a Run can continue it.
func StartIndexChecks(ctx context.Context, members Members, applied *statemachine.State, tables map[uint32]*EqualRanges) (stop func()) {
	v := &verifier{options: Options{Members: members}, appliedIndex: applied.AppliedIndex}
	for id, ranges := range tables {
		v.comparisons = append(v.comparisons, &tableComparison{
			table: applied.Catalog.TableByID(id), estimatedBytes: ranges.ByteCount, tableProgress: tableProgress{indexProgress: ranges.indexProgress},
		})
	}
	// Run repeats the call, and reports a lasting error.
	stopWaiting := startGoroutine(ctx, func(ctx context.Context) { _ = v.delegateIndexChecks(ctx) })
	return func() {
		stopWaiting()
		for _, c := range v.comparisons {
			tables[c.table.ID].indexProgress = c.indexProgress
		}
	}
}

// delegateIndexChecks has members check the indexes of the large tables. If ctx ends, they continue for a later call.
func (v *verifier) delegateIndexChecks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maximumDelegatedCount)
	for ordinal, c := range v.listUncheckedTables(true) {
		group.Go(func() (err error) {
			if c.Assignment.MemberID != 0 {
				if err := c.waitForIndexCheck(ctx, v.options.Members); err == nil {
					return nil
				}
			}
			followerIDs, ownID := v.options.Members.ListMemberIDs()
			first := ordinal % max(1, len(followerIDs))
			for _, memberID := range slices.Concat(followerIDs[first:], followerIDs[:first], []uint64{ownID}) {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				c.mutex.Lock()
				c.Assignment = indexAssignment{memberID, IndexRequest{ID: rand.Text(), TableID: c.table.ID, AppliedIndex: v.appliedIndex}}
				c.mutex.Unlock()
				if err = c.waitForIndexCheck(ctx, v.options.Members); err == nil {
					return nil
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (c *tableComparison) waitForIndexCheck(ctx context.Context, members Members) error {
	for {
		callContext, cancel := context.WithTimeout(ctx, indexCallTimeout)
		response, err := members.CheckIndexes(callContext, c.Assignment.MemberID, c.Assignment.Request)
		if cancel(); err != nil {
			return err
		}
		if response.IsFinished {
			c.setDifferingIndexes(response.DifferingIndexes)
			return nil
		}
	}
}

func (c *tableComparison) setDifferingIndexes(names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.CheckedVersion, c.DifferingIndexes, c.Assignment = c.table.Version, names, indexAssignment{}
}
