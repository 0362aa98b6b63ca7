package executor

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
)

// maxRepeatedScanCount complete scans cost about as much as a hash table of their rows.
const maxRepeatedScanCount = 4

// RepeatedScan is a full scan for the matches of an outer row. Once Scan has read its table maxRepeatedScanCount times, Hashed
// finds the same rows in its input Table. If there is no memory or disk space for that, the scans continue.
type RepeatedScan struct {
	Scan, Hashed Operator
	Table        *HashLookup
}

type repeatedScanState struct {
	scanCount  int
	lacksSpace bool
}

// Run implements Operator.
func (r *RepeatedScan) Run(ctx *expression.Context, emit func() error) error {
	state, _ := expression.GetCached(ctx, r, func() (*repeatedScanState, error) { return new(repeatedScanState), nil }) // The function cannot fail.
	if state.scanCount >= maxRepeatedScanCount && !state.lacksSpace {
		table, err := r.Table.getFilledTable(ctx)
		if err == nil {
			return r.Hashed.Run(ctx, emit)
		}
		if state.lacksSpace = sqlerror.HasNumber(err, sqlerror.CapacityExceeded) || sqlerror.HasNumber(err, sqlerror.TableFull); !state.lacksSpace {
			return err
		}
		table.release(ctx)
	}
	err := r.Scan.Run(ctx, emit)
	if err == nil {
		state.scanCount++
	}
	return err
}
