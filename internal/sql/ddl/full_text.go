package ddl

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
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
