package preflight

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
)

// lockedCopyPlan divides the tables outside InnoDB that the account's privileges allow the load to copy.
type lockedCopyPlan struct {
	// copied has the smallest ones that fit source.MaximumLockedCopyBytes together, and oversized the others with their sizes.
	copied    []ddl.Name
	oversized map[ddl.Name]int
}

// planLockedCopy returns no tables for a dump, which has no consistent copy of them.
func (c *checker) planLockedCopy(ctx context.Context) (plan lockedCopyPlan, err error) {
	if c.options.DumpPath != "" {
		return plan, nil
	}
	var tables []ddl.Name
	sizes := map[ddl.Name]int{}
	err = c.conn.VisitLockedCopyCandidates(ctx, c.options.IncludesTable, func(name ddl.Name, byteCount int) bool {
		tables, sizes[name] = append(tables, name), byteCount
		return true
	})
	if err != nil || len(tables) == 0 {
		return plan, err
	}
	access, err := c.conn.ReadOwnAccess(ctx)
	if err != nil || (c.conn.Profile().LogsTemporaryTableDrops && !access.HasGlobal(accounts.Super)) {
		return plan, err
	}
	slices.SortStableFunc(tables, func(a, b ddl.Name) int { return sizes[a] - sizes[b] })
	plan.oversized = map[ddl.Name]int{}
	totalBytes := 0
	for _, table := range tables {
		if access.CheckDatabase(accounts.LockTables|accounts.CreateTemporaryTables, table.Database) != nil {
			continue
		}
		if totalBytes += sizes[table]; totalBytes > source.MaximumLockedCopyBytes {
			plan.oversized[table] = sizes[table]
		} else {
			plan.copied = append(plan.copied, table)
		}
	}
	return plan, nil
}
