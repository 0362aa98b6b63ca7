package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/bench/sampler"
	"github.com/transload/transload/bench/timetable"
)

// report formats the output of all machines as Markdown.
type report struct {
	timeline
	*timetable.Report
	faults []injectedFault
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
	if strings.HasSuffix(path, faultFileSuffix) {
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
	tables, err := timetable.NewReport(s.outputDirectory)
	if err != nil {
		return err
	}
	r := &report{Report: tables}
	if err := filepath.WalkDir(s.outputDirectory, r.readFile); err != nil {
		return err
	}
	if len(r.Phases) == 0 {
		return fmt.Errorf("%s has no %s with a phase", s.outputDirectory, timelineFileName)
	}
	r.faults = slices.DeleteFunc(r.faults, func(f injectedFault) bool { return f.Time.Before(r.Phases[0].Start) })
	slices.SortFunc(r.faults, func(a, b injectedFault) int { return a.Time.Compare(b.Time) })
	r.addSummary()
	r.addPhases()
	r.addLimits()
	r.addTenths()
	err = r.addFaults()
	var intervals []timetable.Interval
	for _, p := range r.Phases {
		if p.Name != phaseCalibration && p.Name != phaseCutover {
			intervals = append(intervals, p.getInterval())
		}
	}
	r.AddUsage(intervals)
	r.AddWaits(intervals)
	fmt.Print(r.String())
	if !r.hasFinished() {
		err = errors.Join(err, errors.New("the run did not finish"))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(s.outputDirectory, timetable.ReportFileName), []byte(r.String()), 0o600), timetable.MergeProfiles(s.outputDirectory, intervals))
}

// findPhase returns an empty phase if the run ended earlier.
func (r *report) findPhase(name phaseName) *phase {
	if index := slices.IndexFunc(r.Phases, func(p *phase) bool { return p.Name == name }); index >= 0 {
		return r.Phases[index]
	}
	return &phase{}
}

func (p *phase) getSeconds() float64 { return p.End.Sub(p.Start).Seconds() }

func (p *phase) getInterval() timetable.Interval {
	return timetable.Interval{Name: string(p.Name), Start: p.Start, End: p.End}
}

func (r *report) selectSamples(name string, p *phase) sampler.Series {
	return r.SelectSamples(name, p.getInterval())
}

func (r *report) addSummary() {
	r.AddLine("%.0f GB in %d rows, random indexes on each table: %d, %d nodes, %d tx/s offered.", r.SizeBytes/1e9, r.RowCount, r.IndexCount, len(r.NodeNames), r.Rate)
	r.AddLine("The rows are computed and compress a hundredfold, so these figures say nothing about a disk's bandwidth or about MySQL.")
	if last := r.Phases[len(r.Phases)-1]; !r.hasFinished() {
		r.AddLine("\n**The run did not finish.** Its last phase was the %s, at %.0f%%. %s", last.Name, 100*last.DoneFraction, r.Failure)
	}
	if comparison := r.findPhase(phaseComparison); comparison.DoneFraction == 1 {
		seconds := comparison.End.Sub(r.findPhase(phaseLoad).Start).Seconds()
		r.AddLine("\n**A cutover could begin after %.0f s, which is %.0f MB/s.** The source purged %d transactions before the load ended.", seconds, r.SizeBytes/1e6/seconds, r.PurgedCount)
	}
	if r.findPhase(phaseCutover).DoneFraction == 1 {
		r.AddLine("Writes froze for %.0f ms.", 1000*r.FreezeSeconds)
	}
	if r.hasFinished() {
		r.AddLine("The independent check found all %d rows and their index entries as %d attempted transactions require.", r.CheckedRowCount, r.AttemptCount)
	}
}

func (r *report) hasFinished() bool { return r.findPhase(phaseCheck).DoneFraction == 1 }

// formatFinishTimes returns when half of the nodes, 90% and all had finished p, and the name of the last one.
func (r *report) formatFinishTimes(p *phase) string {
	if p.DoneFraction < 1 || (p.Name != phaseLoad && p.Name != phaseComparison) {
		return ""
	}
	return r.FormatFinishTimes(p.getInterval(), float64(p.AppliedIndex))
}

func (r *report) addPhases() {
	r.AddHeader("Phase", "Seconds", timetable.FinishTimesTitle, "Peak lag, s", "Application, tx/s", "Median; p99, ms", "Longest gap, ms", "Failed")
	for _, p := range r.Phases {
		r.AddLine("| %s | %.1f | %s | %.1f | %.0f | %.1f; %.1f | %d | %d |", p.Name, p.getSeconds(), r.formatFinishTimes(p), p.PeakLagSeconds,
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
	r.AddHeader("Phase", "Seconds", "Limit, s", "Ratio", "How the limit is counted")
	addRow := func(name phaseName, seconds, limit float64, method string) {
		if seconds > 0 {
			r.AddLine("| %s | %.0f | %.0f | %.1f | %s |", name, seconds, limit, seconds/limit, method)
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
	r.AddHeader(strings.Split("MB/s in each tenth,1,2,3,4,5,6,7,8,9,10", ",")...)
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
		r.AddLine("%s |", line)
	}
}

func (r *report) addFaults() (err error) {
	// A node has caught up once it has applied what any node had applied two seconds earlier.
	getEarlierIndex := func(at time.Time) (index float64) {
		for _, name := range r.NodeNames {
			index = max(index, r.SeriesByName[name].SelectInterval(at.Add(-5*time.Second), at.Add(-2*time.Second)).FindPeak("raft_applied_index"))
		}
		return index
	}
	r.AddHeader("Fault", "Node", "Seconds into the phase", "Down, s", "Caught up after its restart, s", "Received a snapshot")
	for _, f := range r.faults {
		catchUp, end := "never", r.FindAppliedTime(f.NodeName, f.RestartTime.Add(restartDelay), getEarlierIndex)
		if !end.IsZero() {
			catchUp = fmt.Sprintf("%.0f", end.Sub(f.RestartTime).Seconds())
		}
		hasSnapshot := r.SeriesByName[f.NodeName].SelectInterval(f.RestartTime, cmp.Or(end, time.Now())).FindPeak("receiving_snapshot") > 0
		r.AddLine("| %s in the %s | %s | %.0f | %.0f | %s | %t |", f.Action, f.Phase, f.NodeName, f.Time.Sub(r.findPhase(f.Phase).Start).Seconds(), f.RestartTime.Sub(f.Time).Seconds(), catchUp, hasSnapshot)
	}
	for _, planned := range r.PlannedFaults {
		if !slices.ContainsFunc(r.faults, func(f injectedFault) bool { return f.fault == planned && f.Time.Before(r.findPhase(f.Phase).End) }) {
			err = errors.Join(err, fmt.Errorf("the fault %+v did not occur in its phase", planned))
		}
	}
	return err
}
