package executor

import "github.com/transload/transload/internal/sql/expression"

// maxRepeatedScanCount complete scans cost about as much as a hash table of their rows.
const maxRepeatedScanCount = 4

// RepeatedScan is a full scan for the matches of an outer row. Once Scan has read its table maxRepeatedScanCount times, Hashed
// finds the same rows in a hash table.
type RepeatedScan struct{ Scan, Hashed Operator }

// Run implements Operator.
func (r *RepeatedScan) Run(ctx *expression.Context, emit func() error) error {
	scanCount, _ := expression.GetCached(ctx, r, func() (*int, error) { return new(int), nil }) // The function cannot fail.
	if *scanCount >= maxRepeatedScanCount {
		return r.Hashed.Run(ctx, emit)
	}
	err := r.Scan.Run(ctx, emit)
	if err == nil {
		*scanCount++
	}
	return err
}
