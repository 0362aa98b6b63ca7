// Package upkeep repeats the independent duties that share one session with the old source.
package upkeep

import (
	"context"
	"errors"
	"fmt"
)

// Duty is a step that the leader repeats on its session with the old source.
type Duty struct {
	Name string
	Run  func(context.Context) error
}

// RunRound runs each duty once, and returns the errors of all that fail. A failure skips the remaining duties only if
// checkSession then fails too.
func RunRound(ctx context.Context, duties []Duty, checkSession func(context.Context) error) error {
	var failures []error
	for _, duty := range duties {
		if err := duty.Run(ctx); err != nil {
			if failures = append(failures, fmt.Errorf("%s: %w", duty.Name, err)); checkSession(ctx) != nil {
				break
			}
		}
	}
	return errors.Join(failures...)
}
