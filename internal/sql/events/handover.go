package events

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Handover has the records of an event, with which another cluster continues it.
type Handover struct {
	Progress Progress `json:"progress"`
	// PendingTimes are those of the dispatched runs that have committed nothing.
	PendingTimes []int64 `json:"pending_times,omitempty"`
}

// ReadHandovers returns the Handover of each event by its quoted, qualified name.
func ReadHandovers(state *statemachine.State) (map[string]Handover, error) {
	handovers := map[string]Handover{}
	for _, event := range state.Catalog.ListEvents() {
		progress, err := ReadProgress(state, event)
		if err != nil {
			return nil, err
		}
		runs, err := readRuns(state, event)
		if err != nil {
			return nil, err
		}
		handover := Handover{Progress: progress}
		for _, pending := range runs {
			handover.PendingTimes = append(handover.PendingTimes, pending.Time)
		}
		handovers[describeEvent(event)] = handover
	}
	return handovers, nil
}

// Encode returns the writes that give the records of h to event.
func (h Handover) Encode(event *catalog.Object) []logentry.RecordWrite {
	writes := []logentry.RecordWrite{h.Progress.Encode(event)}
	for _, scheduledTime := range h.PendingTimes {
		pending := run{Version: recordVersion, EventID: event.Schedule.ID, Time: scheduledTime}
		writes = append(writes, encodeRecord(pending.formatName(), pending))
	}
	return writes
}
