package executor

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The entries of the rows whose computed key is unknown lie together in one span of their index. Only the conditions and sort keys of
// the statement, evaluated in its session, tell where such a row belongs.

// addUnknownKeys appends that span unless one of spans contains it.
func addUnknownKeys(spans []keyrange.Span, index *catalog.Index) []keyrange.Span {
	lower, upper := rowcodec.GetUnknownBounds(index.ID)
	if slices.ContainsFunc(spans, func(span keyrange.Span) bool {
		return bytes.Compare(span.Lower, lower) <= 0 && bytes.Compare(span.Upper, upper) >= 0
	}) {
		return spans
	}
	return append(spans, keyrange.Span{Lower: lower, Upper: upper})
}

// OrderedKeyScan returns the rows of Input in the order of its index, which has a computed key. It runs Sorted, a sort of Input, if the
// index has an unknown key.
type OrderedKeyScan struct {
	Input  *Scan
	Sorted Operator
}

// Run implements Operator.
func (o *OrderedKeyScan) Run(ctx *expression.Context, emit func() error) error {
	state, source, index := getState(ctx), o.Input.Source, o.Input.Passes[0].Index
	options := txn.ScanOptions{ReadOptions: state.getReadOptions(source)}
	options.Lower, options.Upper = rowcodec.GetUnknownBounds(index.ID)
	cursor, err := state.Transaction.Scan(ctx, source.Table, index, options)
	if err != nil {
		return err
	}
	hasUnknownKey := cursor.Next(ctx)
	if err := cursor.Close(); err != nil {
		return err
	}
	if hasUnknownKey {
		return o.Sorted.Run(ctx, emit)
	}
	return o.Input.Run(ctx, emit)
}
