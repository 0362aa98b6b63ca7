package migration

import (
	"bytes"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/statemachine"
)

// HasMySQL57Source reports whether the last cutover in applied was from MySQL 5.7. The record does not distinguish later versions.
func HasMySQL57Source(applied *statemachine.State) bool {
	current, _ := state.Read(applied) // leaderController.run reports a record that cannot be decoded.
	return current.SourceIsMySQL57
}

// NewMySQL57FollowerCheck returns a function that reports whether an old source of MySQL 5.7 follows the cluster in a state.
// The function caches its result, so it is not safe for concurrent use.
func NewMySQL57FollowerCheck() func(*statemachine.State) bool {
	var encodedScope []byte
	var isMySQL57 bool
	return func(applied *statemachine.State) bool {
		if encoded := applied.Record(schemachange.ScopeRecordName); !bytes.Equal(encoded, encodedScope) {
			scope, err := schemachange.DecodeScope(encoded)
			encodedScope, isMySQL57 = encoded, err == nil && scope.IsMySQL57
		}
		return isMySQL57
	}
}
