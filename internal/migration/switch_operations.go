package migration

import (
	"context"
)

// Cutover is cutover.Coordinator.Cutover.
func (m *Manager) Cutover(ctx context.Context, request CutoverRequest) (result CutoverResult, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, c *leaderController) (err error) {
		result, err = c.cutover.Cutover(ctx, request)
		return err
	})
	return result, err
}

// Rollback is cutover.Coordinator.Rollback.
func (m *Manager) Rollback(ctx context.Context, request RollbackRequest) (Status, error) {
	return m.runAndGetWarnings(ctx, func(ctx context.Context, c *leaderController) ([]string, error) {
		return c.cutover.Rollback(ctx, request)
	})
}

// Finish is cutover.Coordinator.Finish.
func (m *Manager) Finish(ctx context.Context, request FinishRequest) (Status, error) {
	return m.runAndGetWarnings(ctx, func(ctx context.Context, c *leaderController) ([]string, error) {
		return c.cutover.Finish(ctx, request)
	})
}

// Promote is promotion.Promoter.Promote.
func (m *Manager) Promote(ctx context.Context, request PromoteRequest) (Status, error) {
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error { return c.promoter.Promote(ctx, request) })
}
