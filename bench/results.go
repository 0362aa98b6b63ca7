package main

import (
	"fmt"
	"io"
	"log"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// metric is one line of the comparison.
type metric struct {
	name, unit     string
	isHigherBetter bool
}

// series is the runs of one system for one metric.
type series struct {
	metric metric
	system string
	values []float64
}

type results struct {
	// subject is the system that the ratios are about.
	subject string
	series  []*series
}

func (r *results) add(m metric, system string, value float64) {
	log.Printf("%s: %s: %s %s", m.name, system, formatValue(value), m.unit)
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

func (r *results) find(m metric, system string) *series {
	for _, candidate := range r.series {
		if candidate.metric == m && candidate.system == system {
			return candidate
		}
	}
	return nil
}

func (s *series) computeMedian() float64 {
	sorted := slices.Sorted(slices.Values(s.values))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

// write prints every run. A ratio above 1 means that the subject is better, whichever way the metric points.
func (r *results) write(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "measure\tsystem\truns\tmedian\t%s is better by\n", r.subject)
	for _, s := range r.series {
		var runs []string
		for _, value := range s.values {
			runs = append(runs, formatValue(value))
		}
		ratioText := ""
		if subject := r.find(s.metric, r.subject); subject != nil && subject != s && s.computeMedian()*subject.computeMedian() != 0 {
			ratio := s.computeMedian() / subject.computeMedian()
			if s.metric.isHigherBetter {
				ratio = 1 / ratio
			}
			ratioText = fmt.Sprintf("%.2fx", ratio)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s %s\t%s\n", s.metric.name, s.system, strings.Join(runs, ", "), formatValue(s.computeMedian()), s.metric.unit, ratioText)
	}
	return table.Flush()
}

func formatValue(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
