package source

import (
	"fmt"
)

// DisableStatisticsCache makes information_schema report current sizes and AUTO_INCREMENT counters, which
// MySQL 8 otherwise caches for a day. Every source accepts it.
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
