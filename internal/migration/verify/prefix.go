package verify

import (
	"slices"
	"sync"
)

// A table that one connection reads has no key ranges. Both sides usually hold its rows in nearly the same order, though, so at some
// row counts their first rows are equal multisets. An interrupted comparison continues after the last such prefix.
// Equal remainders then prove the table equal. Different ones prove nothing, and the table is compared from its start.

// checkpointRowCount is the distance between the row counts at which the sides are compared.
const checkpointRowCount = 1024

// equalPrefix is the part of a table that an unfinished comparison has found equal.
type equalPrefix struct {
	// LastKey is the cluster's storage key of the last row. RowCount only reports progress, since deletes outdate it.
	LastKey  []byte `json:"last_key"`
	RowCount int64  `json:"row_count"`
}

// runningSum sums the hashes of one side's rows.
type runningSum struct {
	rowCount int64
	sum      uint64
	// checkpoints are those that the other side has not reached. They need prefixMatcher.mutex.
	checkpoints []checkpoint
}

type checkpoint struct {
	sum uint64
	key []byte
}

// prefixMatcher finds equal prefixes while one goroutine adds the rows of each side.
type prefixMatcher struct {
	source, cluster runningSum
	save            func(equalPrefix)

	mutex sync.Mutex
	// rowCount is that of the last checkpoint that both sides have reached, with the skipped rows.
	rowCount int64
}

// addRow takes the storage key of a row of the cluster, and nil for one of the source.
func (m *prefixMatcher) addRow(side *runningSum, hash uint64, key []byte) {
	side.sum += hash
	if side.rowCount++; side.rowCount%checkpointRowCount != 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	side.checkpoints = append(side.checkpoints, checkpoint{side.sum, slices.Clone(key)})
	if len(m.source.checkpoints) == 0 || len(m.cluster.checkpoints) == 0 {
		return
	}
	m.rowCount += checkpointRowCount
	if local := m.cluster.checkpoints[0]; local.sum == m.source.checkpoints[0].sum {
		m.save(equalPrefix{local.key, m.rowCount})
	}
	m.source.checkpoints, m.cluster.checkpoints = m.source.checkpoints[1:], m.cluster.checkpoints[1:]
}
