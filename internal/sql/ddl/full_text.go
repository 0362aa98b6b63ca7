package ddl

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/fulltext"
)

// isSearchable reports whether index is a FULLTEXT index whose words package fulltext can find.
func isSearchable(table *catalog.Table, index *catalog.Index) bool {
	return index.Kind == catalog.IndexFullText && index.Parser == "" && len(index.Parts) > 0 &&
		fulltext.SupportsCollation(table.GetPartType(&index.Parts[0]).Collation)
}

// LacksIndexEntries reports whether Session.BuildsDeclaredIndexes would change table.
func LacksIndexEntries(table *catalog.Table, settings *fulltext.Settings) bool {
	rules := settings.GetRules(table)
	return rules.Stopwords != catalog.StopwordsUnknown &&
		slices.ContainsFunc(table.ListUserIndexes(), func(index *catalog.Index) bool { return index.Words != rules && isSearchable(table, index) })
}

// assignWordRules reports whether index is a FULLTEXT index that gets entries. An existing one keeps its rules, or its lack of entries,
// until Session.BuildsDeclaredIndexes, so that an unrelated change of its table stays instant.
func (b *tableBuilder) assignWordRules(index *catalog.Index) bool {
	hasName := func(old *catalog.Index) bool { return old.Name == index.Name && isSearchable(b.old, old) }
	isExisting := index.Words.MaxLength > 0 || slices.ContainsFunc(b.old.DeclaredIndexes, hasName) && !containsName(b.change.DropIndexes, index.Name)
	if settings := b.session.FullText; settings != nil && (!isExisting || b.session.BuildsDeclaredIndexes || b.old.Engine != b.table.Engine) {
		index.Words = settings.GetRules(b.table)
	}
	if !isSearchable(b.table, index) || b.session.IsTemporary || index.Words.Stopwords == catalog.StopwordsUnknown {
		index.Words = catalog.WordRules{}
	}
	return index.Words.MaxLength > 0
}

// checkFullTextLimits rejects a FULLTEXT index in a partitioned table or in a wide character set. A table that already has such
// an index, which earlier releases accepted, stays alterable.
func (b *tableBuilder) checkFullTextLimits() {
	if b.table.Partitioning != nil && slices.ContainsFunc(b.indexes, isFullText) && (b.old.Partitioning == nil || countIndexes(b.old, catalog.IndexFullText) == 0) {
		b.fail(sqlerror.TableCannotHandleFulltext, "The used table type doesn't support FULLTEXT indexes")
	}
	if column := findWideTextColumn(b.table, b.indexes); column != nil && findWideTextColumn(b.old, b.old.DeclaredIndexes) == nil {
		b.fail(sqlerror.BadFulltextColumn, "Column '%s' cannot be part of FULLTEXT index", column.Name)
	}
}

func isFullText(index *catalog.Index) bool { return index.Kind == catalog.IndexFullText }

// findWideTextColumn returns a column of a FULLTEXT index whose character set has no one-byte characters, or nil.
func findWideTextColumn(table *catalog.Table, indexes []*catalog.Index) *catalog.Column {
	for _, index := range indexes {
		if !isFullText(index) || len(index.Parts) == 0 || index.Parts[0].Expression != "" {
			continue
		}
		column := &table.Columns[index.Parts[0].Column]
		if column.Type.Kind.IsText() && slices.Contains([]string{"ucs2", "utf16", "utf16le", "utf32"}, column.Type.Collation.CharsetName()) {
			return column
		}
	}
	return nil
}
