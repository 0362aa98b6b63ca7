package jsonpath

import "github.com/transload/transload/internal/rowcodec/binaryjson"

// Find returns the values that p matches in root, each once. As in MySQL's functions, a value that
// is not an array matches an array step as if it were the only element of one.
func (p Path) Find(root *binaryjson.Node) []*binaryjson.Node { return p.find(root, true) }

// FindWithoutWrapping is like Find, but only an array matches an array step.
func (p Path) FindWithoutWrapping(root *binaryjson.Node) []*binaryjson.Node {
	return p.find(root, false)
}

func (p Path) find(root *binaryjson.Node, wrapsScalars bool) []*binaryjson.Node {
	matches := []*binaryjson.Node{root}
	// Only a descendants step can reach one value in two ways.
	var isMatched map[*binaryjson.Node]bool
	for _, step := range p {
		if clear(isMatched); step.Kind == StepDescendants && isMatched == nil {
			isMatched = map[*binaryjson.Node]bool{}
		}
		candidates := matches
		matches = nil
		for _, candidate := range candidates {
			if !wrapsScalars && candidate.Kind != binaryjson.KindArray && (step.Kind == StepElement || step.Kind == StepRange) {
				continue
			}
			step.visitMatches(candidate, func(match *binaryjson.Node) {
				if !isMatched[match] {
					matches = append(matches, match)
				}
				if isMatched != nil {
					isMatched[match] = true
				}
			})
		}
	}
	return matches
}

func (s Step) visitMatches(node *binaryjson.Node, visit func(*binaryjson.Node)) {
	isArray := node.Kind == binaryjson.KindArray
	first, last := 0, len(node.Children)-1
	switch s.Kind {
	case StepDescendants:
		visit(node)
		for i := range node.Children {
			s.visitMatches(&node.Children[i], visit)
		}
		return
	case StepMember:
		if position, isFound := s.FindChild(node); isFound {
			visit(&node.Children[position])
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
				visit(node)
			}
			return
		}
		first, last = max(s.First.Resolve(len(node.Children)), 0), min(s.Last.Resolve(len(node.Children)), last)
	}
	for i := first; i <= last; i++ {
		visit(&node.Children[i])
	}
}
