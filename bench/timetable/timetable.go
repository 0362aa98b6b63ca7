// Package timetable turns the samples of a run into Markdown tables of where its time went.
package timetable

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/bench/sampler"
)

// The names of the processes that are not nodes.
const (
	SourceName  = "source"
	ClientsName = "clients"
)

const (
	// listedSiteCount is the number of call sites that are listed for each node in each phase. Those below minimumGoroutineCount are omitted.
	listedSiteCount       = 6
	minimumGoroutineCount = 0.2
	appliedIndexMetric    = "raft_applied_index"
)

// Interval is the time of one phase.
type Interval struct {
	Name       string
	Start, End time.Time
}

// Report collects tables about the sampled processes.
type Report struct {
	SeriesByName map[string]sampler.Series
	// NodeNames is sorted.
	NodeNames []string
	text      strings.Builder
}

// NewReport reads the samples under directory, at any depth.
func NewReport(directory string) (*Report, error) {
	r := &Report{SeriesByName: map[string]sampler.Series{}}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name, isSeries := strings.CutSuffix(entry.Name(), sampler.FileSuffix); isSeries {
			if r.SeriesByName[name], err = sampler.ReadSeries(path); name != SourceName && name != ClientsName {
				r.NodeNames = append(r.NodeNames, name)
			}
		}
		return err
	})
	slices.Sort(r.NodeNames)
	return r, err
}

func (r *Report) String() string { return r.text.String() }

// AddLine adds text or the row of a table.
func (r *Report) AddLine(format string, arguments ...any) {
	fmt.Fprintf(&r.text, format+"\n", arguments...)
}

// AddHeader begins a table.
func (r *Report) AddHeader(titles ...string) {
	r.AddLine("\n| %s |\n|%s", strings.Join(titles, " | "), strings.Repeat("---|", len(titles)))
}

// SelectSamples returns those of the process with that name in phase.
func (r *Report) SelectSamples(name string, phase Interval) sampler.Series {
	return r.SeriesByName[name].SelectInterval(phase.Start, phase.End)
}

// FindAppliedTime returns the time of the first sample from start on in which the node has applied an entry, or the zero time.
func (r *Report) FindAppliedTime(name string, start time.Time, getIndex func(time.Time) float64) time.Time {
	for _, sample := range r.SeriesByName[name] {
		if applied, isUp := sample.Values[appliedIndexMetric]; isUp && !sample.Time.Before(start) && applied >= getIndex(sample.Time) {
			return sample.Time
		}
	}
	return time.Time{}
}

// FinishTimesTitle is the title of the column of FormatFinishTimes.
const FinishTimesTitle = "Half of the nodes, 90% and the last had finished, s"

// FormatFinishTimes returns when half of the nodes, 90% and all had applied the last entry of phase, and the name of the last node.
func (r *Report) FormatFinishTimes(phase Interval, appliedIndex float64) string {
	if len(r.NodeNames) == 0 {
		return ""
	}
	secondsByName := map[string]float64{}
	for _, name := range r.NodeNames {
		secondsByName[name] = math.Inf(1)
		if end := r.FindAppliedTime(name, phase.End, func(time.Time) float64 { return appliedIndex }); !end.IsZero() {
			secondsByName[name] = end.Sub(phase.Start).Seconds()
		}
	}
	names := slices.SortedFunc(slices.Values(r.NodeNames), func(a, b string) int { return cmp.Compare(secondsByName[a], secondsByName[b]) })
	getSeconds := func(share float64) float64 { return secondsByName[names[int(math.Ceil(share*float64(len(names))))-1]] }
	return fmt.Sprintf("%.0f; %.0f; %.0f (%s)", getSeconds(0.5), getSeconds(0.9), getSeconds(1), names[len(names)-1])
}

// AddUsage adds what each process and its machine computed, sent and stored in each of phases.
func (r *Report) AddUsage(phases []Interval) {
	r.AddHeader("Phase", "Process", "Leads", "Busy cores; threads that wait for one", "Machine's idle; stolen cores", "Disk read; written, MB/s; busy", "All read; write calls, MB/s",
		"Machine's link in; out, MB/s", "In a log sync", "Compactions", "Peak sorted runs; waits for them, s", "Peak data; memory, GB")
	for _, p := range phases {
		for _, name := range append([]string{SourceName, ClientsName}, r.NodeNames...) {
			s := r.SelectSamples(name, p)
			if len(s) < 2 {
				continue
			}
			getMegabytes := func(counter string) float64 { return s.ComputeRate(counter) / 1e6 }
			r.AddLine("| %s | %s | %.0f%% | %.1f; %.1f | %.1f; %.1f | %.0f; %.0f; %.0f%% | %.0f; %.0f | %.0f; %.0f | %.0f%% | %.1f | %.0f; %.0f | %.1f; %.1f |", p.Name, name, 100*s.ComputeMean("is_leader"),
				s.ComputeRate(sampler.CPUSeconds), s.ComputeRate(sampler.RunQueueSeconds), s.ComputeRate(sampler.IdleSeconds), s.ComputeRate(sampler.StolenSeconds),
				getMegabytes(sampler.DiskReadBytes), getMegabytes(sampler.DiskWrittenBytes), 100*s.ComputeRate(sampler.DiskBusySeconds),
				getMegabytes(sampler.CallReadBytes), getMegabytes(sampler.CallWrittenBytes), getMegabytes(sampler.LinkReceivedBytes), getMegabytes(sampler.LinkSentBytes),
				100*s.ComputeRate("raft_log_sync_duration_seconds"), s.ComputeRate("storage_compaction_seconds_total"),
				s.FindPeak("storage_read_amplification"), s.ComputeIncrease("storage_compaction_wait_seconds_total"), s.FindPeak("data_bytes")/1e9, s.FindPeak(sampler.ResidentBytes)/1e9)
		}
	}
}

// AddWaits adds the call sites at which the goroutines of each node ran or waited in each of phases.
func (r *Report) AddWaits(phases []Interval) {
	r.AddHeader("Phase", "Node", "Mean goroutines", "Function < its caller in the migration or the statement")
	for _, phase := range phases {
		for _, name := range r.NodeNames {
			means := r.SelectSamples(name, phase).ComputeMeanGoroutineCounts()
			maps.DeleteFunc(means, func(_ string, mean float64) bool { return mean < minimumGoroutineCount })
			sites := slices.SortedFunc(maps.Keys(means), func(a, b string) int { return cmp.Or(cmp.Compare(means[b], means[a]), cmp.Compare(a, b)) })
			for _, site := range sites[:min(len(sites), listedSiteCount)] {
				r.AddLine("| %s | %s | %.1f | `%s` |", phase.Name, name, means[site], site)
			}
		}
	}
}
