package engine

import (
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/sysvar"
)

// reportedState is the state of a session at its last TakeStateChanges. Comparing with it also finds what a leader has changed,
// whatever the leader's release.
type reportedState struct {
	version   uint64
	database  string
	variables map[string]any
	// transactionState and characteristics are zero before their first report.
	transactionState string
	characteristics  *string

	// TrackStatement keeps these fields current.
	transaction                   trackedTransaction
	hasStateChange, hasTableLocks bool
}

// assignedMarker in reportedState.variables differs from every value, so that an assignment of the current value is reported too.
type assignedMarker struct{}

// EnableStateTracking makes TakeStateChanges report later changes. A repeated call has no effect.
func (s *Session) EnableStateTracking() {
	if s.reported == nil {
		s.reported = &reportedState{version: s.stateVersion, database: s.database, variables: maps.Clone(s.variables.Values)}
	}
}

// TakeStateChanges returns the changes since its last call that the session_track_ variables select, except GTIDs.
func (s *Session) TakeStateChanges() (changes wire.StateChanges) {
	reported := s.reported
	if reported == nil || reported.version == s.stateVersion {
		return nil
	}
	if !maps.Equal(reported.variables, s.variables.Values) {
		names := slices.AppendSeq(slices.Collect(maps.Keys(s.variables.Values)), maps.Keys(reported.variables))
		names = slices.DeleteFunc(names, func(name string) bool {
			previous, wasSet := reported.variables[name]
			current, isSet := s.variables.Values[name]
			return wasSet == isSet && previous == current || !s.isTrackedVariable(name)
		})
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			changes = changes.AppendVariable(name, sysvar.Lookup(name).Format(s.variables.Get(name)))
		}
		reported.variables = maps.Clone(s.variables.Values)
	}
	if reported.database != s.database && s.variables.GetNumber("session_track_schema") != 0 {
		changes = changes.AppendDatabase(s.database)
	}
	if (reported.hasStateChange || reported.database != s.database) && s.variables.GetNumber("session_track_state_change") != 0 {
		changes = changes.AppendChangeFlag()
	}
	reported.version, reported.database, reported.hasStateChange = s.stateVersion, s.database, false
	return s.appendTransactionChanges(changes)
}

func (s *Session) isTrackedVariable(name string) bool {
	for listed := range strings.SplitSeq(s.variables.GetText("session_track_system_variables"), ",") {
		if listed = strings.TrimSpace(listed); listed == "*" || strings.EqualFold(listed, name) {
			return sysvar.Lookup(name) != nil
		}
	}
	return false
}

// GTIDTracking is a value of session_track_gtids.
type GTIDTracking string

// The values of GTIDTracking.
const (
	TrackNoGTIDs  GTIDTracking = "OFF"
	TrackOwnGTIDs GTIDTracking = "OWN_GTID"
	TrackAllGTIDs GTIDTracking = "ALL_GTIDS"
)

// GetGTIDTracking returns session_track_gtids.
func (s *Session) GetGTIDTracking() GTIDTracking {
	return GTIDTracking(s.variables.GetText("session_track_gtids"))
}

// trackedEvents are what statements have done since the last TrackStatement. They move between nodes with the session.
type trackedEvents uint8

const (
	eventStateChange trackedEvents = 1 << iota
	eventRead
	eventWrite
	eventLockTables
	eventUnlockTables
)

func (s *Session) recordEvents(events trackedEvents) {
	if !s.settings.TracksEvents {
		return
	}
	if events == eventUnlockTables {
		s.events &^= eventLockTables
	}
	s.events |= events
	s.stateVersion++
}
