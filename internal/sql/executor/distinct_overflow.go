package executor

import (
	"encoding/binary"

	"github.com/transload/transload/internal/sql/expression"
)

// distinctOverflow holds, in one external sort, the arguments of all DISTINCT aggregates of an aggregateScratch that have no memory
// for their keys. All those aggregates must have received their last row before the first one finishes.
type distinctOverflow struct {
	// sort is nil after close. Its keys start with an index of accumulators.
	sort         *externalSort
	accumulators []func(expression.Row) error
	key          []byte
}

const accumulatorIndexSize = 4

// addAccumulator returns the index that add takes.
func (o *distinctOverflow) addAccumulator(accumulate func(expression.Row) error) uint32 {
	o.accumulators = append(o.accumulators, accumulate)
	return uint32(len(o.accumulators) - 1)
}

func (o *distinctOverflow) add(ctx *expression.Context, index uint32, key []byte, arguments expression.Row) error {
	o.key = append(binary.BigEndian.AppendUint32(o.key[:0], index), key...)
	return o.sort.add(ctx, o.key, arguments)
}

// isOpen accepts a nil receiver, as drain and close do.
func (o *distinctOverflow) isOpen() bool { return o != nil && o.sort != nil }

// drain passes the first arguments of each key to their accumulator, and closes o.
func (o *distinctOverflow) drain(ctx *expression.Context) error {
	if !o.isOpen() {
		return nil
	}
	defer o.close(ctx)
	var keys keyRuns
	return o.sort.visitRows(ctx, func(key []byte, arguments expression.Row) error {
		if !keys.startsRun(key) {
			return nil
		}
		return o.accumulators[binary.BigEndian.Uint32(key[:accumulatorIndexSize])](arguments)
	})
}

func (o *distinctOverflow) close(ctx *expression.Context) {
	if o.isOpen() {
		o.sort.close(ctx)
		*o = distinctOverflow{}
	}
}
