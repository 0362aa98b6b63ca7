package textsearch

import (
	"bytes"
	"iter"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/fulltext"
)

// iterateWords yields each word of texts with its key, which is valid until the next one.
func (v *vocabulary) iterateWords(texts ...[]byte) iter.Seq2[fulltext.Word, []byte] {
	return func(yield func(fulltext.Word, []byte) bool) {
		key := make([]byte, 0, 32)
		for _, text := range texts {
			for word, rest := v.encoder.CutWord(text); word.Length > 0; word, rest = v.encoder.CutWord(rest) {
				if key = v.encoder.AppendKey(key[:0], word.Text); !yield(word, key) {
					return
				}
			}
		}
	}
}

// containsPhrase requires an exact phrase to be in one column. A distance spans the columns.
func (v *vocabulary) containsPhrase(texts [][]byte, searched *phrase) bool {
	if searched.distance > 0 {
		return v.containsNearWords(texts, searched)
	}
	// matchedCounts has the length of each partial match that ends at the previous word.
	var matchedCounts []int
	for _, text := range texts {
		matchedCounts = matchedCounts[:0]
		for word, key := range v.iterateWords(text) {
			if searched.keys[0] == string(key) && (v.IsMyISAM || word.IsIndexed(&v.Rules)) {
				matchedCounts = append(matchedCounts, 0)
			}
			if len(matchedCounts) > 0 && v.encoder.IsCaseSensitive && !v.IsMyISAM { // InnoDB lowers only the document.
				lowercase, _ := catalog.ChangeCase(v.Collation, word.Text, false)
				key = v.encoder.AppendKey(nil, lowercase)
			}
			matchedCounts = slices.DeleteFunc(matchedCounts, func(count int) bool { return searched.keys[count] != string(key) })
			for i := range matchedCounts {
				if matchedCounts[i]++; matchedCounts[i] == len(searched.keys) {
					return true
				}
			}
		}
	}
	return false
}

func (v *vocabulary) containsNearWords(texts [][]byte, searched *phrase) bool {
	// lastPositions counts words from 1.
	lastPositions, position := make([]uint64, len(searched.indexedKeys)), uint64(0)
	for word, key := range v.iterateWords(texts...) {
		position++
		for i, searchedKey := range searched.indexedKeys {
			if searchedKey == string(key) && word.IsIndexed(&v.Rules) {
				lastPositions[i] = position
			}
		}
		if first := slices.Min(lastPositions); first > 0 && position-first < searched.distance {
			return true
		}
	}
	return false
}

// document is the Source that has one document, whose identifier is empty.
type document struct {
	texts [][]byte
	// keys has those of the words that the query can match, in ascending order and with repetitions.
	keys [][]byte
}

func (v *vocabulary) newDocument(texts [][]byte) *document {
	d := &document{texts: texts}
	for word, key := range v.iterateWords(texts...) {
		if v.mayMatchWord(key) && word.IsIndexed(&v.Rules) {
			d.keys = append(d.keys, bytes.Clone(key))
		}
	}
	slices.SortFunc(d.keys, bytes.Compare)
	return d
}

func (v *vocabulary) mayMatchWord(key []byte) bool {
	return v.lookupCounts[string(key)] > 0 || slices.ContainsFunc(v.keyPrefixes, func(keyPrefix []byte) bool { return bytes.HasPrefix(key, keyPrefix) })
}

func (d *document) containsWord(keyPrefix []byte) bool {
	first, _ := slices.BinarySearchFunc(d.keys, keyPrefix, bytes.Compare)
	return first < len(d.keys) && bytes.HasPrefix(d.keys[first], keyPrefix)
}

func (d *document) VisitPostings(keyPrefix []byte, visit func(document []byte, frequency int)) error {
	first, _ := slices.BinarySearchFunc(d.keys, keyPrefix, bytes.Compare)
	for end := first; first < len(d.keys) && bytes.HasPrefix(d.keys[first], keyPrefix); first = end {
		for end < len(d.keys) && bytes.Equal(d.keys[end], d.keys[first]) {
			end++
		}
		visit(nil, end-first)
	}
	return nil
}

func (*document) ReserveMemory(int) error { return nil }

func (d *document) ReadTexts(string) ([][]byte, error) { return d.texts, nil }
