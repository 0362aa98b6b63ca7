package scan

import (
	"context"
	"crypto/sha256"
	"fmt"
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
	// expectedHashes has the rows of the cluster, by storage key.
	expectedHashes map[string]uint64
}

// NewKeyDigest returns an empty digest for a table that IsOrdered.
func NewKeyDigest(table *catalog.Table) *KeyDigest {
	return &KeyDigest{expectedHashes: map[string]uint64{}, digest: &Digest{
		table: table, hasher: sha256.New(), columnIndexes: ListComparableColumns(table), samplers: (&RangeQuery{Table: table}).newSamplers(),
		isHashedAlone: make([]bool, len(table.Columns)),
	}}
}

// AddKey adds a storage key with its values. row is nil if the cluster lacks it.
func (d *KeyDigest) AddKey(key string, bound Bound, row rowcodec.Row) {
	if d.bounds, d.keyBytes = append(d.bounds, bound), d.keyBytes+len(key); row != nil {
		d.digest.combined = 0
		d.digest.AddRow(row)
		d.expectedHashes[key] = d.digest.combined
	}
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
		if actual, err := strconv.ParseUint(string(cells[0]), 10, 64); err != nil || actual != d.expectedHashes[string(key)] {
			keys = append(keys, string(key))
		}
		delete(d.expectedHashes, string(key))
		return nil
	})
	for key := range d.expectedHashes {
		keys = append(keys, key)
	}
	return keys, err
}
