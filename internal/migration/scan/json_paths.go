package scan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
)

// The source's costs in microseconds. See journal/exact-snapshot-values.md.
const (
	// pathCost is that of JSON_TYPE at one path.
	pathCost = 0.3
	// listingCost and listingCostPerValue are those of formatJSONTypes.
	listingCost         = 5
	listingCostPerValue = 1.5
	// rereadFactor is the cost of reading a row again with that listing, relative to the listing alone.
	rereadFactor = 1.5
)

const (
	// maximumPathCount bounds the paths of a table, and so the size of a query.
	maximumPathCount      = 2000
	maximumPathLength     = 200
	maximumCandidateCount = 1 << 14
	// sampleRowCount is the size of the first range queries of a table with documents, from which the paths are learned.
	sampleRowCount = 256
)

// jsonPaths are the paths at which the documents of a column usually have a value whose text does not show its type.
// Selecting the types at those paths costs the source a tenth of listing them all. A jsonPaths is immutable.
type jsonPaths struct {
	texts       []string
	parsed      []jsonpath.Path
	indexByText map[string]int
	// isProfitable is false if so many documents have other paths that listing all types is cheaper.
	isProfitable bool
	// valueCount is the mean number of values in a document.
	valueCount float64
}

// pathsByColumn has an entry for the position of each JSON column that has been sampled.
type pathsByColumn map[int]*jsonPaths

// countValues returns the mean number of values in the documents of a row.
func (paths pathsByColumn) countValues() (valueCount float64) {
	for _, columnPaths := range paths {
		valueCount += columnPaths.valueCount
	}
	return valueCount
}

func (p *jsonPaths) addPath(text string, parsed jsonpath.Path) {
	p.indexByText[text] = len(p.texts)
	p.texts, p.parsed = append(p.texts, text), append(p.parsed, parsed)
}

func (p *jsonPaths) isUsed() bool { return p != nil && p.isProfitable }

// formatTypes returns an expression for each path. It is NULL if the document lacks the path.
func (p *jsonPaths) formatTypes(column string) (expressions []string) {
	for _, text := range p.texts {
		expressions = append(expressions, "JSON_TYPE("+column+"->"+catalog.QuoteString(text)+")")
	}
	return expressions
}

// isTypeAmbiguous reports whether values of different types have the text of node: any number, and any string that may be a date,
// a time or a binary value. One more type, the opaque VAR_STRING that MySQL 5.7 wrote, has the text of any string.
func isTypeAmbiguous(node *binaryjson.Node) bool {
	if node.Kind != binaryjson.KindString {
		return node.Kind >= binaryjson.KindInt && node.Kind <= binaryjson.KindOpaque
	}
	const shortestTemporalText = "2000-01-01"
	text := node.Bytes
	return len(text) >= len(shortestTemporalText) &&
		(bytes.HasPrefix(text, []byte(opaquePrefix)) || (len(bytes.TrimLeft(text, "0123456789-:. ")) == 0 && bytes.ContainsAny(text, "-:")))
}

func isPlainString(node *binaryjson.Node) bool {
	return node.Kind == binaryjson.KindString && !isTypeAmbiguous(node)
}

func isDecimal(node *binaryjson.Node) bool {
	return node.Kind == binaryjson.KindOpaque && node.FieldType == binaryjson.FieldTypeDecimal
}

// pathStatistics summarize the documents that a pathSampler has seen.
type pathStatistics struct {
	// HitCounts has the number of documents that needed each known path.
	HitCounts []int `json:"hit_counts"`
	// Savings has, for paths that are not known, the cost that knowing them would have avoided.
	Savings map[string]float64 `json:"savings"`
	// TotalCost is that of listing the types of all documents, and MissedCost of those that needed an unknown path.
	TotalCost      float64 `json:"total_cost"`
	MissedCost     float64 `json:"missed_cost"`
	TotalNodeCount int     `json:"total_node_count"`
}

// addStatistics takes those of a sampler with the same known paths.
func (s *pathStatistics) addStatistics(other pathStatistics) {
	for index := range min(len(s.HitCounts), len(other.HitCounts)) {
		s.HitCounts[index] += other.HitCounts[index]
	}
	for path, cost := range other.Savings {
		s.addSaving(path, cost)
	}
	s.TotalCost, s.MissedCost, s.TotalNodeCount = s.TotalCost+other.TotalCost, s.MissedCost+other.MissedCost, s.TotalNodeCount+other.TotalNodeCount
}

func (s *pathStatistics) addSaving(path string, cost float64) {
	if len(s.Savings) < maximumCandidateCount || s.Savings[path] > 0 {
		s.Savings[path] += cost
	}
}

// pathSampler matches the documents of one column in one range query against the known paths, and derives the paths for later range queries.
type pathSampler struct {
	known *jsonPaths
	// needsAllStrings keeps the paths that digests need while a range query is read instead.
	needsAllStrings bool
	pathStatistics

	// The remaining fields describe the current document.
	path         []byte
	missingPaths []string
	missingCount int
}

func newPathSampler(known *jsonPaths, needsAllStrings bool) *pathSampler {
	known = cmp.Or(known, &jsonPaths{})
	return &pathSampler{known: known, needsAllStrings: needsAllStrings, path: []byte("$"),
		pathStatistics: pathStatistics{HitCounts: make([]int, len(known.texts)), Savings: map[string]float64{}}}
}

// samplersByColumn has an entry for the position of each JSON column.
type samplersByColumn map[int]*pathSampler

func (p *RangeQuery) newSamplers() samplersByColumn {
	samplers := samplersByColumn{}
	for columnIndex, column := range p.Table.Columns {
		if isJSON(column) {
			samplers[columnIndex] = newPathSampler(p.paths[columnIndex], p.hasDigest)
		}
	}
	return samplers
}

func isJSON(column catalog.Column) bool { return column.Type.Kind == catalog.KindJSON }

// derivePaths returns the paths for later range queries, after one of rowCount rows.
func (samplers samplersByColumn) derivePaths(rowCount int64) pathsByColumn {
	paths := pathsByColumn{}
	for index, sampler := range samplers {
		paths[index] = sampler.derivePaths(rowCount, maximumPathCount/len(samplers))
	}
	return paths
}

// matchNodes passes each value under node that isSelected to visit, with the index of its path. It notes the paths that have none.
func (s *pathSampler) matchNodes(node *binaryjson.Node, isSelected func(*binaryjson.Node) bool, visit func(node *binaryjson.Node, pathIndex int)) {
	if isSelected(node) {
		if index, isKnown := s.known.indexByText[string(s.path)]; isKnown {
			s.HitCounts[index]++
			visit(node, index)
		} else if s.missingCount++; s.missingCount <= maximumPathCount && len(s.path) <= maximumPathLength {
			s.missingPaths = append(s.missingPaths, string(s.path))
		}
	}
	parentLength := len(s.path)
	for i := range node.Children {
		child := &node.Children[i]
		if len(child.Children) == 0 && !isSelected(child) {
			continue
		}
		if node.Kind == binaryjson.KindArray {
			s.path = append(strconv.AppendInt(append(s.path, '['), int64(i), 10), ']')
		} else {
			key := binaryjson.Node{Kind: binaryjson.KindString, Bytes: child.Key}
			s.path, _ = key.AppendText(append(s.path, '.')) // A string always has a text.
		}
		s.matchNodes(child, isSelected, visit)
		s.path = s.path[:parentLength]
	}
}

func ignoreMatch(*binaryjson.Node, int) {}

// finishDocument reports whether all paths that matchNodes met in root are known.
func (s *pathSampler) finishDocument(root *binaryjson.Node) bool {
	nodeCount := countNodes(root, func(*binaryjson.Node) bool { return true })
	cost := listingCost + listingCostPerValue*float64(nodeCount)
	s.TotalCost, s.TotalNodeCount = s.TotalCost+cost, s.TotalNodeCount+nodeCount
	if s.missingCount == 0 {
		return true
	}
	s.MissedCost += cost
	// A path with an escape, invalid text or an empty key, which MySQL 5.7 rejects, is never sent, so that no document can make a query fail.
	isUnsafe := func(path string) bool {
		return !utf8.ValidString(path) || strings.Contains(path, `\`) || strings.Contains(path, `.""`)
	}
	if len(s.missingPaths) == s.missingCount && !slices.ContainsFunc(s.missingPaths, isUnsafe) {
		for _, path := range s.missingPaths {
			s.addSaving(path, cost/float64(s.missingCount))
		}
	}
	s.missingPaths, s.missingCount = s.missingPaths[:0], 0
	return false
}

func countNodes(node *binaryjson.Node, isCounted func(*binaryjson.Node) bool) (count int) {
	if isCounted(node) {
		count++
	}
	for i := range node.Children {
		count += countNodes(&node.Children[i], isCounted)
	}
	return count
}

// derivePaths returns up to maximumCount paths that each save more than they cost.
func (s *pathSampler) derivePaths(rowCount int64, maximumCount int) *jsonPaths {
	costPerPath := pathCost * float64(rowCount)
	derived := &jsonPaths{indexByText: map[string]int{}, valueCount: float64(s.TotalNodeCount) / float64(rowCount)}
	addPath := func(text string) bool {
		parsed, err := jsonpath.Parse([]byte(text))
		if err != nil || len(derived.texts) >= maximumCount {
			return false
		}
		derived.addPath(text, parsed)
		return true
	}
	for index, text := range s.known.texts {
		// A small range query is no evidence that a path has become rare.
		if rowCount < sampleRowCount || float64(s.HitCounts[index])*rereadFactor*s.TotalCost/float64(rowCount) >= costPerPath {
			addPath(text)
		}
	}
	missedCost := s.MissedCost
	for _, text := range slices.Sorted(maps.Keys(s.Savings)) {
		if rereadFactor*s.Savings[text] > costPerPath && addPath(text) {
			missedCost -= s.Savings[text]
		}
	}
	derived.isProfitable = costPerPath*float64(len(derived.texts))+rereadFactor*missedCost < s.TotalCost
	return derived
}
