// Package textsearch evaluates the argument of MATCH ... AGAINST with the grammar and the relevance of InnoDB or of MyISAM.
// journal/full-text-search.md lists the quirks that it reproduces.
package textsearch

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/fulltext"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Source is the set of documents that a query searches. A document is identified by a string.
type Source interface {
	// VisitPostings calls visit for each document and word whose key starts with keyPrefix, in ascending order of words for each document.
	// document is valid during the call.
	VisitPostings(keyPrefix []byte, visit func(document []byte, frequency int)) error
	// ReadTexts returns the indexed columns of document.
	ReadTexts(document string) ([][]byte, error)
	// ReserveMemory fails if the search cannot have byteCount more bytes.
	ReserveMemory(byteCount int) error
}

// postingMemory is the size of a posting that a search retains, without its document.
const postingMemory = 150

// Options describe a search and its index.
type Options struct {
	// Collation must satisfy fulltext.SupportsCollation.
	Collation           catalog.Collation
	Rules               catalog.WordRules
	IsBoolean, IsMyISAM bool
	DocumentCount       uint64
	// ListsMatches requests Result.Matches.
	ListsMatches bool
}

// Result is the outcome of a search.
type Result struct {
	// Matches has the documents whose relevance is not zero, in the order in which MySQL returns them. Ties are in ascending order.
	Matches []Match
	// ComputeRelevance returns the relevance that a document with texts as its indexed columns has among those of the search.
	ComputeRelevance func(texts [][]byte) float32
}

// Match is a document with its relevance.
type Match struct {
	Document  string
	Relevance float32
}

// Search evaluates text, which is in options.Collation.
func Search(text []byte, source Source, options Options) (*Result, error) {
	v := &vocabulary{Options: options, encoder: rowcodec.GetWordEncoder(options.Collation, &options.Rules), lookupCounts: map[string]int{}}
	switch {
	case !options.IsMyISAM:
		return v.searchInnoDB(text, source)
	case options.IsBoolean:
		return v.searchMyISAMBoolean(text, source)
	}
	return v.searchMyISAMNatural(text, source)
}

func (r *Result) addMatch(document string, relevance float32) {
	if relevance != 0 {
		r.Matches = append(r.Matches, Match{document, relevance})
	}
}

func (r *Result) sortByRelevance() {
	slices.SortFunc(r.Matches, func(a, b Match) int {
		if a.Relevance != b.Relevance {
			return cmp.Compare(b.Relevance, a.Relevance)
		}
		return cmp.Compare(a.Document, b.Document)
	})
}

// vocabulary has the words of one query. Every key of a word in this package is a result of rowcodec.WordEncoder.AppendKey.
type vocabulary struct {
	Options
	encoder rowcodec.WordEncoder
	// lookupCounts has the number of occurrences of each key in the query, and keyPrefixes what the keys of its prefixes match.
	lookupCounts map[string]int
	keyPrefixes  [][]byte
}

// term is a word of a query, or a prefix of words.
type term struct {
	key      string
	isPrefix bool
}

// getKeyPrefix returns the bytes that start the keys of the words that t matches.
func (t *term) getKeyPrefix() []byte {
	if t.isPrefix {
		return []byte(t.key[:len(t.key)-1])
	}
	return []byte(t.key)
}

func (v *vocabulary) addWord(word fulltext.Word) string {
	key := string(v.encoder.AppendKey(nil, word.Text))
	v.lookupCounts[key]++
	return key
}

// convertToPrefix fails for a collation in which the key of a prefix does not start the keys of its words.
func (v *vocabulary) convertToPrefix(t *term) error {
	if name := v.Collation.Name(); strings.Contains(name, "_0900_as_cs") || strings.Contains(name, "_0900_as_ci") {
		return sqlerror.NewUnsupported("a full-text search for a prefix in the collation %s", name)
	}
	t.isPrefix = true
	v.keyPrefixes = append(v.keyPrefixes, t.getKeyPrefix())
	return nil
}
