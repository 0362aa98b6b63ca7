//go:build mysql

package enginetest

import "regexp"

// skip gives the reason for the statements that match a pattern.
type skip struct {
	pattern *regexp.Regexp
	reason  string
}

func newSkip(pattern, reason string) skip { return skip{regexp.MustCompile("(?is)" + pattern), reason} }

func findReason(skips []skip, statement string) string {
	for _, candidate := range skips {
		if candidate.pattern.MatchString(statement) {
			return candidate.reason
		}
	}
	return ""
}

// notComparable are statements that are not sent to either server.
var notComparable = []skip{
	newSkip(`^\s*$`, "empty statement"),
	newSkip(`^\s*(explain|desc(ribe)?\s+(select|plan|format))`, "plans are specific to the server"),
	newSkip(`^\s*(grant|revoke|(create|drop|alter)\s+(user|role)|kill|load\s+data)\b|\b(outfile|dumpfile|load_file)\b`, "needs accounts or files"),
	newSkip(`^\s*set\s.*\b(global|persist)`, "would change the MySQL server that the scripts share"),
	newSkip(`^\s*(select|with).*\b(rand\s*\(\s*\)|uuid\(|uuid_short|random_bytes|now\s*\(|sysdate|curtime|current_time|localtime|utc_time|unix_timestamp\(\)|connection_id|version|user\(|current_user|sleep)`,
		"the result depends on the time, the connection or chance"),
}

// knownDifferences are statements that run on both servers and may give different answers.
var knownDifferences = []skip{
	newSkip(`^show (create (view|trigger)|procedure status|triggers)`, "the test's session has no account, creation times are not stored, and a view keeps its text"),
	newSkip(`^show create table \w+int_tbl|^show create table int_tbl`, "an exhausted AUTO_INCREMENT counter shows the largest value plus one"),
	newSkip(`^select auto_increment from information_schema`, "MySQL caches table statistics"),
	newSkip(`^select trigger_name from information_schema`, "MySQL lists the triggers of its sys database"),
	newSkip(`^desc(ribe)? t(33|8)?;?$|^select table_name, column_name, column_default`, "MySQL escapes the quotes of a default expression, prefers MUL to UNI, and widens integers in CREATE TABLE ... SELECT otherwise"),
	newSkip(`^create table child_(datetime0|time0|timestamp0|dec_4_1)`, "a foreign key between different precisions is refused"),
	newSkip(`^alter table auto auto_increment = 19\.9`, "a fraction as a table option is a syntax error"),
	newSkip(`^select @@timestamp$`, "the result depends on the time"),
	newSkip(`^select found_rows\(\)$`, "FOUND_ROWS after UPDATE is undefined in MySQL's manual"),
	newSkip(`^select @z, @x, @y$`, "follows a refused SELECT ... INTO from VALUES"),
	newSkip(`^\s*select\s+x\s+from\s+\(select \* from xy\) sq1\s+union all`, "LIMIT without ORDER BY"),
	newSkip(`^execute s using @c$`, "MySQL keeps the parameter's type from the first execution"),
	newSkip(`^select \* from t1 where a = 3 order by a$`, "MySQL evaluates a default expression before a column that INSERT lists later"),
	newSkip(`^select 1 from dual where \(null, null\) <=> \(select`, "an empty row subquery is a row of NULLs here, and unequal to one in MySQL"),
	newSkip(`^insert ignore into y select|^select group_concat\(name order by \(select value from`, "error 1242 where MySQL ignores the subquery's surplus rows"),
	newSkip(`^insert into a \(select t.i from b as t, b`, "error 1054: ON DUPLICATE KEY UPDATE cannot refer to the tables of the SELECT"),
	newSkip(`^select 0 as a, 1 as a, \(select`, "error 1052 for an ambiguous alias, of which MySQL takes the first"),
}
