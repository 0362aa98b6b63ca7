//go:build mysql

package differential

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// operandForms are the expressions that stand for one type of operand. They read the only row of table w.
type operandForms struct {
	valid string
	// nulls and failures each hold a column's form and a constant one.
	nulls, failures []string
}

var (
	integerFailures = []string{"(9223372036854775807 + one)", "(9223372036854775807 + 1)"}
	// invalidOperands fail in a strict write if they are converted to a number, date or time.
	invalidOperands = []string{"word", "'abc'"}
)

func wrapFailures(pattern string) (wrapped []string) {
	for _, failure := range integerFailures {
		wrapped = append(wrapped, strings.Replace(pattern, "%", failure, 1))
	}
	return wrapped
}

var operandsByType = map[string]operandForms{
	"I": {"one", []string{"null_integer", "NULL", "SIGN(NULL)"}, slices.Concat(integerFailures, invalidOperands)},
	"M": {"(one + 0.5)", []string{"(null_integer + 0.5)", "CAST(NULL AS DECIMAL)"}, wrapFailures("(% + 0.5)")},
	"R": {"(one + 1e0)", []string{"(null_integer + 1e0)", "SQRT(NULL)"}, slices.Concat(wrapFailures("SQRT(%)"), invalidOperands)},
	"S": {"word", []string{"null_text", "NULL", "MONTHNAME(NULL)"}, wrapFailures("CONCAT(%)")},
	"D": {"moment", []string{"null_moment", "DATE(NULL)"}, slices.Concat(wrapFailures("FROM_UNIXTIME(%)"), invalidOperands)},
	"T": {"TIME(moment)", []string{"TIME(null_moment)", "TIME(NULL)"}, slices.Concat(wrapFailures("SEC_TO_TIME(%)"), invalidOperands)},
	"J": {"JSON_ARRAY(word)", []string{"CAST(null_text AS JSON)", "JSON_KEYS(NULL)"}, slices.Concat(wrapFailures("JSON_ARRAY(%)"), invalidOperands)},
	"P": {"'$[0]'", []string{"null_text", "NULL"}, wrapFailures("CONCAT(%)")},
}

// orderedCalls name each operand by its key in operandsByType.
const orderedCalls = `#I + #I ; #M + #M ; #R + #R ; #I - #I ; #M - #M ; #R - #R ; #I * #I ; #M * #M ; #R * #R ; #I / #I ; #R / #R ; #I % #I ; #M % #M ; #R % #R
#I DIV #I ; #M DIV #M ; #R DIV #R ; #I & #I ; #I | #I ; #I ^ #I ; #I << #I ; #I >> #I ; #I XOR #I ; #I AND #I ; #I OR #I
ROUND(#I, #I) ; ROUND(#M, #I) ; ROUND(#R, #I) ; TRUNCATE(#I, #I) ; TRUNCATE(#M, #I) ; TRUNCATE(#R, #I) ; POW(#R, #R) ; ATAN2(#R, #R) ; LOG(#R, #R)
#I = #I ; #M < #M ; #R > #R ; #S = #S ; #D = #D ; #T = #T ; #J = #J ; #I = #R ; #M = #I ; #J = #S ; #S = #J ; #I = #J ; #D = #S ; #S = #D ; #I = #S ; #S = #I
#I <=> #I ; #R <=> #R ; #S <=> #S ; #D <=> #D ; #J <=> #J ; NULLIF(#I, #I) ; NULLIF(#R, #I) ; NULLIF(#S, #S)
(#I, #S) = (#I, #S) ; (#I, #S) < (#I, #S) ; (#I, #S) <=> (#I, #S)
#I BETWEEN #I AND #I ; #M BETWEEN #M AND #M ; #R BETWEEN #R AND #R ; #S BETWEEN #S AND #S ; #D BETWEEN #D AND #D ; #T BETWEEN #T AND #T
#I IN (#I, #I) ; #M IN (#M, #M) ; #R IN (#R, #R) ; #S IN (#S, #S) ; #D IN (#D, #D) ; #J IN (#I, #S) ; #I IN (#I, 1) ; #I IN (7, #I) ; #S IN (#S, 'abc') ; #D IN (#D, NOW())
CASE #I WHEN #I THEN #I ELSE #I END ; CASE #S WHEN #S THEN 1 WHEN #S THEN 2 END ; CASE #R WHEN #R THEN 1 END ; IF(#I, #I, #I) ; COALESCE(#I, #I) ; IFNULL(#S, #S)
GREATEST(#I, #I) ; GREATEST(#M, #M) ; LEAST(#R, #R) ; LEAST(#S, #S) ; GREATEST(#D, #D) ; GREATEST(#T, #T)
FIELD(#I, #I, #I) ; FIELD(#S, #S, #S) ; FIELD(#R, #R, #R) ; FIELD(#M, #M, #M) ; ELT(#I, #S, #S) ; STRCMP(#S, #S) ; #S LIKE #S ; FIND_IN_SET(#S, #S)
CONCAT(#S, #S) ; CONCAT_WS(#S, #S, #S) ; LEFT(#S, #I) ; RIGHT(#S, #I) ; SUBSTRING(#S, #I, #I) ; SUBSTRING_INDEX(#S, #S, #I) ; REPLACE(#S, #S, #S) ; TRIM(#S FROM #S)
LPAD(#S, #I, #S) ; RPAD(#S, #I, #S) ; REPEAT(#S, #I) ; SPACE(#I) ; INSERT(#S, #I, #I, #S) ; LOCATE(#S, #S, #I) ; INSTR(#S, #S) ; CONV(#S, #I, #I) ; FORMAT(#R, #I) ; CHAR(#I, #I) ; SHA2(#S, #I)
REGEXP_LIKE(#S, #S) ; REGEXP_INSTR(#S, #S, #I) ; REGEXP_SUBSTR(#S, #S, #I) ; REGEXP_REPLACE(#S, #S, #S)
#D + INTERVAL #I DAY ; #T + INTERVAL #I HOUR ; #D + INTERVAL #M SECOND ; DATEDIFF(#D, #D) ; TIMESTAMPDIFF(DAY, #D, #D) ; ADDTIME(#D, #T) ; ADDTIME(#T, #T) ; TIMEDIFF(#T, #T) ; TIMEDIFF(#D, #D)
TIMESTAMP(#D, #T) ; TIMESTAMP(#D) ; TIME(#T) ; UNIX_TIMESTAMP(#D) ; WEEK(#D, #I) ; YEARWEEK(#D, #I) ; MAKEDATE(#I, #I) ; MAKETIME(#I, #I, #M) ; DATE_FORMAT(#D, #S) ; TIME_FORMAT(#T, #S)
FROM_UNIXTIME(#I, #S) ; STR_TO_DATE(#S, #S) ; CONVERT_TZ(#D, '+00:00', '+01:00') ; CONVERT_TZ(#D, #S, #S)
JSON_EXTRACT(#J, #P, #P) ; JSON_LENGTH(#J, #P) ; JSON_KEYS(#J, #P) ; JSON_CONTAINS(#J, #J, #P) ; JSON_CONTAINS_PATH(#J, 'one', #P, #P) ; JSON_OVERLAPS(#J, #J) ; #I MEMBER OF (#J)
JSON_ARRAY(#I, #S) ; JSON_OBJECT(#S, #I) ; JSON_SET(#J, #P, #I) ; JSON_INSERT(#J, #P, #I) ; JSON_REPLACE(#J, #P, #I) ; JSON_REMOVE(#J, #P) ; JSON_ARRAY_APPEND(#J, #P, #I)
JSON_ARRAY_INSERT(#J, #P, #I) ; JSON_MERGE_PATCH(#J, #J) ; JSON_MERGE_PRESERVE(#J, #J) ; JSON_SEARCH(#J, 'all', #S, NULL, #P)
PERIOD_ADD(#I, #I) ; PERIOD_DIFF(#I, #I) ; INTERVAL(#I, #I, #I) ; MAKE_SET(#I, #S, #S) ; EXPORT_SET(#I, #S, #S, #S, #I) ; AES_ENCRYPT(#S, #S) ; AES_DECRYPT(#S, #S)`

var operandPattern = regexp.MustCompile(`#[A-Z]`)

// fillOperands replaces the operands of call by valid ones, except those whose index is in special.
func fillOperands(call string, special map[int]string) string {
	index := -1
	return operandPattern.ReplaceAllStringFunc(call, func(key string) string {
		index++
		if operand, isSpecial := special[index]; isSpecial {
			return operand
		}
		return operandsByType[key[1:]].valid
	})
}

// listOrderCases returns call with each failing operand: alone, beside each NULL, and in a branch that is not taken.
func listOrderCases(call string) (expressions []string) {
	keys := operandPattern.FindAllString(call, -1)
	for failingIndex, failingKey := range keys {
		for _, failure := range operandsByType[failingKey[1:]].failures {
			alone := fillOperands(call, map[int]string{failingIndex: failure})
			expressions = append(expressions, alone, "IF(one = 1, NULL, "+alone+")")
			for nullIndex, nullKey := range keys {
				for _, null := range operandsByType[nullKey[1:]].nulls {
					if nullIndex != failingIndex {
						expressions = append(expressions, fillOperands(call, map[int]string{failingIndex: failure, nullIndex: null}))
					}
				}
			}
		}
	}
	return expressions
}

// TestOrderOfEvaluation checks that a failing operand fails the statement exactly if it does in MySQL.
func TestOrderOfEvaluation(t *testing.T) {
	s, counts := startServers(t).openSession(t, "evaluation_order"), &tally{toleratesDiagnostics: true}
	s.prepare("CREATE TABLE w (one INT, word VARCHAR(9), moment DATETIME, null_integer INT, null_text VARCHAR(9), null_moment DATETIME, result BLOB)",
		"INSERT INTO w (one, word, moment) VALUES (1, 'abc', '2024-02-29 12:34:56')")
	for call := range strings.SplitSeq(strings.ReplaceAll(orderedCalls, "\n", " ; "), " ; ") {
		for _, expression := range listOrderCases(call) {
			s.compareGenerated(counts, call, "UPDATE w SET result = "+expression, "w")
		}
	}
	counts.report(t)
}
