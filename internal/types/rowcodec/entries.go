package rowcodec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/fulltext"
)

// Entry is a key and value of a secondary index.
type Entry struct{ Key, Value []byte }

// EntryEncoder derives the entries of rows. The zero value is ready. It is not safe for concurrent use.
type EntryEncoder struct {
	entries       []Entry
	buffer, words []byte
	wordKeys      [][]byte
}

// Encode returns all entries of row in a secondary index, in ascending order of their keys, which are distinct. A nil row has none.
// The result is valid until the next call.
func (e *EntryEncoder) Encode(table *catalog.Table, index *catalog.Index, row Row, primaryKey []byte) []Entry {
	e.entries, e.buffer = e.entries[:0], e.buffer[:0]
	switch {
	case row == nil:
	case index.Kind == catalog.IndexFullText:
		e.addWordEntries(table, index, row, primaryKey[IndexPrefixSize:])
	default:
		key, value := AppendIndexEntry(e.buffer, table, index, row, primaryKey)
		e.buffer, e.entries = key, append(e.entries, Entry{key, value})
	}
	return e.entries
}

// addWordEntries adds one entry for each distinct word. It has the layout of AppendIndexEntry with the word as the only part.
// The value ends with the number of occurrences, unless that is 1.
func (e *EntryEncoder) addWordEntries(table *catalog.Table, index *catalog.Index, row Row, primaryParts []byte) {
	encoder := GetWordEncoder(table.GetPartType(&index.Parts[0]).Collation, &index.Words)
	e.words, e.wordKeys = e.words[:0], e.wordKeys[:0]
	for _, part := range index.Parts {
		for word, rest := encoder.CutWord(row[part.Column]); word.Length > 0; word, rest = encoder.CutWord(rest) {
			if start := len(e.words); word.IsIndexed(&index.Words) {
				e.words = encoder.AppendKey(e.words, word.Text)
				e.wordKeys = append(e.wordKeys, e.words[start:])
			}
		}
	}
	slices.SortFunc(e.wordKeys, bytes.Compare)
	for remaining := e.wordKeys; len(remaining) > 0; {
		frequency := 1
		for frequency < len(remaining) && bytes.Equal(remaining[frequency], remaining[0]) {
			frequency++
		}
		start := len(e.buffer)
		e.buffer = append(append(AppendWordPrefix(e.buffer, index), remaining[0]...), primaryParts...)
		keyEnd := len(e.buffer)
		if e.buffer = binary.AppendUvarint(e.buffer, uint64(len(primaryParts))); frequency > 1 {
			e.buffer = binary.AppendUvarint(e.buffer, uint64(frequency))
		}
		e.entries, remaining = append(e.entries, Entry{e.buffer[start:keyEnd], e.buffer[keyEnd:]}), remaining[frequency:]
	}
}

// AppendWordPrefix appends the bytes that precede the key of a word in the entries of a FULLTEXT index.
func AppendWordPrefix(dst []byte, index *catalog.Index) []byte {
	return append(appendIndexID(dst, index.ID), valueMarker)
}

// WordEncoder gives the words of a FULLTEXT index their keys.
type WordEncoder struct {
	*fulltext.Tokenizer
	weights   *weightEncoder
	keepsCase bool
}

// GetWordEncoder requires fulltext.SupportsCollation.
func GetWordEncoder(collation catalog.Collation, rules *catalog.WordRules) WordEncoder {
	return WordEncoder{fulltext.GetTokenizer(collation), getWeightEncoder(collation), rules.KeepsCase}
}

// AppendKey appends the bytes that follow AppendWordPrefix in the entries of word. Without their last byte, they also start the entries
// of the longer words with that prefix, unless the collation compares several levels of weights.
func (e WordEncoder) AppendKey(dst, word []byte) []byte {
	if !e.keepsCase {
		word = e.FoldCase(word)
	}
	return e.weights.appendKey(dst, word)
}

// DecodeWordFrequency returns the number of occurrences that the value of an entry of a FULLTEXT index records.
func DecodeWordFrequency(value []byte) int {
	_, size := binary.Uvarint(value)
	frequency, _ := binary.Uvarint(value[max(size, 0):])
	return max(int(frequency), 1)
}
