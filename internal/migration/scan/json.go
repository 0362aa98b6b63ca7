package scan

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL has no way to select a stored JSON document, and its text does not tell DECIMAL from DOUBLE,
// unsigned from signed, or temporal and binary values from strings. So the query also lists the
// values of those types as ",ordinal:TYPE" after the type of the root. JSON_EXTRACT numbers the
// members of all objects in preorder, and then the elements of all arrays in preorder.
const jsonTypesFormat = "CONCAT(JSON_TYPE(%[1]s), IFNULL((SELECT GROUP_CONCAT(',', j.n, ':', JSON_TYPE(j.v) SEPARATOR '') " +
	"FROM JSON_TABLE(JSON_EXTRACT(%[1]s, '$**.*', '$**[*]'), '$[*]' COLUMNS (n FOR ORDINALITY, v JSON PATH '$')) AS j " +
	"WHERE JSON_TYPE(j.v) NOT IN ('STRING', 'INTEGER', 'OBJECT', 'ARRAY', 'DOUBLE', 'BOOLEAN', 'NULL')), ''))"

func formatJSONTypes(column string) string { return fmt.Sprintf(jsonTypesFormat, column) }

var errJSONTypes = errors.New("JSON types that the source reported do not match the document")

// opaquePrefix starts the text of a binary value.
const opaquePrefix = "base64:type"

// jsonDecoder restores the stored documents of one column.
type jsonDecoder struct {
	// sampler is nil if the documents are not sampled.
	sampler *pathSampler
}

// typesFormatter returns SQL for the list of a document's types, or for tooManyValuesMarker, which leaves them to readDocumentTypes.
type typesFormatter func(column string, server *profile.Profile) string

// formatCells returns the expressions that appendDocument reads.
func (d jsonDecoder) formatCells(column string, server *profile.Profile, formatTypes typesFormatter) []string {
	storedSize := "JSON_STORAGE_SIZE(" + column + ")"
	if server.HasLegacyJSON {
		storedSize = "NULL"
	}
	if d.usesPaths() {
		return append([]string{column, storedSize}, d.sampler.known.formatTypes(column)...)
	}
	return []string{column, storedSize, formatTypes(column, server)}
}

func (d jsonDecoder) usesPaths() bool { return d.sampler != nil && d.sampler.known.isUsed() }

// appendDocument appends the binary document. It is not exact if cells lack the type of a value.
func (d jsonDecoder) appendDocument(dst []byte, cells [][]byte) (document []byte, isExact bool, err error) {
	text, storedSize, types := cells[0], cells[1], cells[2:]
	err = binaryjson.VisitOutput(text, func(root *binaryjson.Node) (err error) {
		isExact = true
		retype := ignoreMatch
		if d.usesPaths() {
			retype = func(node *binaryjson.Node, pathIndex int) {
				isExact = isExact && types[pathIndex] != nil && retypeNode(node, string(types[pathIndex])) == nil
			}
		} else if string(types[0]) == tooManyValuesMarker {
			isExact = false
		} else if err := applyListedTypes(root, types[0]); err != nil {
			return err
		}
		if d.sampler != nil {
			d.sampler.matchNodes(root, isTypeAmbiguous, retype)
		}
		if document, err = binaryjson.Append(dst, root); err != nil || d.sampler == nil {
			return err
		}
		// An opaque VAR_STRING is one byte longer than a string, so an equal size rules it out. That needs the size of
		// all other values, and the text does not show that of a DECIMAL. retypeNode refuses the type.
		if size, _ := strconv.Atoi(string(storedSize)); d.sampler.needsAllStrings || size != len(document)-len(dst) || countNodes(root, isDecimal) > 0 {
			d.sampler.matchNodes(root, isPlainString, retype)
		}
		isExact = (d.sampler.finishDocument(root) || !d.usesPaths()) && isExact
		return nil
	})
	return document, isExact, err
}

// applyListedTypes applies the result of formatJSONTypes.
func applyListedTypes(root *binaryjson.Node, types []byte) error {
	if string(types) == "OBJECT" || string(types) == "ARRAY" {
		return nil
	}
	nodes := listNodes(root)
	for entry := range strings.SplitSeq("0:"+string(types), ",") {
		ordinalText, typeName, _ := strings.Cut(entry, ":")
		ordinal, err := strconv.Atoi(ordinalText)
		if err != nil || ordinal < 0 || ordinal >= len(nodes) {
			return errJSONTypes
		}
		if err := retypeNode(nodes[ordinal], typeName); err != nil {
			return fmt.Errorf("JSON value %d of type %s: %w", ordinal, typeName, err)
		}
	}
	return nil
}

// formatJSONEncoding returns the fields of a document in a digest.
func formatJSONEncoding(column string, paths *jsonPaths) []string {
	if paths.isUsed() {
		return slices.Concat([]string{column}, paths.formatTypes(column), []string{"IF(ISNULL(" + column + "), NULL, ';')"})
	}
	return []string{column, "CONCAT(" + formatJSONTypes(column) + ", ',;')"}
}

// appendJSONEncoding appends what formatJSONEncoding returns for document and the paths of sampler.
// isComplete is false if those paths omit a value whose text does not show its type.
func appendJSONEncoding(dst, document []byte, sampler *pathSampler) (_ []byte, isComplete bool, err error) {
	err = binaryjson.VisitDocument(document, func(root *binaryjson.Node) (err error) {
		if dst, err = root.AppendText(dst); err != nil {
			return err
		}
		sampler.matchNodes(root, func(node *binaryjson.Node) bool { return node.Kind == binaryjson.KindString || isTypeAmbiguous(node) }, ignoreMatch)
		isComplete = sampler.finishDocument(root) || !sampler.known.isUsed()
		if !sampler.known.isUsed() {
			dst = appendListedTypes(dst, root)
			return nil
		}
		for _, path := range sampler.known.parsed {
			if node := path.FindSingle(root); node != nil {
				dst = append(append(dst, ','), getTypeName(node)...)
			}
		}
		return nil
	})
	return append(dst, ",;"...), isComplete, err
}

func getTypeName(node *binaryjson.Node) string {
	return sqlvalue.JSONTypeNames[sqlvalue.GetJSONType(node)]
}

// appendListedTypes appends a comma and what formatJSONTypes returns for root.
func appendListedTypes(dst []byte, root *binaryjson.Node) []byte {
	for ordinal, node := range listNodes(root) {
		if ordinal == 0 {
			dst = append(append(dst, ','), getTypeName(node)...)
		} else if node.Kind == binaryjson.KindOpaque || node.Kind == binaryjson.KindUint {
			dst = fmt.Appendf(dst, ",%d:%s", ordinal, getTypeName(node))
		}
	}
	return dst
}

// listNodes returns the values of a document by their ordinal in formatJSONTypes.
func listNodes(root *binaryjson.Node) []*binaryjson.Node {
	return listChildren(listChildren([]*binaryjson.Node{root}, root, binaryjson.KindObject), root, binaryjson.KindArray)
}

// listChildren appends the children of every container of the given kind under node, in preorder.
func listChildren(nodes []*binaryjson.Node, node *binaryjson.Node, kind binaryjson.Kind) []*binaryjson.Node {
	if node.Kind == kind {
		for i := range node.Children {
			nodes = append(nodes, &node.Children[i])
		}
	}
	for i := range node.Children {
		nodes = listChildren(nodes, &node.Children[i], kind)
	}
	return nodes
}

func retypeNode(node *binaryjson.Node, typeName string) error {
	switch typeName {
	case "STRING", "INTEGER", "OBJECT", "ARRAY", "BOOLEAN", "NULL":
		return nil
	case "DOUBLE":
		return retypeDouble(node)
	case "UNSIGNED INTEGER":
		if node.Kind != binaryjson.KindInt && node.Kind != binaryjson.KindUint {
			return errJSONTypes
		}
		node.Kind = binaryjson.KindUint
		return nil
	case "DECIMAL":
		return retypeDecimal(node)
	}
	if node.Kind != binaryjson.KindString {
		return errJSONTypes
	}
	switch typeName {
	case "TIME":
		duration, err := scalar.ParseTime(node.Bytes)
		setPackedTime(node, binaryjson.FieldTypeTime, scalar.PackTime(duration))
		return err
	case "DATE":
		return retypeDateTime(node, binaryjson.FieldTypeDate)
	case "DATETIME":
		return retypeDateTime(node, binaryjson.FieldTypeDateTime)
	case "TIMESTAMP":
		return retypeDateTime(node, binaryjson.FieldTypeTimestamp)
	default:
		return retypeOpaque(node)
	}
}

// retypeDouble converts a number that MySQL 5.7 has printed without a fraction.
func retypeDouble(node *binaryjson.Node) error {
	if node.Kind == binaryjson.KindDouble {
		return nil
	}
	text, textError := node.AppendText(nil)
	number, err := strconv.ParseFloat(string(text), 64)
	if textError != nil || err != nil {
		return errJSONTypes
	}
	node.Kind, node.Bits = binaryjson.KindDouble, math.Float64bits(number)
	return nil
}

func retypeDecimal(node *binaryjson.Node) error {
	text, err := node.AppendText(nil)
	if err != nil {
		return err
	}
	integerDigits, fractionDigits, _ := bytes.Cut(bytes.TrimPrefix(text, []byte("-")), []byte("."))
	precision, scale := len(integerDigits)+len(fractionDigits), len(fractionDigits)
	if precision > scalar.MaxDecimalPrecision {
		return scalar.ErrRange
	}
	content, isRounded, err := scalar.AppendDecimal([]byte{byte(precision), byte(scale)}, text, precision, scale)
	if err != nil || isRounded {
		return errJSONTypes
	}
	node.Kind, node.FieldType, node.Bytes = binaryjson.KindOpaque, binaryjson.FieldTypeDecimal, content
	return nil
}

func retypeDateTime(node *binaryjson.Node, fieldType byte) error {
	value, err := scalar.ParseDateTime(node.Bytes)
	setPackedTime(node, fieldType, value.Pack())
	return err
}

func setPackedTime(node *binaryjson.Node, fieldType byte, packed int64) {
	node.Kind, node.FieldType, node.Bytes = binaryjson.KindOpaque, fieldType, binary.LittleEndian.AppendUint64(nil, uint64(packed))
}

// retypeOpaque decodes "base64:typeN:content".
func retypeOpaque(node *binaryjson.Node) error {
	rest, hasPrefix := strings.CutPrefix(string(node.Bytes), opaquePrefix)
	typeText, contentText, _ := strings.Cut(rest, ":")
	fieldType, typeError := strconv.ParseUint(typeText, 10, 8)
	content, contentError := base64.StdEncoding.DecodeString(contentText)
	if !hasPrefix || typeError != nil || contentError != nil {
		return errJSONTypes
	}
	node.Kind, node.FieldType, node.Bytes = binaryjson.KindOpaque, byte(fieldType), content
	return nil
}
