package harness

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

const SysbenchDatabase = "sbtest"

var sysbenchReportPattern = regexp.MustCompile(`(?s)transactions:\s+(\d+)\s+\(([\d.]+) per sec.*99th percentile:\s+([\d.]+)`)

func parseSysbenchReport(output string) (report TrafficReport, err error) {
	match := sysbenchReportPattern.FindStringSubmatch(output)
	if match == nil {
		return report, fmt.Errorf("sysbench printed no report:\n%s", output)
	}
	_, err = fmt.Sscan(strings.Join(match[1:], " "), &report.TransactionCount, &report.TransactionsPerSecond, &report.P99Milliseconds)
	return report, err
}

func (b *Benchmark) executeSysbench(ctx context.Context, endpoints []sqlclient.Endpoint, arguments ...string) (string, error) {
	return sysbench.Run(ctx, endpoints, SysbenchDatabase, append([]string{
		"--percentile=99", "--tables=" + strconv.Itoa(b.TableCount), "--table-size=" + strconv.Itoa(b.TableRows), fmt.Sprint("--rand-seed=", 1+rand.Int32N(1<<30)),
	}, arguments...)...)
}

func (b *Benchmark) PrepareSysbench(ctx context.Context, endpoint sqlclient.Endpoint) error {
	if err := Execute(ctx, endpoint, "CREATE DATABASE "+SysbenchDatabase); err != nil {
		return err
	}
	_, err := b.executeSysbench(ctx, []sqlclient.Endpoint{endpoint}, "--threads="+strconv.Itoa(b.TableCount), "oltp_write_only", "prepare")
	return err
}

func (b *Benchmark) RunSysbench(ctx context.Context, endpoints []sqlclient.Endpoint, script, distribution string, threadCount int, options ...string) (TrafficReport, error) {
	output, err := b.executeSysbench(ctx, endpoints,
		append(options, "--threads="+strconv.Itoa(threadCount), "--rand-type="+distribution, script, "run")...)
	if err != nil {
		return TrafficReport{}, err
	}
	return parseSysbenchReport(output)
}

func FormatTimeOption(duration time.Duration) string {
	return fmt.Sprintf("--time=%d", max(1, int(duration.Seconds())))
}
