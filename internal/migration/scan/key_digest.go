package scan

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	maximumLookupKeyCount = 400
	maximumLookupRowBytes = 4 << 20
	// The result fits in the socket's buffer, so a client that stops reading keeps no metadata lock.
	maximumLookupKeyBytes = 16 << 10
)

// KeyDigest compares rows by key. The source sends only their keys and hashes.
type KeyDigest struct {
	digest   *Digest
	bounds   []Bound
	keyBytes int
	// balances has, for each key, the sum of the hashes of the cluster's rows minus that of the source's.
	balances map[string]uint64
}

// GetLookupTable returns table if it IsOrdered. Otherwise it returns a copy with a secondary index as its Primary, whose keys may
// each have several rows, or nil if the source can look up rows in none.
func GetLookupTable(table *catalog.Table) (selected *catalog.Table) {
	if IsOrdered(table) {
		return table
	}
	for _, index := range table.Indexes {
		if index.Kind != catalog.IndexOrdered || index.Invisible || index.IsForPartitions || index.MayBeAbsentOnSource ||
			slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return table.Columns[part.Column].Generated != nil }) {
			continue
		}
		candidate := *table
		if candidate.Primary = index; IsOrdered(&candidate) && (selected == nil || len(index.Parts) > len(selected.Primary.Parts)) {
			selected = &candidate
		}
	}
	return selected
}

// NewKeyDigest returns an empty digest for a result of GetLookupTable.
func NewKeyDigest(table *catalog.Table) *KeyDigest {
	return &KeyDigest{balances: map[string]uint64{}, digest: &Digest{
		table: table, hasher: sha256.New(), columnIndexes: ListComparableColumns(table), samplers: (&RangeQuery{Table: table}).newSamplers(),
		isHashedAlone: make([]bool, len(table.Columns)),
	}}
}

// AddKey adds an encoded key with its values, and the rows that the cluster has for it.
func (d *KeyDigest) AddKey(key string, bound Bound, rows []rowcodec.Row) {
	d.bounds, d.keyBytes, d.digest.combined = append(d.bounds, bound), d.keyBytes+max(1, len(rows))*len(key), 0
	for _, row := range rows {
		d.digest.AddRow(row)
	}
	// The count covers a row that has no hash because it cannot be encoded.
	d.balances[key] = d.digest.combined + uint64(len(rows))
}

// IsFull reports whether d has as much as one query should read.
func (d *KeyDigest) IsFull() bool {
	return len(d.bounds) >= maximumLookupKeyCount || d.keyBytes >= maximumLookupKeyBytes || d.digest.byteCount >= maximumLookupRowBytes
}

// ListMismatchedKeys returns the keys whose rows conn does not show to be equal. It consumes d, which must not be empty.
func (d *KeyDigest) ListMismatchedKeys(ctx context.Context, conn *source.Conn) (keys []string, err error) {
	table := d.digest.table
	clauses, err := formatLookup(table, d.bounds)
	if err != nil {
		return nil, err
	}
	decoder := newDecoder(table, listIndexColumns(table.Primary), conn.Dialect(), nil, formatAllJSONTypes)
	query := "SELECT /*+ " + source.TimeLimitHint + " */ " + fmt.Sprintf(hashFormat, d.digest.formatRowEncoding()) + ", " + decoder.selectList + clauses
	var key []byte
	err = conn.VisitRows(ctx, query, func(cells [][]byte) error {
		row, err := decoder.decode(cells[1:])
		if err != nil {
			return err
		}
		key = rowcodec.AppendPrimaryKey(key[:0], table, row)
		hash, err := strconv.ParseUint(string(cells[0]), 10, 64)
		if err != nil {
			keys = append(keys, string(key))
		}
		d.balances[string(key)] -= hash + 1
		return nil
	})
	for key, balance := range d.balances {
		if balance != 0 {
			keys = append(keys, key)
		}
	}
	return keys, err
}
