package stream

import (
	"bytes"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

// InnoDB may skip the actions of a foreign key that every definition shows: after the DDL of blockDetachedChildren, and while sessions
// open both tables for the first time after its start. That state is only in the source's memory, so only its effect reveals it.
// The first action of each process of the source that changes a copied row is therefore ambiguous. It also has the child table compared again.

// cascadeRecordPrefix is followed by the qualified name of a foreign key. The value identifies both tables and the source's process at that transaction.
const cascadeRecordPrefix = "migration/first_cascade/"

func getCascadeRecordName(child *catalog.Table, foreignKey *catalog.ForeignKey) string {
	return cascadeRecordPrefix + catalog.QuoteQualifiedName(child.Database, foreignKey.Name)
}

type recordedForeignKey struct {
	foreignKey          *catalog.ForeignKey
	precedesServerStart bool
}

// recordFirstCascade is called when action changes a row.
func (r *rowResolver) recordFirstCascade(action referentialAction) {
	key := recordedForeignKey{action.ForeignKey, r.commitTime.Unix() < r.serverStartTime}
	if r.recordedForeignKeys[key] || r.commitTime.IsZero() {
		return
	}
	r.recordedForeignKeys[key] = true
	name := getCascadeRecordName(action.Child, action.ForeignKey)
	formatValue := func(precedesServerStart bool) []byte {
		return fmt.Appendf(nil, "(%d %d.%d %s %d %t)", action.Child.Primary.ID, action.parent.ID, action.parent.GetRowsVersion(), action.parent.QualifiedName(),
			r.serverStartTime, precedesServerStart)
	}
	// SET TIMESTAMP can make a later transaction of MySQL 5.7 look like an earlier one.
	if value, recorded := formatValue(key.precedesServerStart), r.view.Record(name); !bytes.Equal(recorded, value) && !bytes.Equal(recorded, formatValue(false)) {
		if r.unconfirmed.MarkAmbiguous(); r.getCoverage(action.Child) == CoverageComplete {
			r.cascadeRecords = append(r.cascadeRecords, logentry.RecordWrite{Name: name, Value: value},
				comparisonstate.RequestComparison(action.Child, comparisonstate.Request{Reason: "the first cascade since the source has started"}))
		}
	}
}
