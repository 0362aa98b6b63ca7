// Package rehearsal tries the statements that applications send through the proxy on the cluster, before the cutover.
package rehearsal

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	maxListedFindings      = 200
	maxListedStatementSize = 500
)

// Kind classifies a finding.
type Kind string

// The kinds.
const (
	KindDifferent Kind = "different"
	KindRejected  Kind = "refused"
	KindSlower    Kind = "slower"
)

// Report summarizes a rehearsal. It has no literal of a statement and no value of a result.
type Report struct {
	// The counts are of distinct statements: those seen, those planned on the cluster, and the reads whose results were compared.
	StatementCount int `json:"statements"`
	PlannedCount   int `json:"planned"`
	ComparedCount  int `json:"compared"`
	// PendingCount is the number of statements whose first sample is still queued.
	PendingCount int `json:"pending"`
	// FindingCount may exceed the length of Findings, which has the most frequent statements of each kind first.
	FindingCount int       `json:"finding_count"`
	Findings     []Finding `json:"findings,omitempty"`
}

// Finding is a statement that the cluster does not execute as the source does.
type Finding struct {
	Kind           Kind   `json:"kind"`
	Digest         string `json:"digest"`
	Database       string `json:"database"`
	Statement      string `json:"statement"`
	ExecutionCount uint64 `json:"executions"`
	Detail         string `json:"detail"`
}

// GetReport returns the findings so far.
func (r *Validator) GetReport() *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &Report{StatementCount: len(r.statements)}
	for _, statement := range r.statements {
		if statement.isPlanned {
			report.PlannedCount++
		} else if statement.isQueued {
			report.PendingCount++
		}
		if statement.isCompared {
			report.ComparedCount++
		}
		if finding := statement.finding; finding.Kind != "" {
			finding.ExecutionCount = statement.executionCount
			report.Findings = append(report.Findings, finding)
		}
	}
	slices.SortFunc(report.Findings, func(left, right Finding) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(right.ExecutionCount, left.ExecutionCount), cmp.Compare(left.Digest, right.Digest))
	})
	report.FindingCount = len(report.Findings)
	report.Findings = report.Findings[:min(report.FindingCount, maxListedFindings)]
	return report
}

var (
	systemSchemaPattern = regexp.MustCompile("(?i)\\b(information_schema|performance_schema|mysql|sys)`?\\s*\\.")
	wordPattern         = regexp.MustCompile(`[\pL\pN_]+`)
)

// NamesSystemSchema reports whether text qualifies a name with one of the server's own databases.
func NamesSystemSchema(text string) bool { return systemSchemaPattern.MatchString(text) }

// IsRejection reports whether err, from planning text, would fail a statement that has succeeded on the source. A missing object
// may be temporary or the result of later DDL, so it counts only if it is one of the server's own.
func IsRejection(err error, text string) bool {
	failure, isResponse := sqlerror.As(err)
	if isResponse && slices.Contains([]uint16{sqlerror.NoSuchTable, sqlerror.UnknownColumn, sqlerror.UnknownDatabase, sqlerror.RoutineDoesNotExist, sqlerror.WrongValueCountOnRow, sqlerror.UnknownTable, sqlerror.UnknownKey}, failure.Number) {
		return NamesSystemSchema(text)
	}
	return isResponse
}

// DescribeRejection returns the message of err without the words that occur in the literals of text.
func DescribeRejection(err error, text string, mode lexer.Mode) string {
	failure, _ := sqlerror.As(err)
	if !slices.Contains([]uint16{sqlerror.NotSupportedYet, sqlerror.NoSuchTable, sqlerror.UnknownColumn, sqlerror.UnknownVariable}, failure.Number) {
		return fmt.Sprint("error ", failure.Number) // Other messages can quote rows and parts of literals.
	}
	words, scanner := map[string]bool{}, lexer.NewLexer(text, mode)
	for token := scanner.Next(); token.Kind != lexer.End; token = scanner.Next() {
		if token.Kind != lexer.Word && token.Kind != lexer.QuotedIdentifier {
			for _, word := range wordPattern.FindAllString(token.Unquote(mode), -1) {
				words[strings.ToLower(word)] = true
			}
		}
	}
	return fmt.Sprintf("error %d: %s", failure.Number, wordPattern.ReplaceAllStringFunc(failure.Message, func(word string) string {
		if words[strings.ToLower(word)] {
			return "?"
		}
		return word
	}))
}
