package takeover

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// findProcess needs the source on this machine, also with --running.
func (o *origin) findProcess(ctx context.Context) (procfs.Proc, error) {
	pool := o.Open("")
	defer pool.Close()
	paths, err := sqlclient.QueryColumn(ctx, pool, "SELECT @@pid_file")
	if err != nil {
		return procfs.Proc{}, err
	}
	content, err := os.ReadFile(paths[0])
	if err != nil {
		return procfs.Proc{}, fmt.Errorf("the benchmark must run on the source's machine: %w", err)
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil {
		return procfs.Proc{}, err
	}
	return procfs.NewProc(pid)
}

// measureCPU returns the processor seconds that the source uses during action.
func (o *origin) measureCPU(ctx context.Context, action func() error) (float64, error) {
	process, err := o.findProcess(ctx)
	if err != nil {
		return 0, err
	}
	before, err := process.Stat()
	if err != nil {
		return 0, err
	}
	if err := action(); err != nil {
		return 0, err
	}
	after, err := process.Stat()
	return after.CPUTime() - before.CPUTime(), err
}

// sourceUsage is what the source did in an interval.
type sourceUsage struct {
	seconds, cpuSeconds, readPageCount, sentBytes float64
	// records are the application's transactions that ended in it.
	records workload.History
}

func (o *origin) measureUsage(ctx context.Context, action func() error) (usage sourceUsage, err error) {
	pool := o.Open("")
	defer pool.Close()
	counters := map[string]*float64{"Innodb_pages_read": &usage.readPageCount, "Bytes_sent": &usage.sentBytes}
	// The second call leaves each counter's increase.
	subtractCounters := func() error {
		return sqlclient.VisitRows(ctx, pool, "SHOW GLOBAL STATUS WHERE Variable_name IN ('Innodb_pages_read', 'Bytes_sent')", func(values []sql.RawBytes) error {
			value, err := strconv.ParseFloat(string(values[1]), 64)
			counter := counters[string(values[0])]
			*counter = value - *counter
			return err
		})
	}
	if err := subtractCounters(); err != nil {
		return usage, err
	}
	startTime := time.Now()
	if usage.cpuSeconds, err = o.measureCPU(ctx, action); err != nil {
		return usage, err
	}
	usage.seconds = time.Since(startTime).Seconds()
	usage.records = o.ledger.History().Filter(func(record workload.Record) bool { return record.End.After(startTime) })
	err = subtractCounters()
	return usage, err
}

// reserveCores confines the source to the first coreCount cores, and this process and its later children to the others.
func (o *origin) reserveCores(ctx context.Context, coreCount int) error {
	process, err := o.findProcess(ctx)
	if err == nil {
		err = harness.SetAffinity(process.PID, 0, coreCount)
	}
	if err == nil {
		err = harness.SetAffinity(os.Getpid(), coreCount, runtime.NumCPU())
	}
	return err
}

func (o *origin) listTables(ctx context.Context) ([]string, error) {
	pool := o.Open("")
	defer pool.Close()
	return sqlclient.QueryColumn(ctx, pool,
		"SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_SCHEMA = '"+workload.Database+"' ORDER BY TABLE_ROWS DESC, TABLE_NAME")
}

// scanTables sets sizeBytes and selectCPUSeconds from a plain SELECT of every table.
func (o *origin) scanTables(ctx context.Context) error {
	tables, err := o.listTables(ctx)
	if err != nil {
		return err
	}
	pool := o.Open(workload.Database)
	defer pool.Close()
	pool.SetMaxIdleConns(8)
	var sizeBytes atomic.Int64
	o.selectCPUSeconds, err = o.measureCPU(ctx, func() error {
		var group errgroup.Group
		group.SetLimit(8)
		for _, table := range tables {
			group.Go(func() error {
				return sqlclient.VisitRows(ctx, pool, "SELECT * FROM "+table, func(values []sql.RawBytes) error {
					rowBytes := 0
					for _, value := range values {
						rowBytes += len(value)
					}
					sizeBytes.Add(int64(rowBytes))
					return nil
				})
			})
		}
		return group.Wait()
	})
	o.sizeBytes = sizeBytes.Load()
	return err
}
