package textsearch

import (
	"cmp"
	"math"
	"slices"
)

// wordStatistics is what the relevance needs of one word of a query. A prefix shares it with the equal whole word.
type wordStatistics struct {
	// postingCount sums the postings of each lookup, so a word that a query repeats counts repeatedly.
	postingCount int
	wordWeight
	// frequencies has the frequency of the first posting of each document that has been a candidate.
	frequencies map[string]int
}

// candidate is a document of an intermediate result.
type candidate struct {
	// adjustment is the effect of the operators < > ~, between -1 and 1.
	adjustment float32
	words      []*wordStatistics
}

// operandResult is the intermediate result of one group.
type operandResult struct {
	candidates map[string]*candidate
	// isRestricted is true after a required operand, so that another one can only remove candidates.
	isRestricted bool
}

// evaluation is one run of a query. It keeps its first error.
type evaluation struct {
	*vocabulary
	source       Source
	words        map[string]*wordStatistics
	ordinalCount int
	err          error
}

func (v *vocabulary) evaluate(root *list, source Source) (*evaluation, map[string]*candidate) {
	e := &evaluation{vocabulary: v, source: source, words: map[string]*wordStatistics{}}
	result := &operandResult{candidates: map[string]*candidate{}}
	if root != nil {
		e.applyList(result, root, operatorNone)
	}
	return e, result.candidates
}

// applyList applies the optional operands of l, then the required ones, and then the excluded ones. It postpones the latter two
// kinds if they are its direct operands, and then reports true.
func (e *evaluation) applyList(result *operandResult, l *list, inherited operator) (isPostponed bool) {
	current := cmp.Or(l.operator, inherited)
	var postponed []*list
	for _, operand := range l.operands {
		if inner, isList := operand.(*list); isList && !inner.isGroup {
			if e.applyList(result, inner, current) {
				postponed = append(postponed, inner)
			}
		} else if current == operatorRequire || current == operatorExclude {
			isPostponed = true
		} else {
			e.applyOperand(result, operand, current)
		}
	}
	for _, pass := range [...]operator{operatorRequire, operatorExclude} {
		for _, inner := range postponed {
			for i := 0; i < len(inner.operands) && cmp.Or(inner.operator, current) == pass; i++ {
				e.applyOperand(result, inner.operands[i], pass)
			}
		}
	}
	return isPostponed
}

func (e *evaluation) applyOperand(result *operandResult, operand node, current operator) {
	if e.err != nil {
		return
	}
	merge := merge{evaluation: e, result: result, operator: current}
	if current == operatorRequire {
		merge.intersection = map[string]*candidate{}
	}
	switch operand := operand.(type) {
	case *term:
		if len(result.candidates) > 0 || merge.addsDocuments() {
			merge.addTerm(operand)
		}
	case *phrase:
		merge.addPhrase(operand)
	case *list:
		inner := &operandResult{candidates: map[string]*candidate{}}
		e.applyList(inner, operand, operatorNone)
		for document, found := range inner.candidates {
			merge.addDocument(document, found.adjustment, found.words...)
		}
	}
	if current == operatorRequire {
		result.candidates, result.isRestricted = merge.intersection, true
	}
}

// merge combines the documents of one operand with a result.
type merge struct {
	*evaluation
	result   *operandResult
	operator operator
	// intersection replaces the candidates after a required operand.
	intersection map[string]*candidate
}

func (m *merge) addsDocuments() bool {
	return m.operator != operatorExclude && (m.operator != operatorRequire || !m.result.isRestricted)
}

func (m *merge) addDocument(document string, adjustment float32, words ...*wordStatistics) {
	found := m.result.candidates[document]
	switch {
	case m.operator == operatorExclude:
		delete(m.result.candidates, document)
		return
	case m.intersection[document] != nil:
		found = m.intersection[document]
	case found == nil && (m.operator == operatorNegate || !m.addsDocuments()):
		return
	case m.operator == operatorRequire:
		if found == nil {
			found = &candidate{}
		}
		found.adjust(adjustment)
		m.intersection[document] = found
	case found == nil:
		found = &candidate{adjustment: adjustment}
		m.result.candidates[document] = found
	}
	switch m.operator {
	case operatorIncrease:
		found.adjust(1)
	case operatorDecrease, operatorNegate:
		found.adjust(-1)
	default:
	}
	for _, word := range words {
		if word.ordinal == 0 {
			m.ordinalCount++
			word.ordinal = m.ordinalCount
		}
		if !slices.Contains(found.words, word) {
			found.words = append(found.words, word)
		}
	}
}

func (c *candidate) adjust(difference float32) {
	c.adjustment = min(max(c.adjustment+difference, -1), 1)
}

// visitPostings counts all postings of a word, and calls visit for those of the documents that isRelevant accepts.
func (e *evaluation) visitPostings(searched *term, isRelevant func(document []byte) bool, visit func(document string, word *wordStatistics)) {
	word := e.words[searched.key]
	if word == nil {
		word = &wordStatistics{frequencies: map[string]int{}}
		e.words[searched.key] = word
	}
	isRepeated := e.lookupCounts[searched.key] > 1
	err := e.source.VisitPostings(searched.getKeyPrefix(), func(documentBytes []byte, frequency int) {
		word.postingCount++
		if e.err != nil || !isRepeated && !isRelevant(documentBytes) {
			return
		}
		e.err = e.source.ReserveMemory(len(documentBytes) + postingMemory)
		document := string(documentBytes)
		if word.frequencies[document] == 0 {
			word.frequencies[document] = frequency
		}
		visit(document, word)
	})
	e.err = cmp.Or(e.err, err)
}

func (m *merge) isRelevant(document []byte) bool {
	return m.addsDocuments() || m.result.candidates[string(document)] != nil
}

func (m *merge) addTerm(searched *term) {
	m.visitPostings(searched, m.isRelevant, func(document string, word *wordStatistics) { m.addDocument(document, 0, word) })
}

func (m *merge) addPhrase(searched *phrase) {
	// wordCounts has the number of leading words of the phrase that a document contains.
	wordCounts := map[string]int{}
	var words []*wordStatistics
	for i, key := range searched.indexedKeys {
		postingCount := 0
		if earlier := m.words[key]; earlier != nil {
			postingCount = earlier.postingCount
		}
		isRelevant := func(document []byte) bool { return wordCounts[string(document)] == i && m.isRelevant(document) }
		m.visitPostings(&term{key: key}, isRelevant, func(document string, _ *wordStatistics) {
			if wordCounts[document] == i {
				wordCounts[document]++
			}
		})
		if words = append(words, m.words[key]); words[i].postingCount == postingCount {
			return
		}
	}
	for document, wordCount := range wordCounts {
		if wordCount < len(words) || m.err != nil {
			continue
		}
		if len(searched.keys) > 1 {
			var texts [][]byte
			if texts, m.err = m.source.ReadTexts(document); !m.containsPhrase(texts, searched) {
				continue
			}
		}
		m.addDocument(document, 0, words...)
	}
}

// wordWeight is the part of wordStatistics that depends on all documents.
type wordWeight struct {
	// ordinal is 0 until a document matches the word. Relevance is a sum of float32 values in that order.
	ordinal          int
	inverseFrequency float64
}

func (v *vocabulary) searchInnoDB(text []byte, source Source) (*Result, error) {
	root, err := v.parseInnoDB(text)
	if err != nil {
		return nil, err
	}
	e, candidates := v.evaluate(root, source)
	if e.err != nil {
		return nil, e.err
	}
	weightsByKey := map[string]wordWeight{}
	for key, word := range e.words {
		ratio := float64(max(v.DocumentCount, 1)) / float64(max(word.postingCount, 1))
		if ratio == 1 { // A word that is in every document still gives a relevance above zero.
			ratio = 1.0001
		}
		weightsByKey[key] = wordWeight{word.ordinal, math.Log10(ratio)}
	}
	result := &Result{ComputeRelevance: func(texts [][]byte) float32 {
		single, candidates := v.evaluate(root, v.newDocument(texts))
		if single.setWeights(weightsByKey); candidates[""] == nil {
			return 0
		}
		return candidates[""].computeRelevance("")
	}}
	if e.setWeights(weightsByKey); v.ListsMatches {
		for document, found := range candidates {
			result.addMatch(document, found.computeRelevance(document))
		}
		result.sortByRelevance()
	}
	return result, nil
}

func (e *evaluation) setWeights(weightsByKey map[string]wordWeight) {
	for key, word := range e.words {
		word.wordWeight = weightsByKey[key]
	}
}

func (c *candidate) computeRelevance(document string) float32 {
	slices.SortFunc(c.words, func(a, b *wordStatistics) int { return a.ordinal - b.ordinal })
	relevance := c.adjustment
	for _, word := range c.words {
		relevance += float32(float64(word.frequencies[document]) * word.inverseFrequency * word.inverseFrequency)
	}
	return relevance
}
