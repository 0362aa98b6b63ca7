package copycheck

import (
	"bytes"
	"encoding/json"
	"sort"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
)

const recordVersion = 1

// record is the state that a Checker on another leader continues from.
type record struct {
	Version int `json:"version"`
	// CheckedSet has the transactions whose changes of Tables are checked. The binlog supplies the keys of all later ones.
	CheckedSet gtid.Set `json:"checked_set"`
	// Tables and ExcludedTableIDs are indexed by catalog.Table.ID.
	Tables           map[uint32]*verify.EqualRanges `json:"tables"`
	ExcludedTableIDs map[uint32]bool                `json:"excluded_table_ids"`
	// PendingBounds are the remaining lookups that the binlog does not supply.
	PendingBounds []pendingBound `json:"pending_bounds,omitempty"`
}

type pendingBound struct {
	TableID uint32     `json:"table_id"`
	Key     []byte     `json:"key"`
	Bound   scan.Bound `json:"bound"`
}

// decodeRecord returns nil for a record that it cannot decode, since a full comparison is always correct.
func decodeRecord(encoded []byte) *record {
	var decoded record
	if json.Unmarshal(encoded, &decoded) != nil || decoded.Version != recordVersion || decoded.Tables == nil || decoded.ExcludedTableIDs == nil {
		return nil
	}
	return &decoded
}

// keySpans are the storage keys of a scan.RangeSet.
type keySpans []struct{ lower, upper []byte }

func encodeSpans(table *catalog.Table, ranges scan.RangeSet) keySpans {
	spans := make(keySpans, len(ranges))
	for i, keys := range ranges {
		spans[i].lower, spans[i].upper = keys.EncodeKeys(table)
	}
	return spans
}

// overlaps reports whether s has a key from lower up to, and without, upper.
func (s keySpans) overlaps(lower, upper []byte) bool {
	index := sort.Search(len(s), func(i int) bool { return bytes.Compare(lower, s[i].upper) < 0 })
	return index < len(s) && bytes.Compare(s[index].lower, upper) < 0
}

func (s keySpans) contains(key string) bool { return s.overlaps([]byte(key), []byte(key+"\x00")) }
