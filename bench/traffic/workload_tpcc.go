package traffic

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const tpccDatabase = "tpcc"

// tpccWorkload runs TPC-C without think times through the program go-tpc.
type tpccWorkload struct{ warehouseCount, threadCount int }

func newTPCCWorkload(b *benchmark, _ harness.Target) trafficWorkload {
	return tpccWorkload{b.warehouseCount, b.ThreadCount}
}

// go-tpc exits with status 0 after a failed transaction or check.
var tpccFailurePattern = regexp.MustCompile(`.*(failed, err|panic).*`)

func (w tpccWorkload) executeDriver(ctx context.Context, endpoint sqlclient.Endpoint, threadCount int, arguments ...string) (string, error) {
	const errorOutputSize = 2000
	host, port, _ := strings.Cut(endpoint.Address, ":")
	output, err := exec.CommandContext(ctx, "go-tpc", append([]string{
		"tpcc", "--host", host, "--port", port, "--user", endpoint.User, "--password", endpoint.Password, "--db", tpccDatabase,
		"--warehouses", strconv.Itoa(w.warehouseCount), "--threads", strconv.Itoa(threadCount),
	}, arguments...)...).CombinedOutput()
	if failure := tpccFailurePattern.Find(output); failure != nil {
		return "", fmt.Errorf("go-tpc %s: %s", arguments[0], failure)
	}
	if err != nil {
		return "", fmt.Errorf("go-tpc %s: %w: %s", arguments[0], err, output[max(0, len(output)-errorOutputSize):])
	}
	return string(output), nil
}

func (w tpccWorkload) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	// The specification gives history no key, but Group Replication requires one.
	err := harness.Execute(ctx, writer, "CREATE DATABASE "+tpccDatabase, "USE "+tpccDatabase,
		"CREATE TABLE history (id BIGINT AUTO_INCREMENT PRIMARY KEY, h_c_id INT NOT NULL, h_c_d_id INT NOT NULL, h_c_w_id INT NOT NULL, "+
			"h_d_id INT NOT NULL, h_w_id INT NOT NULL, h_date DATETIME, h_amount DECIMAL(6,2), h_data VARCHAR(24), KEY (h_w_id), KEY by_customer (h_c_w_id))")
	if err != nil {
		return err
	}
	if _, err := w.executeDriver(ctx, writer, min(16, 2*runtime.NumCPU()), "prepare", "--no-check"); err != nil {
		return err
	}
	return harness.Execute(ctx, writer, "USE "+tpccDatabase, "ANALYZE TABLE customer, district, history, item, new_order, order_line, orders, stock, warehouse")
}

var tpccSummaryPattern = regexp.MustCompile(`\[Summary\] (\w+) - .*Count: (\d+),.* 99th\(ms\): ([\d.]+)`)

// run counts all five transaction types, and reports the p99 of New-Order.
func (w tpccWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (report harness.TrafficReport, _ error) {
	output, err := w.executeDriver(ctx, endpoints[0], w.threadCount, "run", "--time", duration.String())
	if err != nil {
		return report, err
	}
	for _, match := range tpccSummaryPattern.FindAllStringSubmatch(output, -1) {
		var count int64
		var p99Milliseconds float64
		if _, err := fmt.Sscan(match[2]+" "+match[3], &count, &p99Milliseconds); err != nil {
			return report, err
		}
		// The end of the run interrupts the transactions in progress.
		if !strings.HasSuffix(match[1], "_ERR") {
			report.TransactionCount += count
		}
		if match[1] == "NEW_ORDER" {
			report.P99Milliseconds = p99Milliseconds
		}
	}
	if report.TransactionCount == 0 {
		return report, fmt.Errorf("go-tpc printed no summary:\n%s", output)
	}
	report.TransactionsPerSecond = float64(report.TransactionCount) / duration.Seconds()
	return report, nil
}

// check runs the consistency conditions of the specification.
func (w tpccWorkload) check(ctx context.Context, writer sqlclient.Endpoint) error {
	// Condition 10 sums the history of each customer, which takes quadratic time without this index.
	err := harness.Execute(ctx, writer, "USE "+tpccDatabase, "ALTER TABLE history DROP KEY by_customer, ADD KEY (h_c_w_id, h_c_d_id, h_c_id)")
	if err == nil {
		_, err = w.executeDriver(ctx, writer, min(w.warehouseCount, runtime.NumCPU()), "check")
	}
	return err
}
