package textsearch

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// MyISAM's relevance depends on all words of a document. So the index only selects the documents whose text is then evaluated.

// documentSet has the identifiers of documents.
type documentSet map[string]struct{}

// addPostings adds the documents with searched to found, and returns the number of its postings. found may be nil, and so may within,
// which otherwise has the only documents to add.
func addPostings(source Source, searched *term, found, within documentSet) (count int, err error) {
	visitErr := source.VisitPostings(searched.getKeyPrefix(), func(document []byte, _ int) {
		count++
		if _, isWithin := within[string(document)]; found != nil && err == nil && (isWithin || within == nil) {
			found[string(document)], err = struct{}{}, source.ReserveMemory(len(document)+postingMemory)
		}
	})
	return count, cmp.Or(visitErr, err)
}

// evaluateDocuments adds the matches among documents, in ascending order.
func (r *Result) evaluateDocuments(source Source, documents documentSet) error {
	for _, document := range slices.Sorted(maps.Keys(documents)) {
		texts, err := source.ReadTexts(document)
		if err != nil {
			return err
		}
		r.addMatch(document, r.ComputeRelevance(texts))
	}
	return nil
}

// searchMyISAMNatural ignores a word that is in half of the documents or more.
func (v *vocabulary) searchMyISAMNatural(text []byte, source Source) (*Result, error) {
	for word := range v.iterateWords(text) {
		if word.IsIndexed(&v.Rules) {
			v.addWord(word)
		}
	}
	weights, documents := map[string]float64{}, documentSet{}
	for key, count := range v.lookupCounts {
		postingCount, err := addPostings(source, &term{key: key}, nil, nil)
		if postingCount > 0 && uint64(2*postingCount) < v.DocumentCount && err == nil {
			if weights[key] = float64(count) * math.Log(float64(v.DocumentCount-uint64(postingCount))/float64(postingCount)); v.ListsMatches {
				_, err = addPostings(source, &term{key: key}, documents, nil)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	result := &Result{ComputeRelevance: func(texts [][]byte) float32 { return v.computeNaturalRelevance(texts, weights) }}
	err := result.evaluateDocuments(source, documents)
	result.sortByRelevance()
	return result, err
}

// computeNaturalRelevance takes the weight of each word of the query.
func (v *vocabulary) computeNaturalRelevance(texts [][]byte, weights map[string]float64) float32 {
	const pivot = 0.0115
	frequencies := map[string]int{}
	for word, key := range v.iterateWords(texts...) {
		if word.IsIndexed(&v.Rules) {
			frequencies[string(key)]++
		}
	}
	keys, distinctCount := slices.Sorted(maps.Keys(frequencies)), float64(len(frequencies))
	var sum, relevance float64
	for _, key := range keys {
		sum += math.Log(float64(frequencies[key])) + 1
	}
	for _, key := range keys {
		if weight := weights[key]; weight > 0 {
			stored := float32((math.Log(float64(frequencies[key])) + 1) / sum * distinctCount / (1 + pivot*distinctCount))
			relevance += float64(stored) * weight
		}
	}
	return float32(relevance)
}

// booleanOperand is a word, a phrase or a group of words without operators.
type booleanOperand struct {
	// operator is operatorRequire, operatorExclude or operatorNone.
	operator operator
	weight   float32
	terms    []*term
	// phrase is nil unless all terms must occur, and phrase.keys in sequence.
	phrase *phrase
}

// parseMyISAMBoolean ignores all that is no word or operator. An operator must follow a space. The result of operators within
// parentheses depends on the order of a document's words and on MySQL's plan, so they are refused.
func (v *vocabulary) parseMyISAMBoolean(text []byte) (operands []*booleanOperand, err error) {
	// enclosing is the open phrase or group. level counts > less <.
	var enclosing *booleanOperand
	current, level, isNegated, followsSpace := operatorNone, 0, false, true
	addOperand := func() *booleanOperand {
		if enclosing != nil && (current != operatorNone || level != 0 || isNegated) {
			err = errNestedOperator
		} else if enclosing != nil {
			return enclosing
		}
		weight := math.Pow(1.5, float64(min(max(level, -5), 5)))
		if isNegated {
			weight *= -0.5
		}
		operands = append(operands, &booleanOperand{operator: current, weight: float32(weight)})
		return operands[len(operands)-1]
	}
	for len(text) > 0 && err == nil {
		word, rest := v.encoder.CutWord(text)
		for _, character := range text[:len(text)-len(rest)-len(word.Text)] {
			isInPhrase := enclosing != nil && enclosing.phrase != nil
			switch {
			case isInPhrase && character == '"', !isInPhrase && character == ')':
				enclosing = nil
			case isInPhrase:
				followsSpace = character == ' '
			case (character == '(' || character == '"') && enclosing != nil:
				return nil, errNestedOperator
			case character == '(' || character == '"':
				if enclosing = addOperand(); character == '"' {
					enclosing.phrase = &phrase{}
				}
			case followsSpace && (character == '+' || character == '-'):
				current = operator(character)
				continue
			case followsSpace && character == ' ':
				current = operatorNone
				continue
			case followsSpace && character == '>':
				level++
				continue
			case followsSpace && character == '<':
				level--
				continue
			case followsSpace && character == '~':
				isNegated = !isNegated
				continue
			default:
				followsSpace = character == ' '
			}
			current, level, isNegated = operatorNone, 0, false
		}
		var isPrefix bool
		if text, isPrefix = bytes.CutPrefix(rest, []byte("*")); word.Length == 0 {
			break
		}
		searched := &term{key: v.addWord(word)}
		if enclosing != nil && enclosing.phrase != nil {
			enclosing.phrase.keys = append(enclosing.phrase.keys, searched.key)
		}
		if word.IsIndexed(&v.Rules) || isPrefix && word.Length <= v.Rules.MaxLength {
			operand := addOperand()
			if operand.terms = append(operand.terms, searched); isPrefix && err == nil {
				err = v.convertToPrefix(searched)
			}
		}
		current, level, isNegated, followsSpace = operatorNone, 0, false, false
	}
	if len(v.keyPrefixes) > 0 && slices.ContainsFunc(operands, func(o *booleanOperand) bool { return o.operator == operatorExclude && o.phrase != nil }) {
		return nil, sqlerror.NewUnsupported("a prefix together with an excluded phrase in a full-text search of a MyISAM table")
	}
	return operands, err
}

var errNestedOperator = sqlerror.NewUnsupported("an operator, phrase or group within parentheses in a full-text search of a MyISAM table")

func (v *vocabulary) searchMyISAMBoolean(text []byte, source Source) (*Result, error) {
	operands, err := v.parseMyISAMBoolean(text)
	result := &Result{ComputeRelevance: func(texts [][]byte) float32 { return v.computeBooleanRelevance(texts, operands, true) }}
	if err != nil || !v.ListsMatches {
		return result, err
	}
	// required has the documents that have a word of each required operand so far.
	var required documentSet
	optional, hasRequired := documentSet{}, slices.ContainsFunc(operands, (*booleanOperand).isRequired)
	for _, operand := range operands {
		if operand.operator == operatorExclude || hasRequired && !operand.isRequired() {
			continue
		}
		found := required
		if operand.phrase == nil || len(operand.terms) == 0 {
			found = documentSet{}
		}
		for _, searched := range operand.terms {
			within := required
			if operand.phrase != nil {
				within, found = found, documentSet{}
			}
			if _, err := addPostings(source, searched, found, within); err != nil {
				return nil, err
			}
		}
		if hasRequired {
			required = found
		} else {
			maps.Copy(optional, found)
		}
	}
	maps.Copy(optional, required)
	// A search through the index first takes each phrase for its words in any order, so an excluded phrase removes more rows.
	listed := &Result{ComputeRelevance: func(texts [][]byte) float32 {
		if v.computeBooleanRelevance(texts, operands, false) == 0 {
			return 0
		}
		return result.ComputeRelevance(texts)
	}}
	err = listed.evaluateDocuments(source, optional)
	result.Matches = listed.Matches
	return result, err
}

func (o *booleanOperand) isRequired() bool { return o.operator == operatorRequire }

func (v *vocabulary) computeBooleanRelevance(texts [][]byte, operands []*booleanOperand, checksOrder bool) (relevance float32) {
	var requiredCount float32
	for _, operand := range operands {
		if operand.isRequired() {
			requiredCount++
		}
	}
	words := v.newDocument(texts)
	for _, operand := range operands {
		matchCount := 0
		for _, searched := range operand.terms {
			if words.containsWord(searched.getKeyPrefix()) {
				matchCount++
			}
		}
		if operand.phrase != nil && matchCount > 0 {
			if isFound := matchCount == len(operand.terms) && (!checksOrder || v.containsPhrase(texts, operand.phrase)); isFound {
				matchCount = 1
			} else {
				matchCount = 0
			}
		}
		if operand.isRequired() && matchCount == 0 || operand.operator == operatorExclude && matchCount > 0 {
			return 0
		}
		for i := range matchCount {
			switch {
			case operand.isRequired() && i == 0:
				relevance += operand.weight / requiredCount
			case requiredCount > 0:
				relevance += operand.weight / 3
			default:
				relevance += operand.weight
			}
		}
	}
	return max(relevance, 0)
}
