package migration

import (
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/statemachine"
)

// HasMySQL57Source reports whether the last cutover in applied was from MySQL 5.7. The record does not distinguish later versions.
func HasMySQL57Source(applied *statemachine.State) bool {
	current, _ := state.Read(applied) // leaderController.run reports a record that cannot be decoded.
	return current.SourceIsMySQL57
}
