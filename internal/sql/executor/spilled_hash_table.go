package executor

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/sql/expression"
)

// spilledHashTable sorts its rows by the hash of their key into a rowFile, so that a lookup usually reads one page.
type spilledHashTable struct {
	// sorter is nil after FinishWriting, and file before it.
	sorter *externalSort
	file   *rowFile
	codec  rowCodec
	// idleBuffer is nil during a visit, whose callback may start another.
	idleBuffer []byte
}

// NewSpilledHashTable returns an empty table, which the caller must close.
func NewSpilledHashTable(ctx *expression.Context) (expression.SpilledHashTable, error) {
	sorter, err := newExternalSort(ctx)
	if err != nil {
		return nil, err
	}
	return &spilledHashTable{sorter: sorter}, nil
}

func (t *spilledHashTable) AddRow(ctx *expression.Context, key []byte, row expression.Row) error {
	var hash [8]byte
	binary.BigEndian.PutUint64(hash[:], xxhash.Sum64(key))
	return t.sorter.add(ctx, hash[:], row)
}

func (t *spilledHashTable) FinishWriting(ctx *expression.Context) (err error) {
	t.file = newRowFile(ctx)
	if err := t.sorter.visitRecords(ctx, func(hash, encodedRow []byte) error {
		return t.file.appendRecord(ctx, binary.BigEndian.Uint64(hash), encodedRow)
	}); err != nil {
		return err
	}
	t.codec, t.sorter.codec = t.sorter.codec, rowCodec{}
	t.sorter.close(ctx)
	t.sorter = nil
	return t.file.finishWriting(ctx)
}

func (t *spilledHashTable) VisitMatches(ctx *expression.Context, key []byte, visit func(expression.Row) error) error {
	hash := xxhash.Sum64(key)
	return t.visitRange(ctx, hash, hash, visit)
}

func (t *spilledHashTable) VisitRows(ctx *expression.Context, visit func(expression.Row) error) error {
	return t.visitRange(ctx, 0, math.MaxUint64, visit)
}

func (t *spilledHashTable) visitRange(ctx *expression.Context, minHash, maxHash uint64, visit func(expression.Row) error) (err error) {
	buffer := t.idleBuffer
	t.idleBuffer = nil
	defer func() { t.idleBuffer = buffer }()
	for index := t.file.findPage(minHash); index < len(t.file.pages); index++ {
		if buffer, err = t.file.readPage(buffer, index); err != nil {
			return err
		}
		for records := buffer; len(records) > 0; {
			hash, encodedRow, remainder := splitRecord(records)
			if records = remainder; hash > maxHash {
				return nil
			} else if hash < minHash {
				continue
			}
			row, err := t.codec.decodeRow(ctx, encodedRow)
			if err == nil {
				err = cmp.Or(visit(row), ctx.CheckProgress())
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *spilledHashTable) Close(ctx *expression.Context) {
	t.sorter.close(ctx)
	t.file.close(ctx)
	t.codec.memory.Release(ctx)
}
