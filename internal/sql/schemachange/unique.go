package schemachange

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The entries of an unfinished index come from different views, so two with one unique prefix are only a possible duplicate.
// It is real if both rows have that prefix in one view.
//
// If the primary key changes, an entry does not name its old row, and two rows with one new key overwrite each other. The key map
// resolves both: it is a temporary secondary index of the old table on the new primary key.

// rowEntry is an entry that owns its bytes.
type rowEntry struct {
	entry
	// uniquePrefix is the result of transformer.getUniquePrefix.
	uniquePrefix []byte
}

func (e rowEntry) hasSameKey(other rowEntry) bool { return bytes.Equal(e.key, other.key) }

func (e rowEntry) isEqual(other rowEntry) bool {
	return e.hasSameKey(other) && bytes.Equal(e.value, other.value)
}

// rowReader derives entries from the old rows of one view.
type rowReader struct {
	*builder
	ctx  context.Context
	view *statemachine.View
}

// listEntries returns the entries of an old row. encoded is nil for an absent row, and view for a before image.
func (r rowReader) listEntries(view *statemachine.View, key, encoded []byte) (entries []rowEntry, err error) {
	if encoded == nil {
		return nil, nil
	}
	err = r.transformer.visitEntries(view, key, encoded, func(e entry) error {
		e.key, e.value = bytes.Clone(e.key), bytes.Clone(e.value)
		prefix, err := r.transformer.getUniquePrefix(e)
		entries = append(entries, rowEntry{e, prefix})
		return err
	})
	return entries, err
}

func (r rowReader) readEntries(key []byte) ([]rowEntry, error) {
	encoded, _, err := r.view.Get(nil, key)
	if err != nil {
		return nil, err
	}
	return r.listEntries(r.view, key, encoded)
}

func (r rowReader) newDuplicateError(key []byte, index *catalog.Index) error {
	if _, err := r.readEntries(key); err != nil {
		return err
	}
	return r.transformer.newDuplicateError(index)
}

func replaceIndexID(key []byte, indexID uint32) []byte {
	return append(rowcodec.IndexPrefix(indexID), key[rowcodec.IndexPrefixSize:]...)
}

// visitOldKeys calls visit with the old primary key of each stored entry that starts with prefix. A key may repeat.
func (r rowReader) visitOldKeys(prefix []byte, visit func(key []byte) error) error {
	work := r.plan.Work
	indexID, _ := rowcodec.DecodeIndexID(prefix)
	isPrimary := indexID == work.New.Primary.ID
	if isPrimary && r.keyMap != nil {
		prefix = replaceIndexID(prefix, r.keyMap.ID)
	}
	return visitSpan(r.ctx, r.view, logentry.Span{Start: prefix, End: rowcodec.AppendPrefixEnd(nil, prefix)}, func(key, value []byte) error {
		if isPrimary && r.keyMap == nil {
			return visit(replaceIndexID(key, work.Old.Primary.ID))
		}
		primaryKey, err := rowcodec.PrimaryKeyFromIndexEntry(nil, work.Old, key, value)
		switch {
		case err != nil:
			return err
		case r.keyMap != nil && !isPrimary:
			return r.visitOldKeys(replaceIndexID(primaryKey, work.New.Primary.ID), visit)
		}
		return visit(primaryKey)
	})
}

// visitOwners calls visit for each row of visitOldKeys that still has an entry with prefix, which is match.
func (r rowReader) visitOwners(prefix []byte, visit func(key []byte, entries []rowEntry, match rowEntry) error) error {
	return r.visitOldKeys(prefix, func(key []byte) error {
		entries, err := r.readEntries(key)
		matchIndex := slices.IndexFunc(entries, func(e rowEntry) bool { return bytes.HasPrefix(e.key, prefix) })
		if err != nil || matchIndex < 0 {
			return err
		}
		return visit(key, entries, entries[matchIndex])
	})
}

// errExemptPrefix means that a prefix has a NULL part, so that any number of rows may share it.
var errExemptPrefix = errors.New("the prefix is exempt from uniqueness")

// checkPrefix fails if two rows have prefix, which is that of a unique secondary index or of the key map.
func (r rowReader) checkPrefix(prefix []byte) error {
	if indexID, _ := rowcodec.DecodeIndexID(prefix); indexID == r.job.KeyMapID {
		prefix = replaceIndexID(prefix, r.plan.Work.New.Primary.ID)
	}
	var firstKey []byte
	err := r.visitOwners(prefix, func(key []byte, _ []rowEntry, match rowEntry) error {
		switch {
		case match.uniquePrefix == nil:
			return errExemptPrefix
		case firstKey != nil && !bytes.Equal(key, firstKey):
			return r.newDuplicateError(firstKey, match.index)
		}
		firstKey = key
		return nil
	})
	if errors.Is(err, errExemptPrefix) {
		return nil
	}
	return err
}

// listUniqueSpans returns the indexes in which different rounds may have stored a duplicate.
func (b *builder) listUniqueSpans() (spans []scanSpan) {
	for _, index := range b.listIndexes() {
		if index == b.keyMap || index.Unique && index.ID != b.plan.Work.New.Primary.ID {
			spans = append(spans, newScanSpan(getIndexSpan(index)))
		}
	}
	return spans
}

// checkUniqueSpan checks about MemoryBudget bytes of the first of job.UniqueSpans, and submits a checkpoint.
func (b *builder) checkUniqueSpan(ctx context.Context) error {
	view, err := b.openView(ctx, b.plan.listReadTables()...)
	if err != nil {
		return err
	}
	defer view.Close()
	defer admission.ReleaseSlot(ctx)
	reader := rowReader{builder: b, ctx: ctx, view: view}
	var previousPrefix, nextKey []byte
	var byteCount, prefixCount, repetitionCount int
	err = visitSpan(ctx, view, b.job.UniqueSpans[0].getBounds(), func(key, value []byte) error {
		prefix, _, err := rowcodec.SplitIndexEntry(key, value)
		if err != nil {
			return err
		}
		if byteCount += len(key); bytes.Equal(prefix, previousPrefix) {
			if repetitionCount++; repetitionCount > 1 {
				return nil
			}
			return reader.checkPrefix(prefix)
		}
		if prefixCount++; prefixCount%rowsPerLimitCheck == 0 {
			if byteCount >= b.MemoryBudget {
				nextKey = bytes.Clone(prefix)
				return errLimitReached
			}
			if admission.Yield(ctx) != nil {
				return context.Cause(ctx)
			}
		}
		previousPrefix, repetitionCount = append(previousPrefix[:0], prefix...), 0
		return nil
	})
	if err != nil {
		return err
	}
	if b.job.UniqueSpans[0].Start = nextKey; nextKey == nil {
		b.job.UniqueSpans = b.job.UniqueSpans[1:]
	}
	return b.submitCheckpoint(ctx)
}
