package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/sqlclient"
)

const sysbenchDatabase = "sbtest"

type sysbenchReport struct {
	transactionCount                       int64
	transactionsPerSecond, p99Milliseconds float64
}

var sysbenchReportPattern = regexp.MustCompile(`(?s)transactions:\s+(\d+)\s+\(([\d.]+) per sec.*99th percentile:\s+([\d.]+)`)

func parseSysbenchReport(output string) (report sysbenchReport, err error) {
	match := sysbenchReportPattern.FindStringSubmatch(output)
	if match == nil {
		return report, fmt.Errorf("sysbench printed no report:\n%s", output)
	}
	_, err = fmt.Sscan(strings.Join(match[1:], " "), &report.transactionCount, &report.transactionsPerSecond, &report.p99Milliseconds)
	return report, err
}

// executeSysbench spreads its connections over endpoints, which are on loopback and share one account.
func (b *benchmark) executeSysbench(ctx context.Context, endpoints []sqlclient.Endpoint, arguments ...string) (string, error) {
	var portTexts []string
	for _, endpoint := range endpoints {
		_, port, _ := strings.Cut(endpoint.Address, ":")
		portTexts = append(portTexts, port)
	}
	output, err := exec.CommandContext(ctx, "sysbench", slices.Concat([]string{
		"--db-driver=mysql", "--mysql-host=127.0.0.1", "--mysql-port=" + strings.Join(portTexts, ","), "--mysql-db=" + sysbenchDatabase,
		"--mysql-user=" + endpoints[0].User, "--mysql-password=" + endpoints[0].Password, "--percentile=99",
		"--tables=" + strconv.Itoa(b.tableCount), "--table-size=" + strconv.Itoa(b.tableRows), fmt.Sprint("--rand-seed=", 1+rand.Int32N(1<<30)),
	}, arguments)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("sysbench %s: %w\n%s", strings.Join(arguments, " "), err, output[max(0, len(output)-2000):])
	}
	return string(output), nil
}

func (b *benchmark) prepareSysbench(ctx context.Context, endpoint sqlclient.Endpoint) error {
	if err := execute(ctx, endpoint, "CREATE DATABASE "+sysbenchDatabase); err != nil {
		return err
	}
	_, err := b.executeSysbench(ctx, []sqlclient.Endpoint{endpoint}, "--threads="+strconv.Itoa(b.tableCount), "oltp_write_only", "prepare")
	return err
}

func (b *benchmark) runSysbench(ctx context.Context, endpoints []sqlclient.Endpoint, script, distribution string, threadCount int, options ...string) (sysbenchReport, error) {
	output, err := b.executeSysbench(ctx, endpoints,
		append(options, "--threads="+strconv.Itoa(threadCount), "--rand-type="+distribution, script, "run")...)
	if err != nil {
		return sysbenchReport{}, err
	}
	return parseSysbenchReport(output)
}
