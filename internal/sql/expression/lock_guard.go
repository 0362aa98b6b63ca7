package expression

import "slices"

// HasUnknownLockGuard reports whether MySQL may skip a call of a named lock because of one of conjuncts that EvaluateLockConditions
// does not evaluate before the call.
func HasUnknownLockGuard(conjuncts []Expression) bool {
	callIndex := slices.IndexFunc(conjuncts, hasCachedConditionCall)
	if callIndex < 0 {
		return false
	}
	isNullTest := func(e Expression) bool { call, isCall := e.(*Call); return isCall && call.Name == "isnull" }
	for index, conjunct := range conjuncts {
		if isConstantCondition(conjunct) {
			if index > callIndex && !hasCachedConditionCall(conjunct) {
				return true
			}
		} else if Contains(conjunct, isNullTest) {
			return true
		}
	}
	return false
}

// DiscardLockConditions leaves the calls of named locks to the rows that reach them.
func (f *Properties) DiscardLockConditions() { f.lockConditions = nil }
