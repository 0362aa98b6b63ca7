package txn

// modeSet is a set of lock modes. Rows and names use only the last two.
type modeSet uint8

const (
	modeIntentShared modeSet = 1 << iota
	modeIntentExclusive
	modeShared
	modeExclusive
	allModes = modeExclusive<<1 - 1
)

// getConflicts returns the modes that another session cannot hold together with any mode of s.
func (s modeSet) getConflicts() (conflicts modeSet) {
	switch {
	case s&modeExclusive != 0:
		return allModes
	case s == 0:
		return 0
	}
	if s&modeShared != 0 {
		conflicts |= modeIntentExclusive
	}
	if s&modeIntentExclusive != 0 {
		conflicts |= modeShared
	}
	return conflicts | modeExclusive
}

// covers reports whether holding s already excludes everything that mode excludes.
func (s modeSet) covers(mode modeSet) bool { return mode.getConflicts()&^s.getConflicts() == 0 }
