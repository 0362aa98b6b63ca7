package timetable

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	phasesFileName = "phases.json"
	// ReportFileName is the file in a run's directory that has its tables.
	ReportFileName = "report.md"
)

// Phase is a step of one run of a measure.
type Phase struct {
	Interval
	// LimitSeconds is the least time that the hardware could need, or 0 for a phase of a fixed length. LimitMethod says how it is counted.
	LimitSeconds float64
	LimitMethod  string
	// Requests describes the clients' rate and latency.
	Requests string
}

// SavePhases makes the samples in directory ready for WriteReport.
func SavePhases(directory string, phases []Phase) error {
	content, err := json.Marshal(phases)
	return errors.Join(err, os.WriteFile(filepath.Join(directory, phasesFileName), content, 0o600))
}

// WriteReport writes the tables and the profiles of the phases that SavePhases has saved in directory, and returns the tables.
func WriteReport(directory string) (string, error) {
	var phases []Phase
	content, err := os.ReadFile(filepath.Join(directory, phasesFileName))
	if err == nil {
		err = json.Unmarshal(content, &phases)
	}
	if err != nil {
		return "", fmt.Errorf("expected the directory of one run under --profile-directory: %w", err)
	}
	r, err := NewReport(directory)
	if err != nil {
		return "", err
	}
	var intervals []Interval
	r.AddHeader("Phase", "Seconds", FinishTimesTitle, "Limit", "Clients")
	for _, phase := range phases {
		intervals = append(intervals, phase.Interval)
		seconds, limit, appliedIndex := phase.End.Sub(phase.Start).Seconds(), "", 0.0
		if phase.LimitSeconds > 0 {
			limit = fmt.Sprintf("%.1f times %.1f s. %s", seconds/phase.LimitSeconds, phase.LimitSeconds, phase.LimitMethod)
		}
		for _, name := range r.NodeNames {
			appliedIndex = max(appliedIndex, r.SelectSamples(name, phase.Interval).FindPeak(appliedIndexMetric))
		}
		r.AddLine("| %s | %.1f | %s | %s | %s |", phase.Name, seconds, r.FormatFinishTimes(phase.Interval, appliedIndex), limit, phase.Requests)
	}
	r.AddUsage(intervals)
	r.AddWaits(intervals)
	return r.String(), errors.Join(os.WriteFile(filepath.Join(directory, ReportFileName), []byte(r.String()), 0o600), MergeProfiles(directory, intervals))
}
