//go:build mysql

package load_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

func formatBenchmarkDocument() string {
	items := make([]string, 19)
	for index := range items {
		items[index] = fmt.Sprintf("JSON_OBJECT('sku', MID(MD5(n), %[1]d, 8), 'count', n * %[1]d %% 100, 'price', n * %[1]d %% 99991 / 100e0, 'gift', FALSE, 'bin', MID(MD5(n), %[1]d, 3))", index+1)
	}
	return "JSON_OBJECT('order', n, 'token', MD5(n), 'coupon', NULL, 'items', JSON_ARRAY(" + strings.Join(items, ", ") + "))"
}

// BenchmarkTakeover scans, loads and verifies about 100 MB of each kind of rows. cpu-s/GB is the time of this process, without the source's.
func BenchmarkTakeover(b *testing.B) {
	server := mysqltest.Start(b, "--innodb-buffer-pool-size=512M", "--innodb-redo-log-capacity=512M")
	for _, shape := range []struct {
		name, columns, values string
		rowCount, rowBytes    int
	}{
		{"narrow", "id BIGINT PRIMARY KEY, account INT, code CHAR(32), amount DECIMAL(12,2), state ENUM('a', 'b'), time DATETIME, KEY (account), UNIQUE (code), KEY (time)",
			"n, CRC32(n) % 10000000, MD5(n), CRC32(-n) % 1000000 / 100, 1 + n % 2, '2020-01-01' + INTERVAL CRC32(n) % 200000000 SECOND", 1_000_000, 78},
		{"json", "id BIGINT PRIMARY KEY, body JSON", "n, " + formatBenchmarkDocument(), 60_000, 1600},
		{"keyless", "id BIGINT, time TIMESTAMP, message VARCHAR(255), KEY (id)", "n, FROM_UNIXTIME(1600000000 + n DIV 10), CONCAT(REPEAT('change ', 8), SHA2(n, 512))", 500_000, 210},
		{"wide", "id BIGINT PRIMARY KEY, content BLOB", "n, HEX(CONCAT(RANDOM_BYTES(1000), RANDOM_BYTES(850)))", 30_000, 3710},
	} {
		b.Run(shape.name, func(b *testing.B) {
			f := newFixture(b, server)
			f.execute("CREATE TABLE t (" + shape.columns + ")")
			f.insertSeries("t", shape.values, shape.rowCount)
			f.execute("ANALYZE TABLE t")
			byteCount := int64(shape.rowCount * shape.rowBytes)
			runStep(b, "scan", byteCount, func() { f.scanTable("t", shape.rowCount, byteCount) })
			runStep(b, "load", byteCount, func() {
				f.resetNode()
				f.load(load.Options{})
			})
			if load.IsPending(f.node.Machine.State()) {
				f.load(load.Options{})
			}
			runStep(b, "verify", byteCount, func() {
				report, err := f.tryVerify(verify.Options{}, func() {})
				require.NoError(b, err)
				require.True(b, report.IsEqual)
			})
		})
	}
}

func runStep(b *testing.B, name string, byteCount int64, step func()) {
	b.Run(name, func(b *testing.B) {
		b.SetBytes(byteCount)
		b.ReportAllocs()
		startCPUTime := readCPUTime(b)
		for b.Loop() {
			step()
		}
		b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()/float64(int64(b.N)*byteCount)*1e9, "cpu-s/GB")
	})
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// scanTable decodes every row, and discards it.
func (f *fixture) scanTable(name string, rowCount int, byteCount int64) {
	snapshot := f.openSnapshot(scan.GetDefaultConnectionCount())
	defer snapshot.Close()
	target := &scan.Target{Table: f.planTable(snapshot, name), Ranges: []scan.Range{{}}, EstimatedRows: int64(rowCount), EstimatedBytes: byteCount}
	require.NoError(f.t, scan.Run(f.ctx, snapshot, []*scan.Job{{Targets: []*scan.Target{target}}}, scan.Options{}, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
		return rangeQuery.Read(ctx, func([]byte, rowcodec.Row) error { return nil })
	}))
}
