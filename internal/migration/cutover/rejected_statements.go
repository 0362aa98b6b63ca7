package cutover

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// validateStatements returns an error if the source has recorded in databases, or the proxy has sampled, a statement that the cluster rejects.
// So it does if the source has had no room to record one.
func (c *Coordinator) validateStatements(ctx context.Context, conn *source.Conn, current state.Record, databases []string) error {
	planner, schema := c.config.Engine, c.store.Machine.State().Catalog
	recorded, _, err := preflight.PlanRecordedStatements(ctx, conn, schema,
		preflight.Options{Source: current.Source, Selection: source.Selection{Databases: databases}, Statements: planner}, true)
	if err != nil && !source.IsAccessDenied(err) { // The preflight warns about the privilege, which is optional.
		return fmt.Errorf("plan the statements that the source has recorded: %w", err)
	}
	var findings []rehearsal.Finding
	for _, statement := range recorded {
		if statement.BlocksCutover {
			findings = append(findings, statement.Finding)
		}
	}
	if current.Proxy != nil {
		sqlMode, err := conn.ReadVariable(ctx, "sql_mode")
		if err != nil {
			return err
		}
		c.config.Proxies.Poll(ctx, proxying.CallMargin)
		findings = append(findings, c.config.Proxies.ShadowValidation().ListRejections(ctx, planner, schema, sqlMode)...)
	}
	if err := cmp.Or(context.Cause(ctx), newRejectedStatementsError(findings)); err != nil {
		return err
	}
	overflow, err := preflight.DescribeDigestOverflow(ctx, conn)
	if overflow != "" {
		return fmt.Errorf("cannot cut over: %s; %s, or pass --accept-refused-statements", overflow, preflight.DigestOverflowHint)
	} else if source.IsAccessDenied(err) {
		return nil
	}
	return err
}

// newRejectedStatementsError returns nil if findings is empty.
func newRejectedStatementsError(findings []rehearsal.Finding) error {
	const maxListedCount = 10
	if len(findings) == 0 {
		return nil
	}
	linesByDigest := map[string]string{}
	for _, finding := range findings {
		linesByDigest[finding.Digest] = fmt.Sprintf("  %s\n    %s; database %q", finding.Statement, finding.Detail, finding.Database)
	}
	lines := slices.Sorted(maps.Values(linesByDigest))
	if len(lines) > maxListedCount {
		lines = append(lines[:maxListedCount], fmt.Sprintf("  and %d more; see `transload migrate check` and `transload migrate status`", len(lines)-maxListedCount))
	}
	return fmt.Errorf("cannot cut over: the cluster refuses statements that have run on the source:\n%s\n"+
		"Pass --accept-refused-statements once no application depends on them", strings.Join(lines, "\n"))
}
