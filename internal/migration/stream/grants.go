package stream

import (
	"context"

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
