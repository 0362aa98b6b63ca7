package scan

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/binaryjson"
)

// maximumPathTableBytes bounds the time in which the source builds a table of paths, and ignores KILL.
const maximumPathTableBytes = 4 << 20

// pathNode is a value of a document, and its path from the root.
type pathNode struct {
	node *binaryjson.Node
	path string
}

// readTypesByPathTable restores the types of nodes, which belong to the document that the query documentQuery selects.
// Each query joins that document with a table of paths, so the source finds it once for some hundred thousand values.
func (p *RangeQuery) readTypesByPathTable(ctx context.Context, conn *source.Conn, documentQuery string, nodes []pathNode) error {
	row, err := conn.QueryRow(ctx, "SELECT @@max_allowed_packet", 1)
	if err != nil {
		return err
	}
	packetBytes, err := strconv.Atoi(row[0])
	// Escapes for JSON and SQL make a path up to seven times as long.
	limit := min(packetBytes/8, maximumPathTableBytes)
	for len(nodes) > 0 && err == nil {
		count := 0
		for byteCount := 0; count < len(nodes) && byteCount < limit; count++ {
			byteCount += len(nodes[count].path)
		}
		err, nodes = p.readTypesOfPaths(ctx, conn, documentQuery, nodes[:count]), nodes[count:]
	}
	return err
}

func (p *RangeQuery) readTypesOfPaths(ctx context.Context, conn *source.Conn, documentQuery string, nodes []pathNode) error {
	paths := make([]string, len(nodes))
	for index := range nodes {
		paths[index] = nodes[index].path
	}
	encoded, _ := json.Marshal(paths) // Strings always encode.
	query := p.newQuery(fmt.Sprintf("p.ordinal, JSON_TYPE(JSON_EXTRACT(d.document, p.path)) FROM (%s) AS d (document) STRAIGHT_JOIN JSON_TABLE(%s, '$[*]' "+
		"COLUMNS (ordinal FOR ORDINALITY, path LONGTEXT CHARACTER SET utf8mb4 PATH '$')) AS p", documentQuery, catalog.QuoteString(string(encoded))))
	typeCount := 0
	if err := p.visitRows(ctx, conn, query, func(cells [][]byte) error {
		ordinal, err := strconv.Atoi(string(cells[0]))
		if typeCount++; err != nil || ordinal < 1 || ordinal > len(nodes) {
			return errJSONTypes
		}
		return retypeAndCheckNode(nodes[ordinal-1].node, string(cells[1]))
	}); err != nil {
		return err
	}
	if typeCount != len(nodes) {
		return errTruncatedScan
	}
	return p.ddlCheck.FinishRead(ctx, conn)
}
