package harness

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRatioIsAboveOneWhenTheSubjectIsBetter(t *testing.T) {
	throughput, duration := NewRate("load", "MB/s"), NewCost("takeover", "s")
	r := Results{Subject: "transload"}
	for _, value := range []float64{900, 300, 100} {
		r.Add(throughput, "transload", value)
		r.Add(duration, "transload", value/100)
		r.Add(throughput, "mysql", 100)
		r.Add(duration, "mysql", 1.5)
	}
	var output strings.Builder
	require.NoError(t, r.WriteTable(&output))
	require.Regexp(t, `load +transload +900, 300, 100 +300 MB/s *\nload +mysql +100, 100, 100 +100 MB/s +3.00x\n`, output.String())
	require.Regexp(t, `takeover +mysql +1.5, 1.5, 1.5 +1.5 s +0.50x\n`, output.String())
}

func TestParseSysbenchReport(t *testing.T) {
	report, err := parseSysbenchReport("    transactions:   4000 (399.52 per sec.)\n         99th percentile:   12.08\n")
	require.NoError(t, err)
	require.Equal(t, TrafficReport{TransactionCount: 4000, TransactionsPerSecond: 399.52, P99Milliseconds: 12.08}, report)
	_, err = parseSysbenchReport("FATAL: unable to connect")
	require.ErrorContains(t, err, "unable to connect")
}

func TestGoFormatHasOneLineForEachRun(t *testing.T) {
	var r Results
	r.Add(NewRate("freight: load", "MB/s"), "new", 300)
	r.Add(NewRate("freight: load", "MB/s"), "new", 310.5)
	r.Add(NewCost("load, source's CPU", "times a plain SELECT"), "old", 2)
	r.Add(NewCost("failed transactions", ""), "old", 0)
	var output strings.Builder
	require.NoError(t, r.WriteGoFormat(&output))
	require.Equal(t, `Unit MB/s better=higher
BenchmarkMeasure/freight_load/system=new 1 300 MB/s
BenchmarkMeasure/freight_load/system=new 1 310.5 MB/s
BenchmarkMeasure/load_source's_CPU/system=old 1 2 times-a-plain-SELECT
BenchmarkMeasure/failed_transactions/system=old 1 0 count
`, output.String())
}
