package storage

import (
	"bytes"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// minScannedCount is the number of steps after which positioning every sorted run once is cheaper than consulting its filter for each row.
const minScannedCount = 16

// largeCellCursor reads the large cells of the rows that an iterator passes.
type largeCellCursor struct {
	// iterator is nil until it is needed.
	iterator *pebble.Iterator
	// scannedCount is the number of forward steps of the rows' iterator since its last seek.
	scannedCount int
	key          []byte
}

// joinRow appends the row at which rows is, and whose value is stored. statement may be nil.
func (c *largeCellCursor) joinRow(statement context.Context, rows *pebble.Iterator, dst, stored []byte) (_ []byte, err error) {
	if c.iterator == nil {
		// A clone reads the same state, even if that is no snapshot.
		if c.iterator, err = rows.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{}}); err != nil {
			return nil, err
		}
	}
	if statement != nil && isDiskActive() {
		defer func(startTime time.Time) { excludeDiskWait(statement, time.Since(startTime)) }(time.Now())
	}
	c.key = appendLargeCellKey(c.key[:0], rows.Key())
	return joinRow(c.readKey, dst, c.key, stored)
}

func (c *largeCellCursor) readKey(dst, key []byte) (_ []byte, found bool, err error) {
	if c.scannedCount < minScannedCount {
		found = c.iterator.SeekPrefixGE(key)
	} else {
		found = c.iterator.SeekGE(key) && bytes.Equal(c.iterator.Key(), key)
	}
	if !found {
		return dst, false, c.iterator.Error()
	}
	stored, err := c.iterator.ValueAndErr()
	if err == nil {
		dst, err = appendDecompressed(dst, key, stored)
	}
	return dst, err == nil, err
}

func (c *largeCellCursor) close() (err error) {
	if c.iterator != nil {
		err, c.iterator = c.iterator.Close(), nil
	}
	return err
}
