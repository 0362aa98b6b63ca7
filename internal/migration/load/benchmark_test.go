package load

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// BenchmarkRowsWithRandomIndexes loads b.N generated rows into one node, and waits for its compactions. Compare -benchtime 20000000x with ten times that.
func BenchmarkRowsWithRandomIndexes(b *testing.B) {
	for _, indexCount := range []int{2, 6} {
		for _, isStaged := range []bool{false, true} {
			b.Run(fmt.Sprintf("indexes=%d/staged=%t", indexCount, isStaged), func(b *testing.B) { measureLoad(b, indexCount, isStaged) })
		}
	}
}

func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureLoad(b *testing.B, indexCount int, isStaged bool) {
	body := "id BIGINT PRIMARY KEY"
	for i := range indexCount {
		body += fmt.Sprintf(", c%d BIGINT NOT NULL, KEY (c%[1]d)", i)
	}
	epoch, tables := startWithTables(b, body)
	table, workerCount := tables[0], runtime.GOMAXPROCS(0)
	require.NoError(b, epoch.Commit(b.Context(), &logentry.Transaction{Records: []logentry.RecordWrite{tableRecord{EstimatedRows: int64(b.N)}.encode(table)}}))
	l := &loader{epoch: epoch, options: Options{Logger: slog.New(slog.DiscardHandler)}, startTime: time.Now(), memory: newQueueMemory()}
	queue, startProcessorTime := l.newChunkQueue(b.Context(), nil), readProcessorTime()
	b.ResetTimer()
	var committer, workers errgroup.Group
	committer.Go(func() error { return queue.commitAll(b.Context()) })
	for worker := range workerCount {
		workers.Go(func() error {
			random, c := rand.NewPCG(1, uint64(worker)), newChunk(epoch, table, true)
			row, key := make(rowcodec.Row, len(table.Columns)), []byte{}
			for id, end := b.N*worker/workerCount, b.N*(worker+1)/workerCount; ; id++ {
				row[0] = rowcodec.AppendInt(row[0][:0], &table.Columns[0].Type, int64(id))
				if c.covered == nil {
					c.covered = &scan.Range{Lower: scan.NewBound(table, row)}
				}
				if full := c; id == end || c.getFillRatio() >= 1 {
					c, full.stagesIndexes = full.split(row), isStaged
					if err := queue.add(b.Context(), full); err != nil || id == end {
						return err
					}
				}
				for i := 1; i < len(row); i++ {
					row[i] = binary.LittleEndian.AppendUint64(row[i][:0], random.Uint64()>>32)
				}
				key = rowcodec.AppendPrimaryKey(key[:0], table, row)
				if err := c.addRow(key, row); err != nil {
					return err
				}
			}
		})
	}
	require.NoError(b, workers.Wait())
	queue.end()
	require.NoError(b, committer.Wait())
	_, err := l.mergeStagedIndexes(b.Context(), time.Hour, func(*catalog.Table, stagedIndexRecord) bool { return true })
	require.NoError(b, err)
	require.NoError(b, epoch.Commit(b.Context(), &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}}))
	b.ReportMetric(b.Elapsed().Seconds(), "load-s")
	b.ReportMetric(float64(epoch.Machine().GetStatistics().ReadAmplification), "sorted-runs")
	waitForCompactions(epoch)
	statistics := epoch.Machine().GetStatistics()
	b.ReportMetric(b.Elapsed().Seconds(), "compacted-s")
	b.ReportMetric(float64(readProcessorTime()-startProcessorTime)/float64(b.N), "processor-ns/row")
	b.ReportMetric(float64(statistics.WrittenBytes)/float64(max(statistics.TableBytes, 1)), "rewritten-bytes/byte")
	b.ReportMetric(float64(statistics.TableBytes)/float64(b.N), "bytes/row")
}

func waitForCompactions(epoch *commit.Epoch) {
	for idleCount := 0; idleCount < 5; time.Sleep(100 * time.Millisecond) {
		if idleCount++; epoch.Machine().GetStatistics().RunningCompactionCount > 0 {
			idleCount = 0
		}
	}
}
