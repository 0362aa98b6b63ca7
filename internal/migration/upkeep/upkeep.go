// Package upkeep repeats the independent duties that share one session with the old source.
package upkeep

import "context"

// Duty is a step that the leader repeats on its session with the old source.
type Duty struct {
	Name string
	Run  func(context.Context) error
}
