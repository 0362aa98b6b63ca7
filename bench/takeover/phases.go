package takeover

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/bench/timetable"
	"github.com/transload/transload/internal/testenv/workload"
)

// recordSteps is timeSteps with the table of where the time goes.
func (r *takeoverRun) recordSteps(ctx context.Context) error {
	source, err := r.origin.findProcess(ctx)
	if err != nil {
		return err
	}
	run := harness.Run{MeasureName: "takeover-" + r.schema, SystemName: r.name, Target: r.target, SourceProcessID: source.PID}
	return r.RecordPhases(ctx, run, func() ([]timetable.Phase, error) {
		err := r.timeSteps(ctx)
		if err != nil && !r.phaseStart.IsZero() {
			r.endPhase("unfinished")
		}
		history := r.origin.ledger.History()
		for index, phase := range r.phases {
			records := history.Filter(func(record workload.Record) bool {
				return !record.End.Before(phase.Start) && record.End.Before(phase.End)
			})
			r.phases[index].Requests = fmt.Sprintf("%.0f tx/s; median %.1f ms; p99 %.1f ms", float64(records.Count(workload.Acknowledged))/phase.End.Sub(phase.Start).Seconds(),
				records.ComputeLatency(0.5).Seconds()*1000, records.ComputeLatency(0.99).Seconds()*1000)
		}
		return r.phases, err
	})
}

// endPhase also begins the next phase.
func (r *takeoverRun) endPhase(name string) {
	now := time.Now()
	r.phases = append(r.phases, timetable.Phase{Interval: timetable.Interval{Name: name, Start: r.phaseStart, End: now}})
	r.phaseStart = now
}

// endReadPhase ends a phase that reads every row of the source.
func (r *takeoverRun) endReadPhase(name string) {
	r.endPhase(name)
	if idleCores := float64(r.sourceCoreCount) - r.baseline.cpuSeconds/r.baseline.seconds; idleCores > 0 {
		phase := &r.phases[len(r.phases)-1]
		phase.LimitSeconds = r.origin.selectCPUSeconds / idleCores
		phase.LimitMethod = fmt.Sprintf("A plain SELECT costs the source %.1f CPU-seconds, and the application left %.1f of its cores idle", r.origin.selectCPUSeconds, idleCores)
	}
}
