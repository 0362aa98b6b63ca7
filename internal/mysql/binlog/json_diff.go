package binlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Operations of a JSON diff.
const (
	diffReplace = 0
	diffInsert  = 1
	diffRemove  = 2
)

// ApplyJSONDiffs returns document after the diffs that binlog_row_value_options=PARTIAL_JSON
// logs. It modifies neither argument. A diff that does not fit the document is an error.
func ApplyJSONDiffs(document, diffs rowcodec.Value) (rowcodec.Value, error) {
	if document == nil {
		return nil, errors.New("apply JSON diff: the stored document is NULL")
	}
	root, err := binaryjson.Decode(document)
	if err != nil {
		return nil, fmt.Errorf("apply JSON diff: %w", err)
	}
	for fields := (cursor{data: diffs}); len(fields.data) > 0; {
		operation, pathText := fields.readUint(1), fields.readPackedString()
		var value binaryjson.Node
		if operation != diffRemove {
			value, err = binaryjson.Decode(fields.readPackedString())
		}
		path, pathErr := jsonpath.Parse(pathText)
		if fields.isInvalid || err != nil || pathErr != nil || operation > diffRemove {
			return nil, newCorruptError("JSON diff with operation %d and path %.200q is malformed", operation, pathText)
		}
		if !applyJSONDiff(&root, operation, path, value) {
			return nil, fmt.Errorf("apply JSON diff: path %.200q of operation %d does not fit the stored document", pathText, operation)
		}
	}
	return binaryjson.Append(nil, &root)
}

// applyJSONDiff follows path exactly: unlike SQL's JSON functions, it never treats a scalar as an array.
func applyJSONDiff(node *binaryjson.Node, operation uint64, path jsonpath.Path, value binaryjson.Node) (isApplied bool) {
	if len(path) == 0 {
		value.Key = node.Key
		*node = value
		return operation == diffReplace
	}
	index, isFound := path[0].FindChild(node)
	switch {
	case len(path) > 1 || operation == diffReplace:
		return isFound && applyJSONDiff(&node.Children[index], operation, path[1:], value)
	case operation == diffRemove && isFound:
		node.Children = slices.Delete(node.Children, index, index+1)
		return true
	case operation == diffInsert && index >= 0 && (!isFound || node.Kind == binaryjson.KindArray):
		value.Key = path[0].Key
		node.Children = slices.Insert(slices.Clip(node.Children), index, value)
		return true
	default:
		return false
	}
}
