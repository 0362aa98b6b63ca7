package ddl

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// reinterpretLabels implements CONVERT TO CHARACTER SET for an ENUM or SET. MySQL keeps the bytes of the labels instead of converting
// them, which corrupts their text, so only a statement that the source has executed may do that. A label that becomes invalid ends
// before its first invalid byte, as in SHOW CREATE TABLE, and no row may have it.
func (b *tableBuilder) reinterpretLabels(column *catalog.Column, from catalog.Collation) {
	t := &column.Type
	if sqlvalue.IsASCII(strings.Join(t.Labels, "")) && !sqlvalue.IsWide(from) && !sqlvalue.IsWide(t.Collation) || from.CharsetName() == t.Collation.CharsetName() ||
		from.CharsetName() == "utf8mb3" && t.Collation.CharsetName() == "utf8mb4" {
		return
	}
	rejection := sqlerror.NewUnsupported("CONVERT TO CHARACTER SET that changes the text of the labels of column %s", column.Name)
	isUTF8 := strings.HasPrefix(t.Collation.CharsetName(), "utf8")
	if b.session.isClient() || len(b.change.Columns)+len(b.change.ColumnEdits) > 0 || sqlvalue.IsWide(from) || !isUTF8 && t.Collation.CharsetName() != "latin1" {
		b.failWith(rejection)
		return
	}
	labels := make([]string, len(t.Labels))
	for i, label := range t.Labels {
		stored, _ := rowcodec.Transcode(nil, from, catalog.CollationDefault, []byte(label))
		if isUTF8 && !utf8.Valid(stored) {
			for !utf8.Valid(stored) {
				stored = stored[:len(stored)-1]
			}
			condition := fmt.Sprintf("((%s + 0) <> %d)", catalog.QuoteIdentifier(column.Name), i+1)
			if t.Kind == catalog.KindSet {
				condition = fmt.Sprintf("((%s & %d) = 0)", catalog.QuoteIdentifier(column.Name), uint64(1)<<i)
			}
			b.work.Conditions = append(b.work.Conditions, Condition{Expression: condition, Error: rejection})
		}
		text, _ := rowcodec.Transcode(nil, catalog.CollationDefault, t.Collation, stored)
		labels[i] = string(text)
	}
	t.Labels, b.relabeledColumns = labels, append(b.relabeledColumns, column.Name)
}
