package plancache

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// entryOverhead estimates the bytes of an entry that do not depend on its statement.
const entryOverhead = 768

// programBytesPerCharacter estimates the tree of a stored program from its text.
const programBytesPerCharacter = 20

// entry has a program, a shape, a statement, or the last two if the shape has no fixed slot.
type entry struct {
	shape     *shape
	statement *parser.Statement
	program   *ast.Program
}

// Statements maps text to syntax trees. It is safe for concurrent use.
type Statements struct {
	entries     *otter.Cache[string, entry]
	normalizers sync.Pool
}

// NewStatements returns a cache whose entries take at most maxBytes.
func NewStatements(maxBytes int64) *Statements {
	return &Statements{normalizers: sync.Pool{New: func() any { return new(normalizer) }}, entries: newBoundedCache(maxBytes, func(key string, e entry) int {
		size := entryOverhead + 2*len(key)
		if e.statement != nil {
			size += len(e.statement.Text) + e.statement.TokenCount*parser.TreeBytesPerToken
		}
		if e.program != nil {
			size += len(key) * programBytesPerCharacter
		}
		return size
	})}
}

// GetSize returns the estimated bytes of all entries.
func (s *Statements) GetSize() int { return int(s.entries.WeightedSize()) }

var cacheableKeywords = lexer.NewWordSet("select with ( insert replace update delete begin start commit rollback")

// IsCacheable reports whether statements that start with keyword are cached: queries, DML and transaction control.
func IsCacheable(keyword lexer.Token) bool { return lexer.LookupToken(cacheableKeywords, keyword) }

// Instance is a text statement as a shared statement with its own values.
type Instance[V any] struct {
	// Statement has the Text of another instance.
	*parser.Statement
	Parameters []V
	// ColumnNames, unless nil, maps the indexes of result columns to the names that replace those in the tree.
	ColumnNames map[int]string
	// Remainder is the text after the statement, or "" if that has no tokens.
	Remainder string
	// DigestText is the result of FormatDigestText.
	DigestText string
}

// The first byte of a key.
const (
	keyText byte = iota
	keyPrepared
	keyProgram
)

// appendKeyPrefix appends what a tree depends on besides its text.
func appendKeyPrefix(key []byte, kind byte, mode parser.Mode) []byte {
	var flags byte
	for i, isSet := range [...]bool{mode.ANSIQuotes, mode.NoBackslashEscapes, mode.PipesAsConcat, mode.HighNotPrecedence, mode.NameCase == catalog.NameCaseLower, mode.RejectsSpacedCalls, mode.RejectsSupplementaryAliases} {
		if isSet {
			flags |= 1 << i
		}
	}
	return append(key, kind, flags)
}

// FindInstance returns the first statement of text, with the parameters that convert makes of its literals. It reports false for a
// statement that is invalid or cannot be shared, which the caller then parses itself.
func FindInstance[V any](s *Statements, text string, mode parser.Mode, convert func(ast.Literal) V) (instance Instance[V], ok bool) {
	if scanner := lexer.NewLexer(text, mode.Mode); !IsCacheable(scanner.Next()) {
		return instance, false
	}
	n := s.normalizers.Get().(*normalizer)
	defer func() {
		n.text = ""
		clear(n.literals)
		s.normalizers.Put(n)
	}()
	n.key = appendKeyPrefix(n.key[:0], keyText, mode)
	if instance.Remainder, ok = n.normalize(text, mode.Mode); !ok {
		return instance, false
	}
	found, ok := s.findEntry(n, mode)
	if !ok {
		return instance, false
	}
	instance.Statement, instance.Parameters = found.statement, make([]V, 0, found.statement.ParameterCount)
	for i, current := range n.slots {
		if found.shape.isFixed[i] {
			continue
		}
		for _, literal := range n.literals[current.first:][:current.count] {
			instance.Parameters = append(instance.Parameters, convert(literal))
		}
		// A repeated member does not change the result of IN.
		for range current.getParameterCount() - current.count {
			instance.Parameters = append(instance.Parameters, instance.Parameters[len(instance.Parameters)-1])
		}
	}
	instance.DigestText = found.shape.getDigestText(text, mode.Mode)
	instance.ColumnNames = n.listColumnNames(found.shape.namedItems)
	return instance, true
}

func (n *normalizer) listColumnNames(items []namedItem) map[int]string {
	if items == nil {
		return nil
	}
	names := make(map[int]string, len(items))
	for _, item := range items {
		names[item.index] = parser.TrimItemName(parser.ReplaceSupplementaryCharacters(n.text[n.getOffset(item.start):n.getOffset(item.end)]))
	}
	return names
}

// findEntry returns both the shape and the statement of n, and adds those that are missing.
func (s *Statements) findEntry(n *normalizer, mode parser.Mode) (found entry, ok bool) {
	if found, ok = s.entries.GetIfPresent(sqlvalue.ViewString(n.key)); found.statement != nil {
		return found, true
	}
	if !ok {
		original, _, err := parser.Parse(n.text[:n.end], mode, nil)
		if err != nil {
			return found, false
		}
		var tree ast.Statement
		if query, isQuery := original.Command.(*ast.Query); isQuery {
			tree = query.Tree
		}
		found.shape = n.analyzeShape(tree)
		s.entries.Set(string(n.key), found)
	}
	if slices.Contains(found.shape.isFixed, true) {
		n.appendFixedSlots(found.shape.isFixed)
		if variant, isCached := s.entries.GetIfPresent(sqlvalue.ViewString(n.key)); isCached {
			return variant, true
		}
	}
	var spans []parser.ParameterSpan
	for i, current := range n.slots {
		if !found.shape.isFixed[i] && current.count > 0 {
			spans = append(spans, parser.ParameterSpan{Start: current.start, End: current.end, Count: current.getParameterCount()})
		}
	}
	statement, err := parser.ParseTemplate(strings.Clone(n.text[:n.end]), mode, spans)
	if found.statement = &statement; err == nil {
		s.entries.Set(string(n.key), found)
	}
	return found, err == nil
}

// FindPrepared returns the statement of text, which may have placeholders. It returns nil unless text is one valid statement that
// can be shared.
func (s *Statements) FindPrepared(text string, mode parser.Mode) *parser.Statement {
	if scanner := lexer.NewLexer(text, mode.Mode); len(text) > maxPreparedSize || !IsCacheable(scanner.Next()) {
		return nil
	}
	key := string(appendKeyPrefix(nil, keyPrepared, mode)) + text
	if found, isCached := s.entries.GetIfPresent(key); isCached {
		return found.statement
	}
	statement, remainder, err := parser.Parse(key[len(key)-len(text):], mode, nil)
	if err != nil || remainder != "" {
		return nil
	}
	found, _ := s.entries.SetIfAbsent(key, entry{statement: &statement})
	return found.statement
}

// FindProgram returns the result of parse for a stored program in the catalog with the given version.
func (s *Statements) FindProgram(catalogVersion uint64, object *catalog.Object, parse func(*catalog.Object) (*ast.Program, error)) (*ast.Program, error) {
	key := fmt.Sprintf("%c%d %q %s %s", keyProgram, catalogVersion, object.Database, object.SQLMode, object.SQL)
	if found, isCached := s.entries.GetIfPresent(key); isCached {
		return found.program, nil
	}
	program, err := parse(object)
	if err != nil {
		return nil, err
	}
	found, _ := s.entries.SetIfAbsent(key, entry{program: program})
	return found.program, nil
}
