// Package jsonpath parses MySQL's JSON path expressions and follows them through documents.
package jsonpath

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode"

	"github.com/transload/transload/internal/types/binaryjson"
)

// StepKind is the form of one step of a path.
type StepKind uint8

// The forms of steps.
const (
	StepMember      StepKind = iota // .key
	StepElement                     // [n]
	StepAllMembers                  // .*
	StepAllElements                 // [*]
	StepRange                       // [m to n]
	StepDescendants                 // **
)

// Index is an array index, counted from the first element or, as in last-2, from the last.
type Index struct {
	Offset    int
	IsFromEnd bool
}

// Resolve returns the position in an array of the given length. It may be outside the array.
func (i Index) Resolve(length int) int {
	if i.IsFromEnd {
		return length - 1 - i.Offset
	}
	return i.Offset
}

// Step is one step of a path. StepElement uses only First.
type Step struct {
	Kind        StepKind
	Key         []byte
	First, Last Index
}

// Path is the steps after "$".
type Path []Step

// IsSingular reports whether p can match at most one value.
func (p Path) IsSingular() bool {
	return !slices.ContainsFunc(p, func(step Step) bool { return step.Kind != StepMember && step.Kind != StepElement })
}

// FindChild returns the position of the child of node that a member or element step names. If
// there is none, it returns the position at which one would be inserted, or -1 if node is not the
// kind of container that the step applies to.
func (s Step) FindChild(node *binaryjson.Node) (index int, isFound bool) {
	switch {
	case s.Kind == StepMember && node.Kind == binaryjson.KindObject:
		return node.FindMember(s.Key)
	case s.Kind == StepElement && node.Kind == binaryjson.KindArray:
		index = s.First.Resolve(len(node.Children))
		return min(max(index, 0), len(node.Children)), index >= 0 && index < len(node.Children)
	default:
		return -1, false
	}
}

// SyntaxError is an invalid path.
type SyntaxError struct{ Offset int }

func (e *SyntaxError) Error() string {
	return fmt.Sprintf("invalid JSON path near offset %d", e.Offset)
}

// Parse parses a path in UTF-8. The result may alias text.
func Parse(text []byte) (Path, error) {
	p := parser{text: text}
	if !p.consume("$") {
		return nil, &SyntaxError{p.offset}
	}
	var path Path
	for p.skipSpace(); p.offset < len(text); p.skipSpace() {
		step, isValid := p.parseStep()
		if !isValid || len(path) >= binaryjson.MaxDepth {
			return nil, &SyntaxError{p.offset}
		}
		path = append(path, step)
	}
	if len(path) > 0 && path[len(path)-1].Kind == StepDescendants {
		return nil, &SyntaxError{p.offset}
	}
	return path, nil
}

type parser struct {
	text   []byte
	offset int
}

func isSpace(character byte) bool {
	return character == ' ' || (character >= '\t' && character <= '\r')
}

func (p *parser) skipSpace() {
	for p.offset < len(p.text) && isSpace(p.text[p.offset]) {
		p.offset++
	}
}

func (p *parser) consume(token string) bool {
	p.skipSpace()
	if !bytes.HasPrefix(p.text[p.offset:], []byte(token)) {
		return false
	}
	p.offset += len(token)
	return true
}

func (p *parser) parseStep() (step Step, isValid bool) {
	switch {
	case p.consume("**"):
		return Step{Kind: StepDescendants}, !p.consume("*")
	case p.consume("."):
		if p.consume("*") {
			return Step{Kind: StepAllMembers}, true
		}
		step.Key, isValid = p.parseKey()
		return step, isValid
	case p.consume("["):
		step, isValid = p.parseSubscript()
		return step, isValid && p.consume("]")
	default:
		return Step{}, false
	}
}

func (p *parser) parseSubscript() (step Step, isValid bool) {
	if p.consume("*") {
		return Step{Kind: StepAllElements}, true
	}
	step.Kind = StepElement
	if step.First, isValid = p.parseIndex(); !isValid || !p.consume("to") {
		return step, isValid
	}
	// The keyword needs white space on both sides.
	if !isSpace(p.text[p.offset-len("to")-1]) || p.offset == len(p.text) || !isSpace(p.text[p.offset]) {
		return step, false
	}
	step.Kind = StepRange
	step.Last, isValid = p.parseIndex()
	isReversed := step.First.IsFromEnd == step.Last.IsFromEnd && step.First.Resolve(0) > step.Last.Resolve(0)
	return step, isValid && !isReversed
}

func (p *parser) parseIndex() (index Index, isValid bool) {
	if index.IsFromEnd = p.consume("last"); index.IsFromEnd && !p.consume("-") {
		return index, true
	}
	p.skipSpace()
	start := p.offset
	for p.offset < len(p.text) && p.text[p.offset] >= '0' && p.text[p.offset] <= '9' {
		p.offset++
	}
	offset, err := strconv.Atoi(string(p.text[start:p.offset]))
	index.Offset = offset
	return index, err == nil && offset <= math.MaxUint32
}

func (p *parser) parseKey() (key []byte, isValid bool) {
	start := p.offset
	if !p.consume(`"`) {
		for p.offset < len(p.text) && !isSpace(p.text[p.offset]) && bytes.IndexByte([]byte(".[*"), p.text[p.offset]) < 0 {
			p.offset++
		}
		key, isValid = unquote(slices.Concat([]byte(`"`), p.text[start:p.offset], []byte(`"`)))
		return key, isValid && IsIdentifier(key)
	}
	for ; p.offset < len(p.text); p.offset++ {
		switch p.text[p.offset] {
		case '\\':
			p.offset = min(p.offset+1, len(p.text)-1)
		case '"':
			p.offset++
			return unquote(p.text[start:p.offset])
		}
	}
	return nil, false
}

func unquote(quoted []byte) (text []byte, isValid bool) {
	encoded, err := binaryjson.Parse(nil, quoted)
	if err != nil {
		return nil, false
	}
	node, err := binaryjson.Decode(encoded)
	return node.Bytes, err == nil
}

// IsIdentifier reports whether key is an ECMAScript identifier, which a path need not quote.
func IsIdentifier(key []byte) bool {
	for offset, character := range string(key) {
		isStart := unicode.IsLetter(character) || character == '$' || character == '_'
		isPart := unicode.In(character, unicode.Nd, unicode.Mn, unicode.Pc) || character == 0x200c || character == 0x200d
		if !isStart && (offset == 0 || !isPart) {
			return false
		}
	}
	return len(key) > 0
}
