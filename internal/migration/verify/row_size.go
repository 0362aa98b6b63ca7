package verify

import (
	"cmp"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/storage"
)

// correctRowSize sets target.RowBytes from the cluster's rows if they are far larger than the source's estimate, which is their size on
// a compressing disk. Each round would otherwise start with oversized range queries, and read their rows instead of digests.
func correctRowSize(reader storage.Reader, target *scan.Target) (err error) {
	const sampleRowCount, maximumSampleBytes, minimumTableRowCount, minimumRatio = 32, 1 << 20, 10_000, 2
	if target.EstimatedRows < minimumTableRowCount || len(target.Ranges) == 0 {
		return nil
	}
	iterator, err := reader.NewIterator(target.Ranges[0].EncodeKeys(target.Table))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(iterator.Close(), err) }()
	var rowCount, byteCount int64
	for ; rowCount < sampleRowCount && byteCount < maximumSampleBytes && iterator.Next(); rowCount++ {
		byteCount += int64(len(iterator.Value()))
	}
	if byteCount > minimumRatio*rowCount*target.EstimatedBytes/target.EstimatedRows {
		target.RowBytes = float64(byteCount) / float64(rowCount)
	}
	return nil
}
