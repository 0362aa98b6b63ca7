package scan

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// CanReadPartitions reports whether ReadPartitions suits the table, and names are exactly the source's partitions of it.
func (p *RangeQuery) CanReadPartitions(ctx context.Context, names []string) (bool, error) {
	if !p.canReadSlices() {
		return false, nil
	}
	var sourceNames []string
	err := p.conns.use(ctx, p.Table, func(conn *source.Conn) error {
		listed, err := listPartitionSlices(ctx, conn, p.Table, "PARTITION_NAME")
		if err != nil {
			return err
		}
		for _, slice := range listed {
			sourceNames = append(sourceNames, slice.partition)
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
	slices.Sort(sourceNames)
	return err == nil && slices.Equal(slices.Compact(sourceNames), slices.Sorted(slices.Values(names))), err
}

// ReadPartitions is Read for the partitions with names, several at once. The callbacks get an index of names.
// A call of finish means that visit has received the snapshot's rows of that partition.
func (p *RangeQuery) ReadPartitions(ctx context.Context, names []string, visit func(index int, row rowcodec.Row), finish func(index int)) error {
	planned := make([]tableSlice, len(names))
	for index, name := range names {
		planned[index].partition = name
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.Go(func() error {
		return p.readEachSlice(ctx, planned, func(readContext context.Context, index int, query *RangeQuery) error {
			query.ddlCheck = p.snapshot.NewDDLCheck(p.Table)
			if err := query.readOnOneConnection(readContext, func(_ []byte, row rowcodec.Row) error {
				visit(index, row)
				return nil
			}); err != nil {
				return err
			}
			checks.Go(func() error {
				err := query.ddlCheck.Wait(ctx)
				if err == nil {
					finish(index)
				}
				return err
			})
			return nil
		})
	})
	return checks.Wait()
}
