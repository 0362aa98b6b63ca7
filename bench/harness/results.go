package harness

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// TrafficReport is the result of one run of clients.
type TrafficReport struct {
	TransactionCount                       int64
	TransactionsPerSecond, P99Milliseconds float64
	Details                                []Measurement
}

// Measurement is one value of a metric.
type Measurement struct {
	Metric
	Value float64
}

// Metric is one line of the comparison.
type Metric struct {
	Name, unit     string
	isHigherBetter bool
}

// NewRate returns a metric for which a higher value is better.
func NewRate(name, unit string) Metric { return Metric{name, unit, true} }

// NewCost returns a metric for which a lower value is better.
func NewCost(name, unit string) Metric { return Metric{name, unit, false} }

// series is the runs of one system for one metric.
type series struct {
	metric Metric
	system string
	values []float64
}

// Results are the values of all runs.
type Results struct {
	// Subject is the system that the ratios are about.
	Subject string
	series  []*series
}

func (r *Results) Add(m Metric, system string, value float64) {
	log.Printf("%s: %s: %s %s", m.Name, system, FormatValue(value), m.unit)
	found := r.find(m, system)
	if found == nil {
		found = &series{metric: m, system: system}
		index := len(r.series)
		for i, other := range r.series {
			if other.metric == m {
				index = i + 1
			}
		}
		r.series = slices.Insert(r.series, index, found)
	}
	found.values = append(found.values, value)
}

func (r *Results) find(m Metric, system string) *series {
	for _, candidate := range r.series {
		if candidate.metric == m && candidate.system == system {
			return candidate
		}
	}
	return nil
}

// ComputeMedian requires at least one value.
func ComputeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

// WriteTable prints every run. A ratio above 1 means that the subject is better, whichever way the metric points.
func (r *Results) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "measure\tsystem\truns\tmedian\t%s is better by\n", r.Subject)
	for _, s := range r.series {
		var runs []string
		for _, value := range s.values {
			runs = append(runs, FormatValue(value))
		}
		ratioText := ""
		if subject := r.find(s.metric, r.Subject); subject != nil && subject != s && ComputeMedian(s.values)*ComputeMedian(subject.values) != 0 {
			ratio := ComputeMedian(s.values) / ComputeMedian(subject.values)
			if s.metric.isHigherBetter {
				ratio = 1 / ratio
			}
			ratioText = fmt.Sprintf("%.2fx", ratio)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s %s\t%s\n", s.metric.Name, s.system, strings.Join(runs, ", "), FormatValue(ComputeMedian(s.values)), s.metric.unit, ratioText)
	}
	return table.Flush()
}

// separatorPattern matches what Go's benchmark format does not allow in a name or a unit, and the punctuation around it.
var separatorPattern = regexp.MustCompile(`[:,]?\s+`)

// WriteGoFormat prints every run in Go's benchmark format. `benchstat -col /system` then compares the systems.
func (r *Results) WriteGoFormat(output io.Writer) error {
	var text strings.Builder
	for _, s := range r.series {
		name, unit := separatorPattern.ReplaceAllString(s.metric.Name, "_"), cmp.Or(separatorPattern.ReplaceAllString(s.metric.unit, "-"), "count")
		if s.metric.isHigherBetter {
			fmt.Fprintf(&text, "Unit %s better=higher\n", unit)
		}
		for _, value := range s.values {
			fmt.Fprintf(&text, "BenchmarkMeasure/%s/system=%s 1 %g %s\n", name, s.system, value, unit)
		}
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func FormatValue(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
