package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/sysbench"
)

const sysbenchDatabase = "sbtest"

var sysbenchReportPattern = regexp.MustCompile(`(?s)transactions:\s+(\d+)\s+\(([\d.]+) per sec.*99th percentile:\s+([\d.]+)`)

func parseSysbenchReport(output string) (report trafficReport, err error) {
	match := sysbenchReportPattern.FindStringSubmatch(output)
	if match == nil {
		return report, fmt.Errorf("sysbench printed no report:\n%s", output)
	}
	_, err = fmt.Sscan(strings.Join(match[1:], " "), &report.transactionCount, &report.transactionsPerSecond, &report.p99Milliseconds)
	return report, err
}

func (b *benchmark) executeSysbench(ctx context.Context, endpoints []sqlclient.Endpoint, arguments ...string) (string, error) {
	return sysbench.Run(ctx, endpoints, sysbenchDatabase, append([]string{
		"--percentile=99", "--tables=" + strconv.Itoa(b.tableCount), "--table-size=" + strconv.Itoa(b.tableRows), fmt.Sprint("--rand-seed=", 1+rand.Int32N(1<<30)),
	}, arguments...)...)
}

func (b *benchmark) prepareSysbench(ctx context.Context, endpoint sqlclient.Endpoint) error {
	if err := execute(ctx, endpoint, "CREATE DATABASE "+sysbenchDatabase); err != nil {
		return err
	}
	_, err := b.executeSysbench(ctx, []sqlclient.Endpoint{endpoint}, "--threads="+strconv.Itoa(b.tableCount), "oltp_write_only", "prepare")
	return err
}

func (b *benchmark) runSysbench(ctx context.Context, endpoints []sqlclient.Endpoint, script, distribution string, threadCount int, options ...string) (trafficReport, error) {
	output, err := b.executeSysbench(ctx, endpoints,
		append(options, "--threads="+strconv.Itoa(threadCount), "--rand-type="+distribution, script, "run")...)
	if err != nil {
		return trafficReport{}, err
	}
	return parseSysbenchReport(output)
}

// sysbenchWorkload is a script that leaves the number of rows unchanged.
type sysbenchWorkload struct {
	benchmark            *benchmark
	script, distribution string
}

func (w sysbenchWorkload) bind(b *benchmark, _ target) trafficWorkload {
	w.benchmark = b
	return w
}

func (w sysbenchWorkload) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	return w.benchmark.prepareSysbench(ctx, writer)
}

func (w sysbenchWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (trafficReport, error) {
	return w.benchmark.runSysbench(ctx, endpoints[:1], w.script, w.distribution, w.benchmark.threadCount, formatTimeOption(duration))
}

func (w sysbenchWorkload) check(ctx context.Context, writer sqlclient.Endpoint) (err error) {
	pool := writer.Open(sysbenchDatabase)
	defer pool.Close()
	for number := 1; number <= w.benchmark.tableCount && err == nil; number++ {
		err = requireInteger(ctx, pool, fmt.Sprint("SELECT COUNT(*) FROM sbtest", number), int64(w.benchmark.tableRows))
	}
	return err
}

func formatTimeOption(duration time.Duration) string {
	return fmt.Sprintf("--time=%d", max(1, int(duration.Seconds())))
}
