package migration

import (
	"cmp"
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/identity"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// The reverse stream also carries the statements on the migration's own account to the old source.

// replaceCredentials makes a completed migration reach the same old source with config.
func (c *leaderController) replaceCredentials(ctx context.Context, checked state.Record, config source.Config) error {
	uuid, _, err := identity.Read(ctx, config)
	if err != nil {
		return err
	}
	if config.Address != checked.Source.Address && uuid != cmp.Or(checked.ComparedServerUUID, checked.SourceUUID) {
		return fmt.Errorf("cannot resume: %s is not the old source %s", config, checked.Source)
	}
	defer c.reconcileTasks()
	c.tasksMutex.Lock()
	defer c.tasksMutex.Unlock()
	err = c.store.CommitEvent(&checked, state.CredentialsReplaced{Source: config})
	if err == nil {
		c.switchTask.ensure(c, state.TaskKey{}, nil)
	}
	return err
}
