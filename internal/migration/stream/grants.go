package stream

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
)

// escapeGrantedDatabase makes the database name of a GRANT or REVOKE literal if the source has partial_revokes, which the binlog does not show.
func (r *resolver) escapeGrantedDatabase(ctx context.Context, session accounts.Session, text string) (string, error) {
	escaped := source.EscapeGrantedDatabase(text, session.Database, session.Mode)
	// Without the source, the literal name grants less than the pattern.
	if cursor := lexer.NewCursor(text, session.Mode); escaped == text || r.options.Progress.skipsSourceChecks() && cursor.Accept("GRANT") {
		return escaped, nil
	}
	conn, err := r.connectToSource(ctx)
	if err != nil {
		return "", err
	}
	if hasPartialRevokes, err := conn.HasPartialRevokes(ctx); err != nil || !hasPartialRevokes {
		return text, err
	}
	return escaped, nil
}

// hasAmbiguousColumnList reports whether text, from the binlog of MySQL 5.7, may be a GRANT on a column of schema whose name
// would parse as something else. That version logs the names without quotes.
func hasAmbiguousColumnList(schema *catalog.Catalog, text string) bool {
	if text = strings.ToLower(text); !strings.HasPrefix(text, "grant ") || !strings.Contains(text, " (") {
		return false
	}
	return slices.ContainsFunc(schema.AllTables(), func(table *catalog.Table) bool {
		for _, column := range table.Columns {
			if strings.ContainsAny(column.Name, ",`\"()#/ \t\r\n") && strings.Contains(text, strings.ToLower(column.Name)) {
				return true
			}
		}
		return false
	})
}
