package scan

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/types/binaryjson"
)

// The text of a document does not show the types of its values, so checkValue cannot notice a wrong one.

// checkTypes returns an error unless the result of appendDocument, which was exact, has the types that cells report.
func (d jsonDecoder) checkTypes(document []byte, cells [][]byte) error {
	types := cells[2:]
	return binaryjson.VisitDocument(document, func(root *binaryjson.Node) error {
		if !d.usesPaths() {
			return checkListedTypes(root, string(types[0]))
		}
		for index, path := range d.sampler.known.parsed {
			if types[index] == nil {
				continue
			}
			if node := path.FindSingle(root); node != nil {
				if err := checkNodeType(node, string(types[index])); err != nil {
					return fmt.Errorf("JSON value at %s: %w", d.sampler.known.texts[index], err)
				}
			}
		}
		return nil
	})
}

// checkListedTypes compares root with the result of formatJSONTypes or formatMySQL57JSONTypes.
func checkListedTypes(root *binaryjson.Node, types string) error {
	needsEntry := func(node *binaryjson.Node) bool {
		return node.Kind == binaryjson.KindOpaque || node.Kind == binaryjson.KindUint
	}
	nodes, unlistedCount := []*binaryjson.Node{root}, countNodes(root, needsEntry)
	if strings.Contains(types, ",") {
		nodes = listNodes(root)
	}
	for entry := range strings.SplitSeq("0:"+types, ",") {
		ordinalText, typeName, _ := strings.Cut(entry, ":")
		ordinal, err := strconv.Atoi(ordinalText)
		if err != nil || ordinal < 0 || ordinal >= len(nodes) {
			return errJSONTypes
		}
		if err := checkNodeType(nodes[ordinal], typeName); err != nil {
			return fmt.Errorf("JSON value %d: %w", ordinal, err)
		}
		if needsEntry(nodes[ordinal]) {
			unlistedCount--
		}
	}
	if unlistedCount != 0 {
		return errJSONTypes
	}
	return nil
}

// checkNodeType returns an error unless JSON_TYPE of node is typeName. The text of a binary value has its exact type, which checkValue covers.
func checkNodeType(node *binaryjson.Node, typeName string) error {
	isBinary := func(name string) bool { return name == "BLOB" || name == "BIT" || name == "OPAQUE" }
	if actual := getTypeName(node); actual != typeName && (!isBinary(actual) || !isBinary(typeName)) {
		// The copy lets the callers keep typeName on the stack.
		return fmt.Errorf("the source sent the type %s, and the decoded value has the type %s", strings.Clone(typeName), actual)
	}
	return nil
}

// retypeAndCheckNode is retypeNode for a document whose types arrive apart from its text.
func retypeAndCheckNode(node *binaryjson.Node, typeName string) error {
	if err := retypeNode(node, typeName); err != nil {
		return err
	}
	return checkNodeType(node, typeName)
}
