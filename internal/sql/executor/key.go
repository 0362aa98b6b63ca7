package executor

import (
	"bytes"
	"slices"
	"time"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Keys is a list of values from which an operator builds a key that sorts as ORDER BY does.
type Keys []expression.SortKey

// NewKeys returns ascending keys.
func NewKeys[T expression.Expression](values []T) Keys {
	keys := make(Keys, len(values))
	for i, value := range values {
		keys[i].Value = value
	}
	return keys
}

// appendKey appends the key of the current row. Without ordersByInstant, two TIMESTAMP values with one local time have equal keys.
func (k Keys) appendKey(ctx *expression.Context, dst []byte, ordersByInstant bool) ([]byte, error) {
	return k.appendKeyWithOptions(ctx, dst, keyOptions{ordersByInstant: ordersByInstant})
}

type keyOptions struct {
	ordersByInstant bool
	// keepsMalformedSuffix is for GROUP_CONCAT, which compares values instead of their sort keys; see sqlvalue.TrimMalformedSuffix.
	keepsMalformedSuffix bool
}

func (k Keys) appendKeyWithOptions(ctx *expression.Context, dst []byte, options keyOptions) ([]byte, error) {
	const maxUncheckedSize, maxWeightSize = 256 << 10, 6
	for _, key := range k {
		value, err := expression.EvaluateValue(ctx, key.Value)
		if err != nil {
			return nil, err
		}
		if !options.keepsMalformedSuffix {
			value = sqlvalue.TrimMalformedSuffix(value)
		}
		start := len(dst)
		switch size := start + maxWeightSize*expression.EstimateContentSize(value.Datum); {
		case size > maxUncheckedSize && !ctx.FitsMemory(2*size): // dst grows by copying.
		case options.ordersByInstant:
			dst = ctx.AppendSortKey(dst, value)
		default:
			dst = ctx.AppendKey(dst, value)
		}
		if ctx.HasFailed() {
			return nil, ctx.TakeError()
		}
		for offset := start; key.IsDescending && offset < len(dst); offset++ {
			dst[offset] = ^dst[offset]
		}
	}
	return dst, nil
}

// dependOnInstants reports whether ordersByInstant can change the order of keys.
func (k Keys) dependOnInstants(ctx *expression.Context) bool {
	return ctx.TimeZone != time.UTC && slices.ContainsFunc(k, func(key expression.SortKey) bool { return key.Value.Type().IsTimestampColumn() })
}

// keyRuns finds the boundaries between runs of equal keys.
type keyRuns struct {
	previous    []byte
	hasPrevious bool
}

// startsRun reports whether key is the first, or differs from the previous one.
func (r *keyRuns) startsRun(key []byte) bool {
	if r.hasPrevious && bytes.Equal(key, r.previous) {
		return false
	}
	r.previous, r.hasPrevious = append(r.previous[:0], key...), true
	return true
}
