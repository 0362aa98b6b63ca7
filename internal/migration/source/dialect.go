package source

import (
	"fmt"
	"strings"

	"github.com/transload/transload/internal/sql/ddl"
)

// Dialect is a family of servers that accept the same administrative SQL. Callers write that SQL for MySQL 8.
type Dialect uint8

// The dialects.
const (
	// MySQL8 includes later versions.
	MySQL8 Dialect = iota
	MySQL57
	// Transload is the built-in upstream or another cluster.
	Transload
)

// Dialect returns the dialect of the server.
func (c *Conn) Dialect() Dialect {
	switch {
	case c.isTransload:
		return Transload
	case ddl.IsMySQL57(c.VersionNumber()):
		return MySQL57
	default:
		return MySQL8
	}
}

// GetDefinitionVersion returns the ddl.Session.ServerVersion for the output of SHOW CREATE. From MySQL 8 on, that
// output has one meaning, and the result is zero.
func (c *Conn) GetDefinitionVersion() int {
	if c.Dialect() == MySQL57 {
		return c.VersionNumber()
	}
	return 0
}

// Translate replaces the replication keywords and the names of variables and privileges in text with those of d.
// Quoted strings stay as they are.
func (d Dialect) Translate(text string) string {
	if d != MySQL57 {
		return text
	}
	return renamedTermPattern.ReplaceAllStringFunc(text, func(term string) string {
		if renamed, isRenamed := mysql57Terms[term]; isRenamed {
			return renamed
		}
		return term
	})
}

// FormatDoubleCast returns an expression for the exact value of a FLOAT or DOUBLE expression.
func (d Dialect) FormatDoubleCast(expression string) string {
	if d == MySQL57 {
		// Unlike an addition, this keeps the sign of zero.
		return expression + " * 1e0"
	}
	return "CAST(" + expression + " AS DOUBLE)"
}

// DisableStatisticsCache makes information_schema report current sizes and AUTO_INCREMENT counters, which
// MySQL 8 otherwise caches for a day. It is valid in every dialect.
const DisableStatisticsCache = "SET SESSION autocommit = 1 /*!80000 , information_schema_stats_expiry = 0 */"

// SequenceColumn has a prefix, so that it hides no column of an outer query.
const SequenceColumn = "transload_index"

// FormatSequence returns a derived table, without an alias, whose SequenceColumn has the values 0 to count-1.
func FormatSequence(count int) string {
	text := []byte("(SELECT 0 AS " + SequenceColumn)
	for value := 1; value < count; value++ {
		text = fmt.Append(text, " UNION ALL SELECT ", value)
	}
	return string(text) + ")"
}

// TranslateHint is Translate for advice to an operator, which may contain SET PERSIST.
func (d Dialect) TranslateHint(text string) string {
	if d == MySQL57 && strings.Contains(text, "SET PERSIST") {
		text = strings.ReplaceAll(text, "SET PERSIST", "SET GLOBAL") + "; also set it in the option file"
	}
	return d.Translate(text)
}
