package executor

import (
	"encoding/binary"

	"github.com/transload/transload/internal/sql/expression"
)

// Distinct emits the first of the rows with equal Keys, in their input order. Once the memory for keys is exhausted, the rows with
// unknown keys are sorted on disk: by key to find the first ones, and then by their position.
type Distinct struct {
	Input Operator
	Keys  Keys
	Saved expression.ColumnSet
}

// keySet holds the keys of the rows so far.
type keySet struct {
	keys map[string]struct{}
	// key belongs to the row of the last call of contains.
	key    []byte
	memory expression.Reservation
}

func (s *keySet) contains(ctx *expression.Context, keys Keys) (isFound bool, err error) {
	s.key, err = keys.appendKey(ctx, s.key[:0], ctx.CopiesInstants())
	_, isFound = s.keys[string(s.key)]
	return isFound, err
}

// Run implements Operator.
func (d *Distinct) Run(ctx *expression.Context, emit func() error) error {
	seen := keySet{keys: map[string]struct{}{}}
	var byKey *externalSort
	defer func() {
		seen.memory.Release(ctx)
		byKey.close(ctx)
	}()
	var row expression.Row
	err := d.Input.Run(ctx, func() error {
		if isSeen, err := seen.contains(ctx, d.Keys); isSeen || err != nil {
			return err
		}
		if byKey == nil {
			mustSpill, err := seen.memory.GrowOrSpill(ctx, len(seen.key)+expression.EntryOverhead)
			if mustSpill {
				byKey, err = newExternalSort(ctx)
			}
			if err != nil {
				return err
			}
		}
		if byKey == nil {
			seen.keys[string(seen.key)] = struct{}{}
			return emit()
		}
		row = append(ctx.AppendRegisters(row[:0], d.Saved), byKey.rowCount)
		return byKey.add(ctx, seen.key, row)
	})
	if err != nil || byKey == nil {
		return err
	}
	seen.keys = nil
	seen.memory.Release(ctx)
	return emitInSequence(ctx, d.Saved, emit, func(addRow func(expression.Row) error) error { return byKey.visitFirstRows(ctx, addRow) })
}

// emitInSequence sorts and emits the rows of visitRows. Each has the columns saved, and then its sequence number.
func emitInSequence(ctx *expression.Context, saved expression.ColumnSet, emit func() error, visitRows func(addRow func(expression.Row) error) error) error {
	bySequence := rowSorter{saved: saved, limit: noSortLimit}
	defer bySequence.close(ctx)
	err := visitRows(func(row expression.Row) error {
		ctx.RestoreRegisters(saved, row)
		return bySequence.add(ctx, binary.BigEndian.AppendUint64(nil, row[len(saved)].(uint64)))
	})
	if err != nil {
		return err
	}
	return bySequence.emitRows(ctx, emit)
}
