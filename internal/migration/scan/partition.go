package scan

import (
	"context"
	"slices"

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
		return p.snapshot.FinishRead(ctx, conn, p.Table)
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
	return p.readEachSlice(ctx, planned, func(ctx context.Context, index int, query *RangeQuery) error {
		err := query.readOnOneConnection(ctx, func(_ []byte, row rowcodec.Row) error {
			visit(index, row)
			return nil
		})
		if err == nil {
			finish(index)
		}
		return err
	})
}
