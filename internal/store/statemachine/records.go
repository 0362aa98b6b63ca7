package statemachine

import (
	"bytes"
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"github.com/transload/transload/internal/store/logentry"
)

// Records is an immutable set of named records. It shares its unchanged tree nodes with those that it derives from.
type Records struct{ tree btree.Map[string, []byte] }

// Record returns the value of the named record, or nil.
func (r *Records) Record(name string) []byte {
	value, _ := r.tree.Get(name)
	return value
}

// ScanRecords yields the name and value of each record whose name starts with prefix, in name order.
func (r *Records) ScanRecords(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		r.tree.Ascend(prefix, func(name string, value []byte) bool { return strings.HasPrefix(name, prefix) && yield(name, value) })
	}
}

// ApplyWrites returns the records after writes. It copies only the tree nodes on the paths to them.
func (r *Records) ApplyWrites(writes []logentry.RecordWrite) Records {
	next := *r // Copy modifies its receiver.
	next.tree = *next.tree.Copy()
	for _, write := range writes {
		if write.Value == nil {
			next.tree.Delete(write.Name)
		} else {
			next.tree.Set(write.Name, bytes.Clone(write.Value))
		}
	}
	return next
}
