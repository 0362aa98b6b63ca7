package schemachange

import (
	"bytes"
	"context"
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// indexChanges is the changeBatch of a builder. It replaces the entries of each before image with those of the row in its view.
//
// The last change that gives a row an entry, or takes one from it, is compared with a view that has the final entry. No comparison with
// a later view undoes that. So changes may be applied in any order, and repeatedly, but not between the view and the ingestion of a round.
type indexChanges struct {
	rowReader
	deletions, insertions []logentry.Write
	size                  int
	// insertedOwners has the old primary key for each unique prefix of insertions.
	insertedOwners map[string]string
}

func (b *builder) newIndexChanges(ctx context.Context, view *statemachine.View) changeBatch {
	return &indexChanges{rowReader: rowReader{builder: b, ctx: ctx, view: view}, insertedOwners: map[string]string{}}
}

func (c *indexChanges) getSize() int { return c.size }

// listWrites puts the deletions first, because a new primary key may have moved between rows.
func (c *indexChanges) listWrites() []logentry.Write { return slices.Concat(c.deletions, c.insertions) }

func (c *indexChanges) addChange(key, before []byte) error {
	if indexID, _ := rowcodec.DecodeIndexID(key); indexID != c.plan.Work.Old.Primary.ID {
		return c.checkChildren(indexID, before)
	}
	if slices.ContainsFunc(c.job.ScanSpans, func(span scanSpan) bool { return span.isUnscanned(key) }) {
		return nil
	}
	previous, err := c.listEntries(nil, key, before)
	// A row that the statement rejects never got entries.
	if _, isRejected := sqlerror.As(err); err != nil && (!isRejected || c.ctx.Err() != nil) {
		return err
	}
	current, err := c.readEntries(key)
	if err != nil {
		return err
	}
	for _, stale := range previous {
		if err == nil && !slices.ContainsFunc(current, stale.hasSameKey) {
			err = c.deleteEntry(stale)
		}
	}
	for _, added := range current {
		if err == nil && !slices.ContainsFunc(previous, added.hasSameKey) {
			err = c.checkUnique(key, added)
		}
		if !slices.ContainsFunc(previous, added.isEqual) {
			c.setEntry(added)
		}
	}
	return err
}

func (c *indexChanges) setEntry(e rowEntry) {
	c.insertions, c.size = append(c.insertions, logentry.Write{Key: e.key, Value: e.value}), c.size+len(e.key)+len(e.value)
}

// deleteEntry also restores the row that now has the new primary key of stale, because the entries of both rows have equal keys.
func (c *indexChanges) deleteEntry(stale rowEntry) error {
	c.deletions, c.size = append(c.deletions, logentry.Write{Key: stale.key, Delete: true}), c.size+len(stale.key)
	if c.keyMap == nil || stale.index.ID != c.plan.Work.New.Primary.ID {
		return nil
	}
	return c.visitOwners(stale.key, func(_ []byte, entries []rowEntry, _ rowEntry) error {
		for _, e := range entries {
			c.setEntry(e)
		}
		return nil
	})
}

// checkUnique fails if a row other than the one with key has the unique prefix of added.
func (c *indexChanges) checkUnique(key []byte, added rowEntry) error {
	if added.uniquePrefix == nil || c.keyMap == nil && added.index.ID == c.plan.Work.New.Primary.ID {
		return nil
	}
	if other, isFound := c.insertedOwners[string(added.uniquePrefix)]; isFound && other != string(key) {
		return c.newDuplicateError(key, added.index)
	}
	c.insertedOwners[string(added.uniquePrefix)] = string(key)
	return c.visitOwners(added.uniquePrefix, func(ownerKey []byte, _ []rowEntry, _ rowEntry) error {
		if bytes.Equal(ownerKey, key) {
			return nil
		}
		return c.newDuplicateError(key, added.index)
	})
}
