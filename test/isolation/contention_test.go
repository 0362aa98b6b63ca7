package isolation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// BenchmarkHotRows runs the transactions of sysbench's oltp_write_only with Pareto keys, for clients
// that hold their locks across network round trips. Give it a count, such as -benchtime 5000x.
func BenchmarkHotRows(b *testing.B) {
	const clientCount, tableCount, rowCount = 256, 8, 100_000
	const roundTripTime, commitInterval = 2 * time.Millisecond, 4 * time.Millisecond
	engine := enginetest.Start(b)
	setup := engine.Connect(b)
	for table := range tableCount {
		setup.MustExecute(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, k INT, c BIGINT, KEY (k))", table))
		values := make([]string, 5000)
		for id := range values {
			values[id] = fmt.Sprintf("(%d, 0, 0)", id)
		}
		// Rows above these are almost never contended, so their absence does not matter.
		setup.MustExecute(fmt.Sprintf("INSERT INTO t%d VALUES %s", table, strings.Join(values, ",")))
	}

	var remainingCount, deadlockCount atomic.Int64
	remainingCount.Store(int64(b.N))
	latencies := make([]time.Duration, b.N)
	var clients sync.WaitGroup
	b.ResetTimer()
	for range clientCount {
		client := engine.Connect(b)
		selectRow := func() (table, id int) {
			return rand.IntN(tableCount), int(rowCount * math.Pow(rand.Float64(), math.Log(0.2)/math.Log(0.8)))
		}
		runTransaction := func() (err error) {
			run := func(format string, arguments ...any) {
				if err == nil {
					time.Sleep(roundTripTime)
					_, err = client.Run(b.Context(), fmt.Sprintf(format, arguments...))
				}
			}
			run("BEGIN")
			table, id := selectRow()
			run("UPDATE t%d SET k = k + 1 WHERE id = %d", table, id)
			table, id = selectRow()
			run("UPDATE t%d SET c = %d WHERE id = %d", table, rand.Int64(), id)
			table, id = selectRow()
			run("DELETE FROM t%d WHERE id = %d", table, id)
			run("INSERT INTO t%d VALUES (%d, 0, 0)", table, id)
			run("COMMIT")
			return err
		}
		clients.Go(func() {
			for number := remainingCount.Add(-1); number >= 0; number = remainingCount.Add(-1) {
				start := time.Now()
				err := runTransaction()
				for ; sqlerror.HasNumber(err, sqlerror.Deadlock); err = runTransaction() {
					deadlockCount.Add(1)
				}
				assert.NoError(b, err)
				latencies[number] = time.Since(start)
			}
		})
	}
	for remainingCount.Load() > 0 {
		engine.Log.SetPaused(true)
		time.Sleep(commitInterval)
		engine.Log.SetPaused(false)
		time.Sleep(commitInterval / 10)
	}
	clients.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
	b.ReportMetric(float64(latencies[b.N*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(latencies[b.N-1].Milliseconds()), "max-ms")
	b.ReportMetric(float64(deadlockCount.Load())/float64(b.N), "deadlocks/tx")
}
