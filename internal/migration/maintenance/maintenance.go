// Package maintenance repeats the independent periodic tasks that share one session with the old source.
package maintenance

import (
	"context"
	"errors"
	"fmt"
)

// PeriodicTask is a step that the leader repeats on its session with the old source.
type PeriodicTask struct {
	Name string
	Run  func(context.Context) error
}

// RunRound runs each periodic task once, and returns the errors of all that fail. A failure skips the remaining periodic tasks only if
// checkSession then fails too.
func RunRound(ctx context.Context, tasks []PeriodicTask, checkSession func(context.Context) error) error {
	var failures []error
	for _, task := range tasks {
		if err := task.Run(ctx); err != nil {
			if failures = append(failures, fmt.Errorf("%s: %w", task.Name, err)); checkSession(ctx) != nil {
				break
			}
		}
	}
	return errors.Join(failures...)
}
