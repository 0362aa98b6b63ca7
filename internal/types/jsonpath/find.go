package jsonpath

import "github.com/transload/transload/internal/types/binaryjson"

// Find returns the values that p matches in root, each once. As in MySQL's functions, a value that
// is not an array matches an array step as if it were the only element of one.
func (p Path) Find(root *binaryjson.Node) []*binaryjson.Node { return p.find(root, true) }

// FindWithoutWrapping is like Find, but only an array matches an array step.
func (p Path) FindWithoutWrapping(root *binaryjson.Node) []*binaryjson.Node {
	return p.find(root, false)
}

// FindSingle is Find without allocations, for a path that has only member and element steps. It returns nil if nothing matches.
func (p Path) FindSingle(root *binaryjson.Node) *binaryjson.Node {
	for i := range p {
		if step := &p[i]; step.Kind == StepElement && root.Kind != binaryjson.KindArray {
			if step.First.Resolve(1) != 0 {
				return nil
			}
		} else if index, isFound := step.FindChild(root); isFound {
			root = &root.Children[index]
		} else {
			return nil
		}
	}
	return root
}

// match is a value and its position in the document. An address does not identify a position, because the subtrees of a computed
// document may share their memory.
type match struct {
	node     *binaryjson.Node
	position int
}

// childKey identifies a value by the position of its parent and its index there.
type childKey struct{ parentPosition, index int }

// positionTable numbers the positions that a search reaches, from 1. A nil table numbers none.
type positionTable map[childKey]int

func (t positionTable) getChild(parent match, index int) match {
	key := childKey{parent.position, index}
	position, isNumbered := t[key]
	if !isNumbered && t != nil {
		position = len(t) + 1
		t[key] = position
	}
	return match{&parent.node.Children[index], position}
}

func (p Path) find(root *binaryjson.Node, wrapsScalars bool) []*binaryjson.Node {
	for ; len(p) > 0 && p[0].Kind == StepMember; p = p[1:] {
		index, isFound := p[0].FindChild(root)
		if !isFound {
			return nil
		}
		root = &root.Children[index]
	}
	if len(p) == 0 {
		return []*binaryjson.Node{root}
	}
	matches := []match{{node: root}}
	// Only a descendants step can reach one value in two ways.
	var positions positionTable
	var isMatched map[int]bool
	for _, step := range p {
		if clear(isMatched); step.Kind == StepDescendants && isMatched == nil {
			positions, isMatched = positionTable{}, map[int]bool{}
			for i := range matches { // These subtrees are disjoint.
				matches[i].position = -i
			}
		}
		candidates := matches
		matches = nil
		for _, candidate := range candidates {
			if !wrapsScalars && candidate.node.Kind != binaryjson.KindArray && (step.Kind == StepElement || step.Kind == StepRange) {
				continue
			}
			step.visitMatches(positions, candidate, func(found match) {
				if !isMatched[found.position] {
					matches = append(matches, found)
				}
				if isMatched != nil {
					isMatched[found.position] = true
				}
			})
		}
	}
	nodes := make([]*binaryjson.Node, len(matches))
	for i, found := range matches {
		nodes[i] = found.node
	}
	return nodes
}

func (s Step) visitMatches(positions positionTable, parent match, visit func(match)) {
	node := parent.node
	isArray := node.Kind == binaryjson.KindArray
	first, last := 0, len(node.Children)-1
	switch s.Kind {
	case StepDescendants:
		visit(parent)
		for i := range node.Children {
			s.visitMatches(positions, positions.getChild(parent, i), visit)
		}
		return
	case StepMember:
		if index, isFound := s.FindChild(node); isFound {
			visit(positions.getChild(parent, index))
		}
		return
	case StepAllMembers, StepAllElements:
		if isArray != (s.Kind == StepAllElements) {
			return
		}
	case StepElement, StepRange:
		if s.Kind == StepElement {
			s.Last = s.First
		}
		if !isArray {
			if s.First.Resolve(1) <= 0 && s.Last.Resolve(1) >= 0 {
				visit(parent)
			}
			return
		}
		first, last = max(s.First.Resolve(len(node.Children)), 0), min(s.Last.Resolve(len(node.Children)), last)
	}
	for i := first; i <= last; i++ {
		visit(positions.getChild(parent, i))
	}
}

// Descend follows the leading steps of p that select at most one value, without decoding anything. If isFound, Find of the remaining
// steps in the result gives the matches of p in root.
func (p Path) Descend(root binaryjson.View) (result binaryjson.View, remaining Path, isFound bool, err error) {
	for ; len(p) > 0 && p[:1].IsSingular(); p = p[1:] {
		step := &p[0]
		if step.Kind == StepElement && !root.IsArray() && step.First.Resolve(1) == 0 {
			continue
		}
		if step.Kind == StepElement && !root.IsArray() || step.Kind == StepMember && !root.IsObject() {
			return root, nil, false, nil
		}
		container, err := root.Open()
		index := step.First.Resolve(container.Count)
		if isFound = index >= 0 && index < container.Count; err == nil && step.Kind == StepMember {
			index, isFound, err = container.FindMember(step.Key)
		}
		if isFound && err == nil {
			root, err = container.GetChild(index)
		}
		if !isFound || err != nil {
			return root, nil, false, err
		}
	}
	return root, p, true, nil
}
