package main

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// calibration has the measurements from which the report counts the limits.
type calibration struct {
	// ReadBytesPerSecond is what plain range queries get from the idle source, if the client discards the rows.
	ReadBytesPerSecond float64
	// HashBytesPerSecond is the best rate of SHA-256 on one core of the driver's machine.
	HashBytesPerSecond float64
}

func (s *settings) calibrate(ctx context.Context) (result calibration, err error) {
	const rangeRowCount, hashRepeatCount = 1000, 100
	block := make([]byte, 1<<20)
	for range hashRepeatCount {
		startTime := time.Now()
		block[0] = sha256.Sum256(block)[0]
		result.HashBytesPerSecond = max(result.HashBytesPerSecond, float64(len(block))/time.Since(startTime).Seconds())
	}
	pool := s.listEndpoints(s.upstreamAddress)[0].Open(workload.Database)
	defer pool.Close()
	pool.SetMaxIdleConns(runtime.GOMAXPROCS(0))
	var rangeCount atomic.Int64
	var readers errgroup.Group
	startTime := time.Now()
	for range runtime.GOMAXPROCS(0) {
		readers.Go(func() (err error) {
			for err == nil && time.Since(startTime) < s.baselineDuration/2 {
				start := rangeCount.Add(1) * rangeRowCount % (s.tableRowCount - rangeRowCount + 1)
				query := fmt.Sprintf("SELECT * FROM %s WHERE id >= %d AND id < %d", formatTableName(0), start, start+rangeRowCount)
				err = sqlclient.VisitRows(ctx, pool, query, func([]sql.RawBytes) error { return nil })
			}
			return err
		})
	}
	err = readers.Wait()
	result.ReadBytesPerSecond = float64(rangeCount.Load()*rangeRowCount*rowBytes) / time.Since(startTime).Seconds()
	return result, err
}
