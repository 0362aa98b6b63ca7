package scan

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Listing the types of a document takes the source superlinear time in one function call, which ignores KILL. So the types of
// a large document are read by their paths, in short queries.
const (
	maximumListedJSONBytes = 512 << 10
	// maximumListedMySQL57ValueCount is lower than maximumMySQL57JSONValueCount, which takes that version minutes.
	maximumListedMySQL57ValueCount = 128
	typeQueryBytes                 = 256 << 10
)

// In a table that is not ordered, each of those queries skips all earlier rows. The limits are therefore higher, and
// apply only up to getMaximumSkippedBytes. maximumMySQL57JSONValueCount applies at any size.
const (
	maximumUnorderedJSONBytes  = 1 << 20
	maximumUnorderedValueCount = 250_000
)

// getMaximumSkippedBytes is higher for a source with readTypesByPathTable, which needs a fiftieth of the queries.
func getMaximumSkippedBytes(server *profile.Profile) int64 {
	if server.HasJSONTable {
		return scale.Divide[int64](16 << 30)
	}
	return 256 << 20
}

// formatValueCountBound returns SQL for an upper bound on the number of values below the root. Each follows a comma or starts a container.
func formatValueCountBound(column string) string {
	return fmt.Sprintf("LENGTH(%[1]s) - LENGTH(REPLACE(REPLACE(REPLACE(%[1]s, ',', ''), '[', ''), '{', ''))", column)
}

// formatUnorderedJSONTypes is formatSmallJSONTypes with the limits of a table that is not ordered.
func formatUnorderedJSONTypes(column string, server *profile.Profile) string {
	sizeFunction := "JSON_STORAGE_SIZE"
	if server.HasLegacyJSON {
		sizeFunction = "LENGTH"
	}
	isLarge := fmt.Sprintf("%s(%s) > %d AND %s > %d", sizeFunction, column, maximumUnorderedJSONBytes, formatValueCountBound(column), maximumUnorderedValueCount)
	return fmt.Sprintf("IF(%s, '%s', %s)", isLarge, tooManyValuesMarker, formatAllJSONTypes(column, server))
}

func formatAllJSONTypes(column string, server *profile.Profile) string {
	if server.HasLegacyJSON {
		return formatMySQL57JSONTypes(column)
	}
	return formatJSONTypes(column)
}

// formatSmallJSONTypes is formatJSONTypes with tooManyValuesMarker as the result for a large document.
func formatSmallJSONTypes(column string, server *profile.Profile) string {
	isLarge := fmt.Sprintf("JSON_STORAGE_SIZE(%s) > %d", column, maximumListedJSONBytes)
	if server.HasLegacyJSON {
		// Counting the values is quadratic too.
		isLarge = fmt.Sprintf("LENGTH(%s) > %d OR %s > %d", column, 64*maximumListedMySQL57ValueCount, formatValueCountBound(column), maximumListedMySQL57ValueCount)
	}
	return fmt.Sprintf("IF(%s, '%s', %s)", isLarge, tooManyValuesMarker, formatAllJSONTypes(column, server))
}

// readDocumentTypes restores the types in the document at position of row, which was parsed from its text. clauses select that row.
func (p *RangeQuery) readDocumentTypes(ctx context.Context, conn *source.Conn, clauses string, row rowcodec.Row, columnIndex int) error {
	root, err := binaryjson.Decode(row[columnIndex])
	if err != nil {
		return err
	}
	var nodes []*binaryjson.Node
	var arguments []byte
	readTypes := func() error {
		var types []string
		err := p.visitRows(ctx, conn, p.newQuery(fmt.Sprintf("CONCAT_WS(',', ''%s)%s", arguments, clauses)), func(cells [][]byte) error {
			types = strings.Split(string(cells[0]), ",")[1:]
			return nil
		})
		if err == nil && types == nil && !IsOrdered(p.Table) {
			err = errTruncatedScan
		} else if err == nil && len(types) != len(nodes) {
			err = fmt.Errorf("key %s of %s: %w", DescribeKey(p.Table, row), p.Table.QualifiedName(), errJSONTypes)
		}
		for i := 0; err == nil && i < len(nodes); i++ {
			err = retypeAndCheckNode(nodes[i], types[i])
		}
		if nodes, arguments = nodes[:0], arguments[:0]; err != nil {
			return err
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	}
	var joinedNodes []pathNode
	column, canJoin := formatColumn(&p.Table.Columns[columnIndex]), conn.Profile().HasJSONTable && !IsOrdered(p.Table)
	visitAmbiguousNodes(&root, column, "$", func(node *binaryjson.Node, document, path string) {
		if err != nil {
			return
		}
		if canJoin && document == column {
			joinedNodes = append(joinedNodes, pathNode{node, path})
			return
		}
		if nodes, arguments = append(nodes, node), fmt.Appendf(arguments, ",JSON_TYPE(%s)", formatExtract(document, path)); len(arguments) >= typeQueryBytes {
			err = readTypes()
		}
	})
	if err == nil && len(nodes) > 0 {
		err = readTypes()
	}
	if err == nil && len(joinedNodes) > 0 {
		err = p.readTypesByPathTable(ctx, conn, "SELECT "+column+clauses, joinedNodes)
	}
	if err == nil {
		row[columnIndex], err = binaryjson.Append(nil, &root)
	}
	return err
}

// readRowAtOffset returns the row that follows offset others in a scan of from, with the types of its large documents.
func (p *RangeQuery) readRowAtOffset(ctx context.Context, conn *source.Conn, from string, offset int64) (row rowcodec.Row, err error) {
	clauses, decoder := fmt.Sprintf("%s LIMIT 1 OFFSET %d", from, offset), newRowDecoder(p.Table, conn.Profile(), nil, formatSmallJSONTypes)
	err = p.visitRows(ctx, conn, p.newQuery(decoder.selectList+clauses), func(cells [][]byte) error {
		decoded, err := decoder.decode(cells)
		row = decoded.Clone()
		return err
	})
	if err == nil && row == nil {
		return nil, errTruncatedScan
	}
	for i := 0; err == nil && i < len(decoder.inexactColumns); i++ {
		err = p.readDocumentTypes(ctx, conn, clauses, row, decoder.inexactColumns[i])
	}
	return row, err
}

func formatExtract(document, path string) string {
	return "JSON_EXTRACT(" + document + "," + catalog.QuoteString(path) + ")"
}

// visitAmbiguousNodes passes each value under node that isTypeAmbiguous to visit. Each node is at path in the SQL value document.
func visitAmbiguousNodes(node *binaryjson.Node, document, path string, visit func(node *binaryjson.Node, document, path string)) {
	if isTypeAmbiguous(node) {
		visit(node, document, path)
	}
	for i := range node.Children {
		switch child := &node.Children[i]; {
		case node.Kind == binaryjson.KindArray:
			visitAmbiguousNodes(child, document, fmt.Sprintf("%s[%d]", path, i), visit)
		case plainKeyPattern.Match(child.Key):
			visitAmbiguousNodes(child, document, fmt.Sprintf(`%s."%s"`, path, child.Key), visit)
		default:
			visitAmbiguousNodes(child, formatExtract(document, path+".*"), fmt.Sprintf("$[%d]", i), visit)
		}
	}
}

// plainKeyPattern matches the keys that every version accepts in a path without an escape.
var plainKeyPattern = regexp.MustCompile(`^[^"\\\x00-\x1f\x{FFFD}]+$`)
