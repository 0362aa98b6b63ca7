package engine

import (
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
)

// minSharedExpressionLength is the length of text from which sessions share a compiled expression. The condition of 25,000 values of
// LIST partitions takes 100 ms to compile, and tens of megabytes.
const minSharedExpressionLength = 4 << 10

// sharedExpressions caches the long expressions of table definitions for all sessions, until the catalog changes.
type sharedExpressions struct {
	// mutex is held during a compilation, so that sessions which connect together compile an expression once.
	mutex          sync.Mutex
	catalogVersion uint64
	entries        map[sharedExpressionKey]*dml.RowExpression
}

type sharedExpressionKey struct {
	compiledTableKey
	mysqlVersion int
	text         string
}

// getRowExpression is compileRowExpression with the cache of the engine.
func (s *Session) getRowExpression(ctx *expression.Context, table *catalog.Table, text string) (*dml.RowExpression, error) {
	if len(text) < minSharedExpressionLength || table.IsTemporary() {
		return s.compileRowExpression(ctx, table, text)
	}
	shared, key := &s.engine.longExpressions, sharedExpressionKey{s.newCompiledTableKey(table), ctx.MySQLVersion, text}
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if version := s.statement.catalog.Version; shared.entries == nil || version > shared.catalogVersion {
		shared.catalogVersion, shared.entries = version, map[sharedExpressionKey]*dml.RowExpression{}
	}
	if shared.entries[key] == nil {
		compiled, err := s.compileRowExpression(ctx, table, text)
		if err != nil {
			return nil, err
		}
		shared.entries[key] = compiled
	}
	return shared.entries[key], nil
}
