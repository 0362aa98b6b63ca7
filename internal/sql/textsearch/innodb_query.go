package textsearch

import (
	"bytes"
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	maxNestingDepth    = 32
	maxPhraseWordCount = 128
)

// operator is the character that precedes an operand in boolean mode.
type operator byte

const (
	operatorNone     operator = 0
	operatorRequire  operator = '+'
	operatorExclude  operator = '-'
	operatorNegate   operator = '~'
	operatorDecrease operator = '<'
	operatorIncrease operator = '>'
)

// node is a *term, a *phrase or a *list.
type node interface{ isNode() }

type phrase struct {
	// indexedKeys has the words that can have entries, and keys all words from the first of those on.
	indexedKeys, keys []string
	// distance is 0 unless the words may be in any order within that many words.
	distance uint64
}

// list is a sequence of operands, or one operand with its operator.
type list struct {
	operator operator
	operands []node
	// isGroup marks parentheses, whose operands have a result of their own.
	isGroup bool
}

func (*term) isNode()   {}
func (*phrase) isNode() {}
func (*list) isNode()   {}

// tokenKind is an operator's character, or one of the constants.
type tokenKind byte

const (
	tokenEnd tokenKind = iota
	tokenTerm
	tokenNumber
	tokenPhrase
)

func (k tokenKind) String() string {
	if k > tokenPhrase {
		return "'" + string(rune(k)) + "'"
	}
	return [...]string{"$end", "FTS_TERM", "FTS_NUMB", "FTS_TEXT"}[k]
}

// parser keeps its first error, after which it is at the end of the text.
type parser struct {
	*vocabulary
	kind      tokenKind
	token     []byte
	remaining []byte
	err       error
}

// parseInnoDB returns nil if the query has no word.
func (v *vocabulary) parseInnoDB(text []byte) (root *list, _ error) {
	p := &parser{vocabulary: v, remaining: text}
	p.advance()
	if root = p.parseList(0); p.kind != tokenEnd {
		p.failSyntax(", expecting $end")
	}
	return root, p.err
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err, p.kind, p.remaining = err, tokenEnd, nil
	}
}

func (p *parser) failSyntax(expectation string) {
	p.fail(sqlerror.New(sqlerror.ParseError, "syntax error, unexpected %s%s", p.kind, expectation))
}

// advance reads the next token. It skips a quote without a partner on its line.
func (p *parser) advance() {
	delimiters := "\" \n%"
	if p.IsBoolean {
		delimiters += "*()+-<>~@"
	}
	for len(p.remaining) > 0 {
		text := p.remaining
		length := bytes.IndexAny(text, delimiters)
		if length < 0 {
			length = len(text)
		}
		spaceCount := len(text) - len(bytes.TrimLeft(text, " \t"))
		switch first := text[0]; {
		case spaceCount > 0 && spaceCount >= length:
			p.remaining = text[spaceCount:]
			continue
		case first == '*' && length <= 1 || length == 0 && strings.IndexByte("()+-<>~@", first) >= 0:
			p.kind, length = tokenKind(first), 1
		case length > 0 && p.IsBoolean && len(bytes.Trim(text[:length], "0123456789")) == 0:
			p.kind = tokenNumber
		case length > 0:
			p.kind = tokenTerm
		default:
			end := 1 + bytes.IndexAny(text[1:], "\"\n")
			if first != '"' || end == 0 || text[end] != '"' {
				p.remaining = text[1:]
				continue
			}
			p.kind, length = tokenPhrase, end+1
		}
		p.token, p.remaining = text[:length], text[length:]
		return
	}
	p.kind = tokenEnd
}

func (p *parser) accept(kind tokenKind) bool {
	isPresent := p.kind == kind
	if isPresent {
		p.advance()
	}
	return isPresent
}

// parseList returns nil if no operand has a word. A group completes the operands before it, so that their + and - do not apply to it.
func (p *parser) parseList(depth int) (result *list) {
	for p.kind != tokenEnd && p.kind != ')' && p.kind != '@' {
		operand, isGroup := p.parseOperand(depth)
		if isGroup && result != nil {
			result = &list{operands: []node{result}}
		}
		if operand != nil {
			result = cmp.Or(result, &list{})
			result.operands = append(result.operands, operand)
		}
	}
	return result
}

func (p *parser) parseGroup(depth int) node {
	if p.advance(); depth == maxNestingDepth {
		p.fail(sqlerror.New(sqlerror.FulltextTooManyNestedExpressions, "Too many nested sub-expressions in a full-text search"))
	}
	inner := p.parseList(depth + 1)
	if !p.accept(')') {
		p.failSyntax("")
	}
	if inner == nil {
		return nil
	}
	return &list{operands: []node{inner}, isGroup: true}
}

func (p *parser) parseOperand(depth int) (operand node, isGroup bool) {
	prefix := operatorNone
	if strings.IndexByte("+-~<>", byte(p.kind)) >= 0 {
		prefix = operator(p.kind)
		p.advance()
	}
	if isGroup = p.kind == '('; isGroup {
		operand = p.parseGroup(depth)
	} else {
		operand = p.parseWords()
	}
	if prefix != operatorNone && operand == nil {
		operand = &list{}
	} else if prefix != operatorNone {
		operand = &list{operator: prefix, operands: []node{operand}}
	}
	return operand, isGroup
}

// parseWords returns a phrase, a term, a list of terms, or nil.
func (p *parser) parseWords() node {
	if p.kind == tokenPhrase {
		return p.parsePhrase()
	}
	expectation := ""
	for p.accept('*') {
		expectation = ", expecting FTS_TERM or FTS_NUMB or '*'"
	}
	if p.kind != tokenTerm && p.kind != tokenNumber {
		p.failSyntax(expectation)
		return nil
	}
	var terms []node
	for word, rest := p.encoder.CutWord(p.token); word.Length > 0; word, rest = p.encoder.CutWord(rest) {
		if word.Length <= p.Rules.MaxLength && (len(terms) == 0 || word.Length >= p.Rules.MinLength) {
			terms = append(terms, &term{key: p.addWord(word)})
		}
	}
	if p.advance(); p.accept('*') && len(terms) > 0 {
		if err := p.convertToPrefix(terms[len(terms)-1].(*term)); err != nil {
			p.fail(err)
		}
	}
	switch len(terms) {
	case 0:
		return nil
	case 1:
		return terms[0]
	}
	return &list{operands: terms}
}

func (p *parser) parsePhrase() node {
	text, result := p.token[1:len(p.token)-1], &phrase{}
	for word, rest := p.encoder.CutWord(text); word.Length > 0; word, rest = p.encoder.CutWord(rest) {
		key := p.addWord(word)
		if word.IsIndexed(&p.Rules) {
			result.indexedKeys = append(result.indexedKeys, key)
		}
		if len(result.indexedKeys) > 0 {
			result.keys = append(result.keys, key)
		}
	}
	if p.advance(); p.accept('@') {
		// The result for a number that is out of range is the largest one, which InnoDB takes for an absent distance.
		if result.distance, _ = strconv.ParseUint(string(p.token), 10, 64); result.distance == math.MaxUint64 {
			result.distance = 0
		}
		if !p.accept(tokenNumber) {
			p.failSyntax(", expecting FTS_NUMB")
		}
	}
	if len(result.indexedKeys) > maxPhraseWordCount {
		p.fail(sqlerror.New(sqlerror.FulltextTooManyWordsInPhrase, "Too many words in a FTS phrase or proximity search"))
	}
	if len(text) == 0 {
		return nil
	}
	return result
}
