package ddl

import (
	"fmt"

	"github.com/transload/transload/internal/sql/lexer"
)

// editBinlogSQL writes into the statement what a replica would otherwise take from its own settings or state.
func (p *planner) editBinlogSQL() {
	if p.result.IsBinlogSQLGenerated {
		return
	}
	// A replica would stop at an ALGORITHM or LOCK that InnoDB lacks for the change.
	for _, value := range p.statement.MethodValues {
		if !p.dependsOnAlgorithm || !value.Is("copy") {
			p.binlogEdits = append(p.binlogEdits, lexer.Edit{Start: value.Offset, End: value.EndOffset(), Text: "DEFAULT"})
		}
	}
	for _, offset := range p.statement.WeekModeOffsets {
		p.binlogEdits = append(p.binlogEdits, lexer.NewInsertion(offset, fmt.Sprintf(", %d", p.session.DefaultWeekFormat)))
	}
	p.result.BinlogSQL = lexer.ApplyEdits(p.result.BinlogSQL, p.binlogEdits)
}

// FormatBinlogSQL returns BinlogSQL for a table whose AUTO_INCREMENT counter holds counterValue before the statement. An insert that
// was rolled back has raised no replica's counter.
func (r *Result) FormatBinlogSQL(counterValue uint64) string {
	text := r.BinlogSQL
	if r.counterOffset > 0 && counterValue > 0 {
		text = fmt.Sprintf("%s AUTO_INCREMENT = %d,%s", text[:r.counterOffset], max(counterValue, counterValue+1), text[r.counterOffset:])
	}
	return r.binlogComment + text
}
