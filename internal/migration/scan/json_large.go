package scan

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Listing the types of a document takes the source superlinear time in one function call, which ignores KILL. So in a table whose rows can
// be selected by key, the types of a large document are read by their paths, in short queries.
const (
	maximumListedJSONBytes = 512 << 10
	// maximumListedMySQL57ValueCount is lower than maximumMySQL57JSONValueCount, which takes that version minutes.
	maximumListedMySQL57ValueCount = 128
	typeQueryBytes                 = 256 << 10
)

// formatSmallJSONTypes is formatJSONTypes with tooManyValuesMarker as the result for a large document.
func formatSmallJSONTypes(column string, dialect source.Dialect) string {
	isLarge, types := fmt.Sprintf("JSON_STORAGE_SIZE(%s) > %d", column, maximumListedJSONBytes), formatJSONTypes(column)
	if dialect == source.MySQL57 {
		// Counting the values is quadratic too, and each but the first follows a comma or starts a container.
		isLarge = fmt.Sprintf("LENGTH(%[1]s) - LENGTH(REPLACE(REPLACE(REPLACE(%[1]s, ',', ''), '[', ''), '{', '')) > %d", column, maximumListedMySQL57ValueCount)
		isLarge, types = fmt.Sprintf("LENGTH(%s) > %d OR %s", column, 64*maximumListedMySQL57ValueCount, isLarge), formatMySQL57JSONTypes(column)
	}
	return fmt.Sprintf("IF(%s, '%s', %s)", isLarge, tooManyValuesMarker, types)
}

// readDocumentTypes restores the types in the document at position of row, which was parsed from its text.
func (p *RangeQuery) readDocumentTypes(ctx context.Context, conn *source.Conn, row rowcodec.Row, position int) error {
	clauses, err := formatLookup(p.Table, []Bound{NewBound(p.Table, row)})
	if err != nil {
		return err
	}
	root, err := binaryjson.Decode(row[position])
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
		if err == nil && len(types) != len(nodes) {
			err = fmt.Errorf("key %s of %s: %w", DescribeKey(p.Table, row), p.Table.QualifiedName(), errJSONTypes)
		}
		for i := 0; err == nil && i < len(nodes); i++ {
			err = retypeNode(nodes[i], types[i])
		}
		if nodes, arguments = nodes[:0], arguments[:0]; err != nil {
			return err
		}
		return p.snapshot.FinishRead(ctx, conn, p.Table)
	}
	visitAmbiguousNodes(&root, formatColumn(&p.Table.Columns[position]), "$", func(node *binaryjson.Node, expression string) {
		if err != nil {
			return
		}
		if nodes, arguments = append(nodes, node), fmt.Appendf(arguments, ",JSON_TYPE(%s)", expression); len(arguments) >= typeQueryBytes {
			err = readTypes()
		}
	})
	if err == nil && len(nodes) > 0 {
		err = readTypes()
	}
	if err == nil {
		row[position], err = binaryjson.Append(nil, &root)
	}
	return err
}

// visitAmbiguousNodes passes each value under node that isTypeAmbiguous to visit, with SQL that selects it. node is at path in the SQL value document.
func visitAmbiguousNodes(node *binaryjson.Node, document, path string, visit func(node *binaryjson.Node, expression string)) {
	formatExtract := func(path string) string { return "JSON_EXTRACT(" + document + "," + catalog.QuoteString(path) + ")" }
	if isTypeAmbiguous(node) {
		visit(node, formatExtract(path))
	}
	for i := range node.Children {
		switch child := &node.Children[i]; {
		case node.Kind == binaryjson.KindArray:
			visitAmbiguousNodes(child, document, fmt.Sprintf("%s[%d]", path, i), visit)
		case plainKeyPattern.Match(child.Key):
			visitAmbiguousNodes(child, document, fmt.Sprintf(`%s."%s"`, path, child.Key), visit)
		default:
			visitAmbiguousNodes(child, formatExtract(path+".*"), fmt.Sprintf("$[%d]", i), visit)
		}
	}
}

// plainKeyPattern matches the keys that every version accepts in a path without an escape.
var plainKeyPattern = regexp.MustCompile(`^[^"\\\x00-\x1f\x{FFFD}]+$`)
