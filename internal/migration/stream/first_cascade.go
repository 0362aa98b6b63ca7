package stream

import (
	"bytes"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
)

// InnoDB may skip the actions of a foreign key that every definition shows; see blockDetachedChildren. That state is only in the
// source's memory, and may be older than the stream's position, so only its effect reveals it. The first transaction in which
// an action changes a copied row therefore commits a record, which has the child table compared again.

// cascadeRecordPrefix is followed by the qualified name of a foreign key. The value identifies both tables at that transaction.
const cascadeRecordPrefix = "migration/cascade/"

func getCascadeRecordName(child *catalog.Table, foreignKey *catalog.ForeignKey) string {
	return cascadeRecordPrefix + catalog.QuoteQualifiedName(child.Database, foreignKey.Name)
}

// GetCascadeRevision returns a value that changes with the first action of each foreign key of child. It is nil before any.
func GetCascadeRevision(getRecord func(name string) []byte, child *catalog.Table) (revision []byte) {
	for _, foreignKey := range child.ForeignKeys {
		if foreignKey.ChangesChild() {
			revision = append(revision, getRecord(getCascadeRecordName(child, foreignKey))...)
		}
	}
	return revision
}

// recordFirstCascade is called when action changes a row.
func (r *rowResolver) recordFirstCascade(action referentialAction) {
	if r.recordedForeignKeys[action.ForeignKey] || r.tracksAutoIncrement || r.getCoverage(action.Child) != CoverageComplete {
		return
	}
	r.recordedForeignKeys[action.ForeignKey] = true
	name := getCascadeRecordName(action.Child, action.ForeignKey)
	value := fmt.Appendf(nil, "(%d %d.%d %s)", action.Child.Primary.ID, action.parent.ID, action.parent.GetRowsVersion(), action.parent.QualifiedName())
	if !bytes.Equal(r.view.Record(name), value) {
		r.cascadeRecords = append(r.cascadeRecords, logentry.RecordWrite{Name: name, Value: value})
	}
}
