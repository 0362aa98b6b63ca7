package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// super_read_only also refuses the leader's own maintenance of the old source. While it is off, read_only still refuses
// every account without CONNECTION_ADMIN or SUPER.

// hasRecentRefusal reports whether the fence has just refused a write. That client may be privileged and retrying, so
// runWithoutSuperReadOnly must wait. MySQL 5.7 does not count errors.
func hasRecentRefusal(ctx context.Context, conn *source.Conn) (bool, error) {
	const quietSeconds = 2
	rows, err := conn.Query(ctx, fmt.Sprintf("SELECT 1 FROM performance_schema.events_errors_summary_global_by_error "+
		"WHERE ERROR_NUMBER = %d AND LAST_SEEN >= NOW() - INTERVAL %d SECOND", sqlerror.OptionPrevents, quietSeconds))
	if isRefusal(err) {
		return false, nil
	}
	return len(rows) > 0, err
}

// runWithoutSuperReadOnly stops the applier, whose statements would delay the return of super_read_only, and runs step.
// The caller must start the reverse stream again.
func (t *term) runWithoutSuperReadOnly(ctx context.Context, session controlSession, current record, step func(context.Context) error) error {
	if current.Reverse != nil {
		if err := ignoreMissingChannel(t.stopApplier(ctx, channel{session.Conn, reverseChannel})); err != nil {
			return err
		}
	}
	// The end of this task must not leave super_read_only off.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reverseStepTimeout)
	defer cancel()
	if err := session.Execute(ctx, "SET GLOBAL super_read_only = OFF"); err != nil {
		return err
	}
	return errors.Join(step(ctx), session.ensureSuperReadOnly(ctx, current.Source))
}
