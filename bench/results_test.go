package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRatioIsAboveOneWhenTheSubjectIsBetter(t *testing.T) {
	throughput, duration := metric{"load", "MB/s", true}, metric{"takeover", "s", false}
	r := results{subject: "transload"}
	for _, value := range []float64{900, 300, 100} {
		r.add(throughput, "transload", value)
		r.add(duration, "transload", value/100)
		r.add(throughput, "mysql", 100)
		r.add(duration, "mysql", 1.5)
	}
	var output strings.Builder
	require.NoError(t, r.write(&output))
	require.Regexp(t, `load +transload +900, 300, 100 +300 MB/s *\nload +mysql +100, 100, 100 +100 MB/s +3.00x\n`, output.String())
	require.Regexp(t, `takeover +mysql +1.5, 1.5, 1.5 +1.5 s +0.50x\n`, output.String())
}

func TestParseSysbenchReport(t *testing.T) {
	report, err := parseSysbenchReport("    transactions:   4000 (399.52 per sec.)\n         99th percentile:   12.08\n")
	require.NoError(t, err)
	require.Equal(t, trafficReport{transactionCount: 4000, transactionsPerSecond: 399.52, p99Milliseconds: 12.08}, report)
	_, err = parseSysbenchReport("FATAL: unable to connect")
	require.ErrorContains(t, err, "unable to connect")
}
