package copycheck

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	lookupConnectionCount = 4
	// finalLookupConnectionCount applies after the load. A lookup mostly waits for the source's disk.
	finalLookupConnectionCount = 8
	// lookupTaskKeyCount is the number of keys that a connection takes at once.
	lookupTaskKeyCount = 400
)

// keysByTable are rows to compare with the source.
type keysByTable map[*catalog.Table][]*changedKey

func (k keysByTable) countKeys() (keyCount int) {
	for _, keys := range k {
		keyCount += len(keys)
	}
	return keyCount
}

// selectConnectionCount returns as few connections as finish well within a round of the load, since they compete with the application.
func (k keysByTable) selectConnectionCount() int {
	const keysPerConnection = 100_000
	return min(lookupConnectionCount, 1+k.countKeys()/keysPerConnection)
}

// keyComparer compares rows of reader with those that conns see.
type keyComparer struct {
	reader storage.Reader
	conns  []*source.Conn
	// finishRead follows each query.
	finishRead func(context.Context, *source.Conn, *catalog.Table) error
}

// findMismatches returns the storage keys of the rows that were not shown equal.
func (c keyComparer) findMismatches(ctx context.Context, keys keysByTable) (map[string]bool, error) {
	idleConns := make(chan *source.Conn, len(c.conns))
	for _, conn := range c.conns {
		idleConns <- conn
	}
	var mutex sync.Mutex
	isMismatched := map[string]bool{}
	group, ctx := errgroup.WithContext(ctx)
	for table, tableKeys := range keys {
		slices.SortFunc(tableKeys, func(a, b *changedKey) int { return strings.Compare(a.key, b.key) })
		for remaining := range slices.Chunk(tableKeys, lookupTaskKeyCount) {
			conn := <-idleConns
			group.Go(func() (err error) {
				defer func() { idleConns <- conn }()
				for err = context.Cause(ctx); len(remaining) > 0 && err == nil; {
					var mismatched []string
					mismatched, remaining, err = c.compareFirstKeys(ctx, conn, table, remaining)
					mutex.Lock()
					for _, key := range mismatched {
						isMismatched[key] = true
					}
					mutex.Unlock()
				}
				return err
			})
		}
	}
	return isMismatched, group.Wait()
}

// compareFirstKeys sends one query.
func (c keyComparer) compareFirstKeys(ctx context.Context, conn *source.Conn, table *catalog.Table, keys []*changedKey) (mismatched []string, remaining []*changedKey, err error) {
	digest := scan.NewKeyDigest(table)
	var added []string
	var encoded []byte
	for remaining = keys; len(remaining) > 0 && !digest.IsFull(); remaining = remaining[1:] {
		var row rowcodec.Row
		var isFound bool
		if encoded, isFound, err = c.reader.Get(encoded[:0], []byte(remaining[0].key)); isFound && err == nil {
			row, err = rowcodec.DecodeRow(nil, table, encoded)
		}
		if err != nil {
			return nil, nil, err
		}
		digest.AddKey(remaining[0].key, remaining[0].bound, row)
		added = append(added, remaining[0].key)
	}
	mismatched, err = digest.ListMismatchedKeys(ctx, conn)
	// DDL or a lock on one table must not end the lookups in the others.
	if source.GetErrorNumber(err) != 0 {
		mismatched = added
	} else if err != nil {
		return nil, nil, err
	}
	if err = c.finishRead(ctx, conn, table); source.IsCausedByDDL(err) {
		return added, remaining, nil
	}
	return mismatched, remaining, err
}
