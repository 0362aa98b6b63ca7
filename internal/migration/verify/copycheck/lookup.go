package copycheck

import (
	"cmp"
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
	// maximumRowsPerKey bounds the cost of a lookup in an index that is not unique.
	maximumRowsPerKey = 64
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
	lookupTable := scan.GetLookupTable(table)
	if lookupTable == nil { // DDL has removed the index.
		return []string{keys[0].key}, keys[1:], nil
	}
	digest := scan.NewKeyDigest(lookupTable)
	var added []string
	for remaining = keys; len(remaining) > 0 && !digest.IsFull(); remaining = remaining[1:] {
		rows, err := c.readRows(table, []byte(remaining[0].key))
		if added = append(added, remaining[0].key); err != nil || len(rows) > maximumRowsPerKey {
			return added, remaining[1:], err
		}
		digest.AddKey(remaining[0].key, remaining[0].bound, rows)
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

// readRows returns the rows of a changedKey, up to one more than maximumRowsPerKey.
func (c keyComparer) readRows(table *catalog.Table, key []byte) (rows []rowcodec.Row, err error) {
	addRow := func(storageKey []byte) error {
		encoded, isFound, err := c.reader.Get(nil, storageKey)
		if !isFound || err != nil {
			return err
		}
		row, err := rowcodec.DecodeRow(nil, table, encoded)
		rows = append(rows, row)
		return err
	}
	if scan.IsOrdered(table) {
		err = addRow(key)
		return rows, err
	}
	entries, err := c.reader.NewIterator(key, rowcodec.AppendPrefixEnd(nil, key))
	if err != nil {
		return nil, err
	}
	var storageKey []byte
	for err == nil && len(rows) <= maximumRowsPerKey && entries.Next() {
		if storageKey, err = rowcodec.PrimaryKeyFromIndexEntry(storageKey[:0], table, entries.Key(), entries.Value()); err == nil {
			err = addRow(storageKey)
		}
	}
	return rows, cmp.Or(entries.Close(), err)
}
