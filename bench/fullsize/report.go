package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/bench/sampler"
)

const (
	reportFileName = "report.md"
	// listedSiteCount is the number of call sites that the report lists for each phase.
	listedSiteCount = 8
)

// report formats the output of all machines as Markdown.
type report struct {
	timeline
	seriesByName map[string]sampler.Series
	nodeNames    []string
	faults       []injectedFault
	text         strings.Builder
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func (r *report) readFile(path string, entry fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	if name, isSeries := strings.CutSuffix(entry.Name(), sampler.FileSuffix); isSeries {
		if r.seriesByName[name], err = sampler.ReadSeries(path); name != upstreamName && name != driverName {
			r.nodeNames = append(r.nodeNames, name)
		}
	} else if strings.HasSuffix(path, faultFileSuffix) {
		var faults []injectedFault
		err = readJSON(path, &faults)
		r.faults = append(r.faults, faults...)
	} else if entry.Name() == timelineFileName {
		err = readJSON(path, &r.timeline)
	}
	return err
}

// printReport fails if the run failed, or if a planned fault did not occur in its phase.
func (s *settings) printReport() error {
	r := &report{seriesByName: map[string]sampler.Series{}}
	if err := filepath.WalkDir(s.outputDirectory, r.readFile); err != nil {
		return err
	}
	if len(r.Phases) == 0 {
		return fmt.Errorf("%s has no %s with a phase", s.outputDirectory, timelineFileName)
	}
	slices.Sort(r.nodeNames)
	r.faults = slices.DeleteFunc(r.faults, func(f injectedFault) bool { return f.Time.Before(r.Phases[0].Start) })
	slices.SortFunc(r.faults, func(a, b injectedFault) int { return a.Time.Compare(b.Time) })
	r.addSummary()
	r.addPhases()
	r.addLimits()
	r.addTenths()
	err := r.addFaults()
	r.addUsage()
	r.addWaits()
	fmt.Print(r.text.String())
	if !r.hasFinished() {
		err = errors.Join(err, errors.New("the run did not finish"))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(s.outputDirectory, reportFileName), []byte(r.text.String()), 0o600))
}

func (r *report) addLine(format string, arguments ...any) {
	fmt.Fprintf(&r.text, format+"\n", arguments...)
}

func (r *report) addHeader(titles ...string) {
	r.addLine("\n| %s |\n|%s", strings.Join(titles, " | "), strings.Repeat("---|", len(titles)))
}

// findPhase returns an empty phase if the run ended earlier.
func (r *report) findPhase(name phaseName) *phase {
	if index := slices.IndexFunc(r.Phases, func(p *phase) bool { return p.Name == name }); index >= 0 {
		return r.Phases[index]
	}
	return &phase{}
}

func (p *phase) getSeconds() float64 { return p.End.Sub(p.Start).Seconds() }

func (r *report) selectSamples(name string, p *phase) sampler.Series {
	return r.seriesByName[name].SelectInterval(p.Start, p.End)
}

func (r *report) addSummary() {
	r.addLine("%.0f GB in %d rows, random indexes on each table: %d, %d nodes, %d tx/s offered.", r.SizeBytes/1e9, r.RowCount, r.IndexCount, len(r.nodeNames), r.Rate)
	r.addLine("The rows are computed and compress a hundredfold, so these figures say nothing about a disk's bandwidth or about MySQL.")
	if last := r.Phases[len(r.Phases)-1]; !r.hasFinished() {
		r.addLine("\n**The run did not finish.** Its last phase was the %s, at %.0f%%. %s", last.Name, 100*last.DoneFraction, r.Failure)
	}
	if comparison := r.findPhase(phaseComparison); comparison.DoneFraction == 1 {
		seconds := comparison.End.Sub(r.findPhase(phaseLoad).Start).Seconds()
		r.addLine("\n**A cutover could begin after %.0f s, which is %.0f MB/s.** The source purged %d transactions before the load ended.", seconds, r.SizeBytes/1e6/seconds, r.PurgedCount)
	}
	if r.findPhase(phaseCutover).DoneFraction == 1 {
		r.addLine("Writes froze for %.0f ms.", 1000*r.FreezeSeconds)
	}
	if r.hasFinished() {
		r.addLine("The independent check found all %d rows and their index entries as %d attempted transactions require.", r.CheckedRowCount, r.AttemptCount)
	}
}

func (r *report) hasFinished() bool { return r.findPhase(phaseCheck).DoneFraction == 1 }

// findAppliedTime returns the time of the first sample from start on in which the node has applied an entry, or the zero time.
func (r *report) findAppliedTime(name string, start time.Time, getIndex func(time.Time) float64) time.Time {
	for _, sample := range r.seriesByName[name] {
		if applied, isUp := sample.Values["raft_applied_index"]; isUp && !sample.Time.Before(start) && applied >= getIndex(sample.Time) {
			return sample.Time
		}
	}
	return time.Time{}
}

// formatFinishTimes returns when half of the nodes, 90% and all had finished p, and the name of the last one.
func (r *report) formatFinishTimes(p *phase) string {
	if p.DoneFraction < 1 || (p.Name != phaseLoad && p.Name != phaseComparison) {
		return ""
	}
	secondsByName := map[string]float64{}
	for _, name := range r.nodeNames {
		secondsByName[name] = math.Inf(1)
		if end := r.findAppliedTime(name, p.End, func(time.Time) float64 { return float64(p.AppliedIndex) }); !end.IsZero() {
			secondsByName[name] = end.Sub(p.Start).Seconds()
		}
	}
	names := slices.SortedFunc(slices.Values(r.nodeNames), func(a, b string) int { return cmp.Compare(secondsByName[a], secondsByName[b]) })
	getSeconds := func(share float64) float64 { return secondsByName[names[int(math.Ceil(share*float64(len(names))))-1]] }
	return fmt.Sprintf("%.0f; %.0f; %.0f (%s)", getSeconds(0.5), getSeconds(0.9), getSeconds(1), names[len(names)-1])
}

func (r *report) addPhases() {
	r.addHeader("Phase", "Seconds", "Half of the nodes, 90% and the last had finished, s", "Peak lag, s", "Application, tx/s", "Median; p99, ms", "Longest gap, ms", "Failed")
	for _, p := range r.Phases {
		r.addLine("| %s | %.1f | %s | %.1f | %.0f | %.1f; %.1f | %d | %d |", p.Name, p.getSeconds(), r.formatFinishTimes(p), p.PeakLagSeconds,
			float64(p.Traffic.AcknowledgedCount)/p.getSeconds(), 1000*p.Traffic.Median.Seconds(), 1000*p.Traffic.P99.Seconds(), p.Traffic.LongestGap.Milliseconds(), p.Traffic.FailedCount)
	}
}

func (r *report) addLimits() {
	idleCores := r.selectSamples(upstreamName, r.findPhase(phaseBaseline)).ComputeRate(sampler.IdleSeconds)
	readCores := r.selectSamples(upstreamName, r.findPhase(phaseCalibration)).ComputeRate(sampler.CPUSeconds)
	readBytesPerCore := r.Calibration.ReadBytesPerSecond / readCores
	loadLimit, comparisonLimit := r.SizeBytes/readBytesPerCore/idleCores, r.SizeBytes/r.Calibration.HashBytesPerSecond/idleCores
	getFinishedSeconds := func(name phaseName) float64 {
		return math.Floor(r.findPhase(name).DoneFraction) * r.findPhase(name).getSeconds()
	}
	loadSeconds, comparisonSeconds := getFinishedSeconds(phaseLoad), getFinishedSeconds(phaseComparison)
	r.addHeader("Phase", "Seconds", "Limit, s", "Ratio", "How the limit is counted")
	addRow := func(name phaseName, seconds, limit float64, method string) {
		if seconds > 0 {
			r.addLine("| %s | %.0f | %.0f | %.1f | %s |", name, seconds, limit, seconds/limit, method)
		}
	}
	addRow(phaseLoad, loadSeconds, loadLimit, fmt.Sprintf("The application left %.1f of the source's cores idle. Plain range queries read %.0f MB/s for each core that they used",
		idleCores, readBytesPerCore/1e6))
	addRow(phaseComparison, comparisonSeconds, comparisonLimit, fmt.Sprintf("Those cores hash every byte with SHA-256, at %.0f MB/s each", r.Calibration.HashBytesPerSecond/1e6))
	if comparisonSeconds > 0 {
		addRow("takeover", loadSeconds+comparisonSeconds, loadLimit+comparisonLimit, "Their sum, because the second read must follow the load")
	}
}

func (r *report) addTenths() {
	r.addHeader(strings.Split("MB/s in each tenth,1,2,3,4,5,6,7,8,9,10", ",")...)
	for _, p := range r.Phases {
		if len(p.TenthTimes) == 0 {
			continue
		}
		line, times := "| "+string(p.Name), slices.Concat([]time.Time{p.Start}, p.TenthTimes)
		if len(times) == 10 && p.DoneFraction == 1 {
			times = append(times, p.End)
		}
		for index, end := range times[1:] {
			// In a small run, one commit can span several tenths.
			if line += " | "; end.Sub(times[index]) >= time.Second {
				line += fmt.Sprintf("%.0f", r.SizeBytes/10/1e6/end.Sub(times[index]).Seconds())
			}
		}
		r.addLine("%s |", line)
	}
}

func (r *report) addFaults() (err error) {
	// A node has caught up once it has applied what any node had applied two seconds earlier.
	getEarlierIndex := func(at time.Time) (index float64) {
		for _, name := range r.nodeNames {
			index = max(index, r.seriesByName[name].SelectInterval(at.Add(-5*time.Second), at.Add(-2*time.Second)).FindPeak("raft_applied_index"))
		}
		return index
	}
	r.addHeader("Fault", "Node", "Seconds into the phase", "Down, s", "Caught up after its restart, s", "Received a snapshot")
	for _, f := range r.faults {
		catchUp, end := "never", r.findAppliedTime(f.NodeName, f.RestartTime.Add(restartDelay), getEarlierIndex)
		if !end.IsZero() {
			catchUp = fmt.Sprintf("%.0f", end.Sub(f.RestartTime).Seconds())
		}
		hasSnapshot := r.seriesByName[f.NodeName].SelectInterval(f.RestartTime, cmp.Or(end, time.Now())).FindPeak("receiving_snapshot") > 0
		r.addLine("| %s in the %s | %s | %.0f | %.0f | %s | %t |", f.Action, f.Phase, f.NodeName, f.Time.Sub(r.findPhase(f.Phase).Start).Seconds(), f.RestartTime.Sub(f.Time).Seconds(), catchUp, hasSnapshot)
	}
	for _, planned := range r.PlannedFaults {
		if !slices.ContainsFunc(r.faults, func(f injectedFault) bool { return f.fault == planned && f.Time.Before(r.findPhase(f.Phase).End) }) {
			err = errors.Join(err, fmt.Errorf("the fault %+v did not occur in its phase", planned))
		}
	}
	return err
}

func (r *report) addUsage() {
	r.addHeader("Phase", "Process", "Leads", "Busy cores; threads that wait for one", "Machine's idle; stolen cores", "Disk read; written, MB/s; busy", "All read; write calls, MB/s",
		"Machine's link in; out, MB/s", "In a log sync", "Compactions", "Peak sorted runs; waits for them, s", "Peak data; memory, GB")
	for _, p := range r.Phases {
		if p.Name == phaseCalibration || p.Name == phaseCutover {
			continue
		}
		for _, name := range append([]string{upstreamName, driverName}, r.nodeNames...) {
			if p.Name == phaseBaseline && slices.Contains(r.nodeNames, name) {
				continue
			}
			s := r.selectSamples(name, p)
			getMegabytes := func(counter string) float64 { return s.ComputeRate(counter) / 1e6 }
			r.addLine("| %s | %s | %.0f%% | %.1f; %.1f | %.1f; %.1f | %.0f; %.0f; %.0f%% | %.0f; %.0f | %.0f; %.0f | %.0f%% | %.1f | %.0f; %.0f | %.1f; %.1f |", p.Name, name, 100*s.ComputeMean("is_leader"),
				s.ComputeRate(sampler.CPUSeconds), s.ComputeRate(sampler.RunQueueSeconds), s.ComputeRate(sampler.IdleSeconds), s.ComputeRate(sampler.StolenSeconds),
				getMegabytes(sampler.DiskReadBytes), getMegabytes(sampler.DiskWrittenBytes), 100*s.ComputeRate(sampler.DiskBusySeconds),
				getMegabytes(sampler.CallReadBytes), getMegabytes(sampler.CallWrittenBytes), getMegabytes(sampler.LinkReceivedBytes), getMegabytes(sampler.LinkSentBytes),
				100*s.ComputeRate("raft_log_sync_duration_seconds"), s.ComputeRate("storage_compaction_seconds_total"),
				s.FindPeak("storage_read_amplification"), s.ComputeIncrease("storage_compaction_wait_seconds_total"), s.FindPeak("data_bytes")/1e9, s.FindPeak(sampler.ResidentBytes)/1e9)
		}
	}
}

func (r *report) addWaits() {
	r.addHeader("Phase", "Mean goroutines of the leader's migration", "Function < its caller in the migration")
	for _, p := range []*phase{r.findPhase(phaseLoad), r.findPhase(phaseComparison)} {
		var leading sampler.Series
		for _, name := range r.nodeNames {
			leading = append(leading, slices.DeleteFunc(r.selectSamples(name, p), func(sample sampler.Sample) bool { return sample.Values["is_leader"] == 0 })...)
		}
		means := leading.ComputeMeanGoroutineCounts()
		sites := slices.SortedFunc(maps.Keys(means), func(a, b string) int { return cmp.Compare(means[b], means[a]) })
		for _, site := range sites[:min(len(sites), listedSiteCount)] {
			r.addLine("| %s | %.1f | `%s` |", p.Name, means[site], site)
		}
	}
}
