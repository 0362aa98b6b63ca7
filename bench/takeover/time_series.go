package takeover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
)

func fetchURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

// sampleTimeout bounds the wait for a node that does not respond.
const sampleTimeout = 5 * time.Second

// metricsByColumn are recorded for each node. A histogram gives its sum.
var metricsByColumn = map[string]string{
	"memory_bytes":     "process_resident_memory_bytes",
	"open_files":       "process_open_fds",
	"cpu_seconds":      "process_cpu_seconds_total",
	"goroutines":       "go_goroutines",
	"sorted_runs":      "transload_storage_read_amplification",
	"written_bytes":    "transload_storage_written_bytes_total",
	"data_bytes":       "transload_data_bytes",
	"log_bytes":        "transload_raft_log_bytes",
	"applied_index":    "transload_raft_applied_index",
	"compactions":      "transload_storage_compactions_running",
	"log_sync_seconds": "transload_raft_log_sync_duration_seconds",
	"term":             "transload_raft_term",
	"copied_bytes":     "transload_migration_copied_bytes",
	"lag_seconds":      "transload_migration_lag_seconds",
}

// sample has the columns of each node that has responded.
type sample struct {
	time  time.Time
	nodes []map[string]float64
}

// findMaximum returns the largest value of column on any node, or 0.
func (s sample) findMaximum(column string) (maximum float64) {
	for _, values := range s.nodes {
		maximum = max(maximum, values[column])
	}
	return maximum
}

type timeSeries []sample

func (s timeSeries) findPeak(column string) (peak float64) {
	for _, current := range s {
		peak = max(peak, current.findMaximum(column))
	}
	return peak
}

// recordSeries samples the nodes and the application during action. It appends each sample to a CSV file at once, so that a failed run keeps it.
func (b *benchmark) recordSeries(ctx context.Context, name string, t *harness.TransloadTarget, traffic *application, action func() error) (series timeSeries, _ error) {
	file, err := os.Create(filepath.Join(b.outputDirectory, name+time.Now().Format("-20060102-150405.csv")))
	if err != nil {
		return nil, err
	}
	columns, header := slices.Sorted(maps.Keys(metricsByColumn)), []string{"seconds", "transactions_per_second", "p99_milliseconds"}
	for index := range t.Cluster.Nodes {
		for _, column := range columns {
			header = append(header, fmt.Sprint(column, "_", index))
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var sampler errgroup.Group
	sampler.Go(func() error {
		_, err := fmt.Fprintln(file, strings.Join(header, ","))
		for startTime := time.Now(); err == nil && ctx.Err() == nil; {
			endInterval := traffic.beginInterval()
			_ = poll.Sleep(ctx, b.sampleInterval)
			current, report := readSample(context.WithoutCancel(ctx), t), endInterval()
			line := fmt.Appendf(nil, "%.1f,%.0f,%.1f", current.time.Sub(startTime).Seconds(), report.TransactionsPerSecond, report.P99Milliseconds)
			for _, values := range current.nodes {
				for _, column := range columns {
					value, exists := values[column]
					if !exists {
						value = math.NaN()
					}
					line = fmt.Appendf(line, ",%.13g", value)
				}
			}
			series = append(series, current)
			_, err = file.Write(append(line, '\n'))
		}
		return err
	})
	err = action()
	stop()
	err = errors.Join(err, sampler.Wait(), file.Close())
	for index, node := range t.Cluster.Nodes {
		content, readError := os.ReadFile(node.LogPath())
		err = errors.Join(err, readError, os.WriteFile(fmt.Sprintf("%s-node%d.log", strings.TrimSuffix(file.Name(), ".csv"), index), content, 0o600))
	}
	return series, err
}

func readSample(ctx context.Context, t *harness.TransloadTarget) sample {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	current := sample{time.Now(), make([]map[string]float64, len(t.Cluster.Nodes))}
	var group errgroup.Group
	for index := range current.nodes {
		group.Go(func() (err error) {
			current.nodes[index], err = readNodeColumns(ctx, t.Cluster.GetHTTPAddress(index))
			return err
		})
	}
	_ = group.Wait() // A crashed node has no values.
	return current
}

func readNodeColumns(ctx context.Context, address string) (map[string]float64, error) {
	content, err := fetchURL(ctx, "http://"+address+"/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(content))
	values := map[string]float64{}
	for column, name := range metricsByColumn {
		for _, found := range families[name].GetMetric() {
			values[column] = found.GetGauge().GetValue() + found.GetCounter().GetValue() + found.GetHistogram().GetSampleSum()
		}
	}
	return values, err
}
