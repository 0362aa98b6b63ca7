package cutover

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// addEventHint adds to cause the statements of a rollback that make the source's databases writable and its events run again. It only reads from the source.
func (c *Coordinator) addEventHint(ctx context.Context, current state.Record, cause error) error {
	var restorations [][]string
	var alterations []string
	conn, err := source.Connect(ctx, current.Source)
	if err == nil {
		defer conn.Close()
		restorations, _, err = fence.ListEventRestorations(ctx, conn, c.store.Machine.State(), current)
	}
	if err == nil {
		alterations, err = fence.ListSchemaRestorations(ctx, conn, current)
	}
	if err != nil {
		return fmt.Errorf("%w. Its databases may be read-only and its events disabled, and could not be read: %w", cause, err)
	}
	statements := append(alterations, slices.Concat(restorations...)...)
	if current.Fence.StopsEventScheduler {
		statements = append(statements, "SET GLOBAL event_scheduler = ON")
	}
	if len(statements) == 0 {
		return cause
	}
	return fmt.Errorf("%w. For its databases and events, then run: %s", cause, strings.Join(statements, "; "))
}
