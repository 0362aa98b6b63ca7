package indexkey

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/binder"
)

// IsKeyNotNull implements rowcodec.KeyEvaluator.
func (evaluator) IsKeyNotNull(table *catalog.Table, text string, isStrict bool) bool {
	key := compileKey(table, text)
	return key != nil && binder.IsKeyNotNull(table, key.RowExpression, isStrict)
}
