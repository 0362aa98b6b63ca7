// Package synthetic gives tables rows that are computed when read, so that the built-in upstream can be a source of terabytes.
// It does nothing unless the binary is built with the tag failpoints. See journal/scale-runs.md.
//
// A synthetic table has the comment TableComment, and only BIGINT and ASCII-compatible VARCHAR columns. Its first column is the
// primary key, from 0. Each secondary index is ascending and has only BIGINT columns. A stored key overrides a computed one.
// A computed key cannot be deleted, so clients must not delete a computed row or change its indexed columns.
package synthetic

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// RowCountVariable is the environment variable with the number of computed rows of each synthetic table, below 2^31.
	RowCountVariable = "TRANSLOAD_SYNTHETIC_ROWS"
	// TableComment marks a synthetic table.
	TableComment = "synthetic"

	// storedRowBytes and storedEntryBytes are the sizes on disk that estimates assume, which are those with scale.UsesDenseStorage.
	storedRowBytes, storedEntryBytes = 24, 10
)

var configuredRowCount, _ = strconv.Atoi(os.Getenv(RowCountVariable))

// IsEnabled reports whether this process has synthetic tables.
func IsEnabled() bool { return failpoint.Enabled && configuredRowCount > 0 }

// Reader adds the computed keys to those of a stored state. An iterator has those of the index of its lower bound.
type Reader struct {
	stored  storage.Reader
	indexes map[uint32]index
}

// listedIndexes are the computed indexes of one catalog.
type listedIndexes struct {
	definitions *catalog.Catalog
	indexes     map[uint32]index
}

// lastListed saves listing the tables for each statement.
var lastListed atomic.Pointer[listedIndexes]

// NewReader returns the union of stored and the computed keys of the tables of definitions.
func NewReader(stored storage.Reader, definitions *catalog.Catalog) Reader {
	listed := lastListed.Load()
	if listed == nil || listed.definitions != definitions {
		listed = &listedIndexes{definitions, map[uint32]index{}}
		for _, table := range definitions.AllTables() {
			if table.Comment == TableComment {
				for _, definition := range table.ListStoredIndexes() {
					listed.indexes[definition.ID] = index{table, definition, configuredRowCount}
				}
			}
		}
		lastListed.Store(listed)
	}
	return Reader{stored, listed.indexes}
}

// openCursor returns nil unless key belongs to a synthetic table.
func (r Reader) openCursor(key []byte) *cursor {
	indexID, isDataKey := rowcodec.DecodeIndexID(key)
	if found, exists := r.indexes[indexID]; isDataKey && exists {
		return newCursor(found)
	}
	return nil
}

// Get implements storage.Reader.
func (r Reader) Get(dst, key []byte) ([]byte, bool, error) {
	if value, found, err := r.stored.Get(dst, key); found || err != nil {
		return value, found, err
	}
	if computed := r.openCursor(key); computed != nil && computed.Seek(key) && bytes.Equal(computed.Key(), key) {
		return append(dst, computed.Value()...), true, nil
	}
	return dst, false, nil
}

// NewIterator implements storage.Reader.
func (r Reader) NewIterator(lower, upper []byte) (storage.Iterator, error) {
	return r.openIterator(lower, upper, false)
}

// NewReverseIterator implements storage.Reader.
func (r Reader) NewReverseIterator(lower, upper []byte) (storage.Iterator, error) {
	return r.openIterator(lower, upper, true)
}

func (r Reader) openIterator(lower, upper []byte, isReverse bool) (storage.Iterator, error) {
	stored, err := storage.OpenIterator(r.stored, lower, upper, isReverse)
	computed := r.openCursor(lower)
	if err != nil || computed == nil {
		return stored, err
	}
	computed.setBounds(lower, upper, isReverse)
	return mergedIterator{storage.MergeChanges(computed, storedChanges{stored}, isReverse), stored}, nil
}

// EstimateSize returns the bytes that the computed keys from start to end would take on disk.
func (r Reader) EstimateSize(start, end []byte) uint64 {
	computed := r.openCursor(start)
	if computed == nil {
		return 0
	}
	keyCount := uint64(max(0, computed.findRank(end)-computed.findRank(start)))
	if computed.isPrimary() {
		return keyCount * storedRowBytes
	}
	return keyCount * storedEntryBytes
}

type mergedIterator struct {
	storage.Iterator
	stored storage.Iterator
}

func (i mergedIterator) Err() error { return i.stored.Err() }

func (i mergedIterator) Close() error { return errors.Join(i.Iterator.Close(), i.stored.Close()) }

// storedChanges implements storage.Changes.
type storedChanges struct{ iterator storage.Iterator }

func (c storedChanges) Seek(key []byte) ([]byte, bool) {
	if key == nil {
		return c.Next()
	}
	return c.getKey(c.iterator.Seek(key))
}

func (c storedChanges) Next() ([]byte, bool) { return c.getKey(c.iterator.Next()) }

func (c storedChanges) Read() (value []byte, isDeleted bool) { return c.iterator.Value(), false }

func (c storedChanges) getKey(isValid bool) ([]byte, bool) {
	if !isValid {
		return nil, false
	}
	return c.iterator.Key(), true
}
