package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/migration/offload"
)

const (
	// The indexes of the smallest tables, up to maximumLocalBytes together, are checked within one round. So are those of
	// any table below minimumDelegatedBytes, which is not worth a call. An IndexService checks the others.
	maximumLocalBytes     = 16 << 20
	minimumDelegatedBytes = 128 << 10
	maximumDelegatedCount = 16
	indexCallTimeout      = 5 * indexPollDuration
)

// Members reaches the IndexService of each member of the cluster.
type Members interface {
	offload.Members
	CheckIndexes(ctx context.Context, memberID uint64, request IndexRequest) (IndexResponse, error)
}

// indexAssignment is a running check of a table's indexes.
type indexAssignment struct {
	MemberID uint64       `json:"member_id"`
	Request  IndexRequest `json:"request"`
}

// listUncheckedTables returns the comparisons that still need a check of their indexes: in the current view, or by a member, largest first.
func (v *verifier) listUncheckedTables() (local, delegated []*tableComparison) {
	var totalBytes int64
	for _, c := range slices.SortedStableFunc(slices.Values(v.comparisons), func(a, b *tableComparison) int { return cmp.Compare(a.estimatedBytes, b.estimatedBytes) }) {
		totalBytes += c.estimatedBytes
		switch {
		case len(c.table.Indexes) == 0 || c.CheckedVersion == c.table.Version:
		case v.options.Members == nil || totalBytes < scale.Divide[int64](maximumLocalBytes) || c.estimatedBytes < scale.Divide[int64](minimumDelegatedBytes):
			local = append(local, c)
		default:
			delegated = append(delegated, c)
		}
	}
	slices.Reverse(delegated)
	return local, delegated
}

// checkIndexesInView returns the differing indexes of each of comparisons.
func (v *verifier) checkIndexesInView(ctx context.Context, comparisons []*tableComparison) ([][]string, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(v.workerCount)
	workers, names := semaphore.NewWeighted(int64(v.workerCount)), make([][]string, len(comparisons))
	for index, c := range comparisons {
		group.Go(func() (err error) {
			names[index], err = listDifferingIndexes(ctx, c.reader, c.table, workers, new(atomic.Int64))
			return err
		})
	}
	return names, group.Wait()
}

// delegateIndexChecks has members check the indexes of comparisons. If ctx ends, they continue for a later call.
func (v *verifier) delegateIndexChecks(ctx context.Context, comparisons []*tableComparison) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maximumDelegatedCount)
	for ordinal, c := range comparisons {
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

func (c *tableComparison) setDifferingIndexes(names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.CheckedVersion, c.DifferingIndexes, c.Assignment = c.table.Version, names, indexAssignment{}
}
