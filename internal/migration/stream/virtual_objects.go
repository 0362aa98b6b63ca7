package stream

import (
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/types/rowcodec"
)

// When a row gets the primary key of a deleted record that is not purged yet, InnoDB computes that record's virtual columns.
// For a TEXT or BLOB it uses the buffer of the new value, so MySQL 8.4 logs other bytes than its indexes get.

var virtualObjectInference = confirm.Inference{Reason: "the stream has computed an indexed virtual column"}

// virtualObjects computes the indexed virtual columns of a table that are large objects.
type virtualObjects struct {
	*dependentExpressions
	// columnIndexes are those columns, and evaluatedIndexes also has their virtual inputs.
	columnIndexes, evaluatedIndexes []int
}

func (r *rowResolver) compileVirtualObjects(table *catalog.Table) (_ *virtualObjects, err error) {
	compiled := &virtualObjects{}
	for columnIndex := range table.Columns {
		if column := &table.Columns[columnIndex]; column.IsVirtual() && column.Type.Kind.IsLargeObject() && table.HasStoredValue(columnIndex) {
			compiled.columnIndexes = append(compiled.columnIndexes, columnIndex)
		}
	}
	if len(compiled.columnIndexes) > 0 {
		compiled.evaluatedIndexes = table.AddVirtualInputs(compiled.columnIndexes)
		compiled.dependentExpressions, err = r.compileExpressions(table, compiled.evaluatedIndexes)
	}
	return compiled, err
}

// correctVirtualObjects returns inserted, the complete image of a row with a new primary key, with the values of its indexes.
func (r *rowResolver) correctVirtualObjects(table *catalog.Table, inserted image) (_ image, err error) {
	if r.unconfirmed == nil {
		return inserted, nil
	}
	compiled := r.virtualObjects[table]
	if compiled == nil {
		if compiled, err = r.compileVirtualObjects(table); err != nil {
			return inserted, newReplayFailure(table, err)
		}
		r.virtualObjects[table] = compiled
	}
	if len(compiled.columnIndexes) == 0 {
		return inserted, nil
	}
	logged, err := decodeImage(table, inserted)
	if err != nil {
		return inserted, err
	}
	var computed rowcodec.Row
	for _, expressions := range compiled.candidates {
		computed, err = computeColumns(table, compiled.evaluatedIndexes, expressions, logged)
		if err == nil && !slices.ContainsFunc(compiled.columnIndexes, func(columnIndex int) bool {
			return !rowcodec.Equal(&table.Columns[columnIndex].Type, logged[columnIndex], computed[columnIndex])
		}) {
			return inserted, nil
		}
	}
	if compiled.dependsOnSettings {
		return inserted, newReplayFailure(table, errors.New("the logged value of an indexed virtual TEXT or BLOB column follows from no known session settings"))
	}
	if r.unconfirmed.AddRow(table, logged, virtualObjectInference); err != nil {
		r.unconfirmed.MarkAmbiguous()
		return inserted, nil
	}
	for _, columnIndex := range compiled.columnIndexes {
		logged[columnIndex] = computed[columnIndex]
	}
	return encodeImage(table, logged), nil
}
