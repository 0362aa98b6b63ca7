package executor

import (
	"slices"

	"bytes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Pass is one scan of one index. A Scan has several for an OR of different indexes, or for several MIN and MAX.
type Pass struct {
	Index *catalog.Index
	// Searched is Index with the parts of the primary key that follow its own in a key.
	Searched *catalog.Index
	// SearchedTable, if not nil, has the columns of Searched instead of the stored table.
	SearchedTable *catalog.Table
	Condition     keyrange.Conjunction
	IsReverse     bool
	// Coverage is nil unless the keys of a secondary index yield every column that is read.
	Coverage *Coverage
	// Repeated, if not nil, has leading parts of Index. An entry that agrees with the previous one in them gives the same result.
	Repeated *catalog.Index
	// Sample is nil to return all matching rows.
	Sample *Sample
	// SkipsFirstPart applies Condition under each value of the first part, which it does not restrict.
	SkipsFirstPart bool
	// SpanLimit is nil to read each span to its end.
	SpanLimit *SpanLimit
	// Search is nil unless Index is a FULLTEXT index. It then replaces Condition.
	Search *SearchPass
}

// SpanLimit ends a span after as many matching rows as the sum of Counts, if its keys agree in PartCount leading parts.
type SpanLimit struct {
	PartCount int
	Counts    []expression.Expression
}

// mayAscendInMySQL reports whether MySQL may do the work of a reverse pass with an ascending scan and an aggregate or a sort.
func (p *Pass) mayAscendInMySQL() bool {
	return p.Sample != nil || p.SpanLimit != nil || slices.ContainsFunc(p.Searched.Parts, func(part catalog.IndexPart) bool { return part.Descending })
}

func (p *Pass) String() string {
	description := p.Index.Name
	if p.Search != nil {
		description += " full-text search"
	} else if p.Condition.IsEmpty() && p.Sample == nil {
		description += " full scan"
	}
	if p.IsReverse {
		description += " reverse"
	}
	if p.SkipsFirstPart {
		description += " skip scan"
	}
	if p.Sample != nil {
		description += " first of each group"
	}
	if p.SpanLimit != nil {
		description += " limit per range"
	}
	return description
}

// Coverage says where the columns of a row come from if the row is not read.
type Coverage struct {
	// Assumed holds an equality on each leading part up to the last one that cannot be decoded, such as a string. The operand then
	// stands for the column, which nothing but that equality reads.
	Assumed keyrange.Conjunction
	// IndexParts follow those of Assumed.
	IndexParts, PrimaryParts []catalog.IndexPart
}

// Sample makes a pass skip the rest of a group after its first matching row.
type Sample struct {
	// Leading has the parts in which the rows of a group agree.
	Leading catalog.Index
	// The column at ExtremeIndex, unless that is -1, must not be NULL in that row.
	ExtremeIndex int
}

// skipGroup removes the keys up to the end of the group whose keys begin with start from spans, which are in the order of the scan.
func (s *Sample) skipGroup(spans []keyrange.Span, start []byte, isReverse bool) []keyrange.Span {
	end := rowcodec.AppendPrefixEnd(nil, start)
	for ; len(spans) > 0; spans = spans[1:] {
		next := &spans[0]
		if isReverse && bytes.Compare(next.Upper, start) > 0 {
			next.Upper, next.Values = start, nil
		} else if !isReverse && bytes.Compare(next.Lower, end) < 0 {
			next.Lower, next.Values = end, nil
		}
		if !next.IsEmpty() {
			break
		}
	}
	return spans
}
