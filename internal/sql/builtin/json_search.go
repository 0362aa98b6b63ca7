package builtin

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"fmt"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var jsonSearchDefinitions = map[string]definition{
	"json_search": {3, anyCount, bindJSONSearch},
	"json_pretty": {1, 1, bindJSONPretty},
}

func bindJSONPretty(b *binder) *Function {
	return newStrict(typeJSONResultText, func(c *Call) datum {
		document := c.getJSON(b.name, 0)
		if c.HasFailed() {
			return nil
		}
		// A line has two bytes of indentation for each level.
		text := c.ToUTF8(value{Type: sqlvalue.TypeJSON, Datum: document})
		if !c.fitsPacket(b.name, len(text)+2*getDepth(document.GetRoot(&c.Context))*(strings.Count(text, ",")+1)) || c.HasFailed() {
			return nil
		}
		var indented bytes.Buffer
		c.FailWith(json.Indent(&indented, sqlvalue.ViewBytes(text), "", "  "))
		return indented.String()
	})
}

// getSearchesAll reads the argument 'one' or 'all'.
func (c *Call) getSearchesAll(name string, index int) bool {
	isAll := strings.EqualFold(c.getUTF8(index), "all")
	if !isAll && !strings.EqualFold(c.getUTF8(index), "one") {
		c.Fail(sqlerror.JSONBadOneOrAllArgument, "The oneOrAll argument to %s may take these values: 'one' or 'all'.", name)
	}
	return isAll
}

func bindJSONSearch(b *binder) *Function {
	const patternIndex, escapeIndex, firstPathIndex = 2, 3, 4
	if len(b.arguments) > escapeIndex && !b.arguments[escapeIndex].IsConstant {
		b.Fail(sqlerror.WrongArguments, "Incorrect arguments to ESCAPE")
	}
	// The strings of the document are literals in utf8mb4_bin.
	collation := b.mergeCollations(true, typeJSONResultText, b.types[patternIndex]).Collation
	b.recordCollation(collation)
	if collation.CharsetName() != "utf8mb4" {
		return b.reject("JSON_SEARCH for a string in the character set %s", collation.CharsetName())
	}
	return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
		root := c.getRoot(b.name, 0)
		if root == nil || c.get(1).IsNull() {
			return nil
		}
		searchesAll, hasPaths := c.getSearchesAll(b.name, 1), c.count() > firstPathIndex
		if hasPaths { // The search identifies a value by its address, so no two may share one.
			root = new(cloneTree(*root))
		}
		var starts []searchStart
		for i := firstPathIndex; i < c.count(); i++ {
			path, isValid := c.getPath(i, false)
			if !isValid {
				return nil
			}
			for _, found := range path.FindWithoutWrapping(root) {
				starts = append(starts, searchStart{found, formatPathFromEnd(path)})
			}
		}
		if c.HasFailed() || c.get(patternIndex).IsNull() {
			return nil
		}
		pattern, paths := c.getLikePattern(patternIndex, escapeIndex, collation), map[*node][]byte{}
		totalSize := 0
		var found []node
		visitStrings(root, append(make([]byte, 0, 256), '$'), func(text *node, path []byte) {
			isComplete := !searchesAll && len(found) > 0
			if isComplete || c.shouldStop() || !pattern.match(sqlvalue.ViewString(text.Bytes)) || !c.fitsPacket(b.name, len(path)) {
				return
			}
			// listFoundPaths makes a second copy.
			switch totalSize += 2 * len(path); {
			case !c.FitsMemory(totalSize):
			case hasPaths:
				paths[text] = bytes.Clone(path)
			default:
				found = append(found, node{Kind: binaryjson.KindString, Bytes: bytes.Clone(path)})
			}
		})
		switch found = append(found, listFoundPaths(starts, paths)...); {
		case len(found) == 0:
			return nil
		case len(found) == 1 || !searchesAll:
			return sqlvalue.NewJSON(found[0])
		default:
			return sqlvalue.NewJSON(newArray(found...))
		}
	})
}

// searchStart is a value below which JSON_SEARCH searches.
type searchStart struct {
	node *node
	// path is nil unless it replaces the start of the paths in the result.
	path []byte
}

// formatPathFromEnd returns the text of a path without wildcards that counts from the end of an array, and otherwise nil. MySQL
// repeats such a path in the result.
func formatPathFromEnd(path jsonpath.Path) []byte {
	if !path.IsSingular() || !slices.ContainsFunc(path, func(s jsonpath.Step) bool { return s.First.IsFromEnd }) {
		return nil
	}
	text := []byte("$")
	for _, current := range path {
		switch {
		case current.Kind == jsonpath.StepMember:
			text = appendMemberStep(text, current.Key)
		case !current.First.IsFromEnd:
			text = fmt.Appendf(text, "[%d]", current.First.Offset)
		case current.First.Offset == 0:
			text = append(text, "[last]"...)
		default:
			text = fmt.Appendf(text, "[last-%d]", current.First.Offset)
		}
	}
	return text
}

// listFoundPaths returns the distinct paths of the matches below starts. paths maps each match in the document to its path.
func listFoundPaths(starts []searchStart, paths map[*node][]byte) (found []node) {
	isListed := map[string]bool{}
	for _, start := range starts {
		visitStrings(start.node, start.path, func(text *node, pathFromStart []byte) {
			path, isMatch := paths[text]
			if isMatch && start.path != nil {
				path = bytes.Clone(pathFromStart)
			}
			if isMatch && !isListed[string(path)] {
				found, isListed[string(path)] = append(found, node{Kind: binaryjson.KindString, Bytes: path}), true
			}
		})
	}
	return found
}

func appendMemberStep(path, key []byte) []byte {
	if path = append(path, '.'); jsonpath.IsIdentifier(key) {
		return append(path, key...)
	}
	path, _ = (&node{Kind: binaryjson.KindString, Bytes: key}).AppendText(path) // A string has no error.
	return path
}

// visitStrings calls visit for each string in n, with its path. path is that of n, and is overwritten beyond its length.
func visitStrings(n *node, path []byte, visit func(text *node, path []byte)) {
	if n.Kind == binaryjson.KindString {
		visit(n, path)
	}
	for i := range n.Children {
		if child := &n.Children[i]; n.Kind == binaryjson.KindArray {
			visitStrings(child, append(strconv.AppendInt(append(path, '['), int64(i), 10), ']'), visit)
		} else if child.Kind == binaryjson.KindString || isContainer(child) {
			visitStrings(child, appendMemberStep(path, child.Key), visit)
		}
	}
}
