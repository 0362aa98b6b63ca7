package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// RejectZoneDependentIndexes fails if the reverse stream would corrupt a functional index on the source of conn. InnoDB finds an entry
// only in the zone that wrote it, and the applier uses the global one. See journal/bug-reverse-stream-corrupts-index-written-in-other-zone.md.
func RejectZoneDependentIndexes(ctx context.Context, conn *source.Conn, schema *catalog.Catalog) error {
	for _, table := range schema.AllTables() {
		for _, index := range table.ListUserIndexes() {
			if !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
				return part.Expression != "" && table.MayDependOnTimeZone(part.Expression)
			}) {
				continue
			}
			sessions, err := conn.ListSessionsInOtherZones(ctx)
			if len(sessions) == 0 {
				return err
			}
			return fmt.Errorf("it would corrupt the functional index %s of %s, which depends on the time zone, because %s does not use the global time_zone; "+
				"index a virtual column instead", catalog.QuoteIdentifier(index.Name), table.QualifiedName(), sessions[0])
		}
	}
	return nil
}
