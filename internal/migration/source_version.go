package migration

import "github.com/transload/transload/internal/store/statemachine"

// HasMySQL57Source reports whether the last cutover in state was from MySQL 5.7. The record does not distinguish later versions.
func HasMySQL57Source(state *statemachine.State) bool {
	current, _ := readRecord(state) // term.run reports a record that cannot be decoded.
	return current.SourceIsMySQL57
}
