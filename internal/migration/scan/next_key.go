package scan

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// NextKeyQuery asks for the first key of Table, which IsOrdered, from Start on. A nil Start precedes every key.
type NextKeyQuery struct {
	Table *catalog.Table
	Start Bound
	// SkippedRowCount is 1 if Start is the key of a row, and its successor is requested.
	SkippedRowCount int
}

// ReadNextKeys returns the result of each query in one round trip. It is nil if the table has no such row.
// isFailed marks the queries that the source has rejected, as it may during DDL.
func ReadNextKeys(ctx context.Context, conn *source.Conn, queries []NextKeyQuery) (keys []Bound, isFailed []bool, _ error) {
	texts, decoders := make([]string, len(queries)), make([]*decoder, len(queries))
	for i, query := range queries {
		clauses, err := formatClauses(query.Table, Range{Lower: query.Start}, false)
		if err != nil {
			return nil, nil, err
		}
		decoders[i] = newDecoder(query.Table, listIndexColumns(query.Table.Primary), conn.Dialect(), nil, formatAllJSONTypes)
		texts[i] = fmt.Sprintf("SELECT /*+ %s */ %s%s LIMIT 1 OFFSET %d", source.TimeLimitHint, decoders[i].selectList, clauses, query.SkippedRowCount)
	}
	results, err := conn.QueryPipelined(ctx, texts)
	if err != nil {
		return nil, nil, err
	}
	keys, isFailed = make([]Bound, len(queries)), make([]bool, len(queries))
	for i, result := range results {
		if isFailed[i] = result.Err != nil; isFailed[i] || len(result.Rows) == 0 {
			continue
		}
		var cells [][]byte
		for _, text := range result.Rows[0] {
			cells = append(cells, []byte(text))
		}
		row, err := decoders[i].decode(cells)
		if err != nil {
			return nil, nil, err
		}
		keys[i] = NewBound(queries[i].Table, row)
	}
	return keys, isFailed, nil
}
