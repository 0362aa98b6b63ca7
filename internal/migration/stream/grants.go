package stream

import (
	"context"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
)

// escapeGrantedDatabase makes the database name of a GRANT or REVOKE literal if the source has partial_revokes, which the binlog does not show.
func (r *resolver) escapeGrantedDatabase(ctx context.Context, session accounts.Session, text string) (string, error) {
	escaped := source.EscapeGrantedDatabase(text, session.Database, session.Mode)
	if escaped == text {
		return text, nil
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
