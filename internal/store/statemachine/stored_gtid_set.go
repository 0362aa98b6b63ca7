package statemachine

import (
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// The stored upstream set is the union of the values of sourceKey and recentSourceKey, which sorts after it. A source with
// thousands of former servers has a large set, of which each transaction changes one interval.
const recentSourceKey = sourceKey + "/recent"

// addSourceGTIDs stores the upstream set of after, which is the result of t, and updates after.recentSourceGTIDs.
// Like addCatalogChange, it depends only on the log.
func (m metadataChanges) addSourceGTIDs(t *logentry.Transaction, after *State, isIncremental bool) {
	if t.ResetGTIDs == nil && t.GTIDs.IsEmpty() {
		return
	}
	recent := after.recentSourceGTIDs.Union(t.GTIDs)
	// The square root balances the two writes if each transaction adds an interval.
	if count := recent.CountIntervals() + 1; isIncremental && t.ResetGTIDs == nil && count*count < after.sourceGTIDSet.CountIntervals() {
		after.recentSourceGTIDs, m[recentSourceKey] = recent, recent.AppendBinary(nil)
		return
	}
	if !after.recentSourceGTIDs.IsEmpty() {
		after.recentSourceGTIDs, m[recentSourceKey] = gtid.Set{}, nil
	}
	m[sourceKey] = after.sourceGTIDSet.AppendBinary(nil)
}
