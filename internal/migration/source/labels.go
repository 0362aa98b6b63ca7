package source

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const labelPatternText = `x?'` + literalCharacterPattern + `*'`

var (
	labelPattern = regexp.MustCompile(labelPatternText)
	// labeledColumnPattern captures the name, the type, the labels, the character set and the default of a column in SHOW CREATE TABLE.
	labeledColumnPattern = regexp.MustCompile(columnNamePattern + `(enum|set)\(((?:` + labelPatternText + `,?)+)\)(?: CHARACTER SET (\w+))?` +
		`(?:[ \w]* DEFAULT (` + labelPatternText + `|0x\w+))?`)
	tableCharacterSetPattern = regexp.MustCompile(`(?m)^\) .*?DEFAULT CHARSET=(\w+)`)
)

// UnreadableLabelsError means that the account cannot read the true labels of an ENUM or SET column.
type UnreadableLabelsError struct {
	Table      Definition
	QuotedName string
}

// LabelPrivilegesHint tells how to avoid an UnreadableLabelsError.
const LabelPrivilegesHint = "grant CREATE TEMPORARY TABLES on that database to the source account, and on MySQL 5.7 also SUPER"

// DescribeCause returns the message without the table and the hint.
func (e *UnreadableLabelsError) DescribeCause() string {
	return "MySQL may print the labels of column " + e.QuotedName + " inexactly, and the account cannot create a temporary table to read them"
}

func (e *UnreadableLabelsError) Error() string {
	return e.Table.Describe() + ": " + e.DescribeCause() + "; " + LabelPrivilegesHint
}

// mayLoseLabelBytes reports whether text, which MySQL has printed for labels in characterSet, may stand for other labels.
// MySQL converts them to utf8mb3, and prints a character beyond U+FFFF as a question mark.
func mayLoseLabelBytes(text, characterSet string) bool {
	if SurvivesUTF8(characterSet) {
		return characterSet == "utf8mb4" && strings.Contains(text, "?")
	}
	return strings.Contains(text, "?") || !sqlvalue.IsASCII(text)
}

// restoreLabels replaces the ENUM and SET labels that MySQL may have printed inexactly, and their defaults, with hexadecimal literals.
func (c *Conn) restoreLabels(ctx context.Context, definition *Definition) error {
	const nameGroup, typeGroup, labelsGroup, characterSetGroup, defaultGroup = 1, 2, 3, 4, 5
	text := definition.SQL
	for _, match := range slices.Backward(labeledColumnPattern.FindAllStringSubmatchIndex(text, -1)) {
		getGroup := func(group int) string { return text[max(0, match[2*group]):max(0, match[2*group+1])] }
		replaceGroup := func(group int, replacement string) {
			definition.SQL = definition.SQL[:match[2*group]] + replacement + definition.SQL[match[2*group+1]:]
		}
		characterSet := getGroup(characterSetGroup)
		if tableMatch := tableCharacterSetPattern.FindStringSubmatch(text); characterSet == "" && tableMatch != nil {
			characterSet = tableMatch[1]
		}
		// MySQL omits the leading zero of a byte in a hexadecimal label.
		if !mayLoseLabelBytes(getGroup(labelsGroup), characterSet) && (characterSet != "binary" || !strings.Contains(getGroup(labelsGroup), "x'")) {
			continue
		}
		column := labeledColumn{
			definition: definition, name: getGroup(nameGroup), isSet: getGroup(typeGroup) == "set", hasDefault: getGroup(defaultGroup) != "",
			labelCount: len(labelPattern.FindAllString(getGroup(labelsGroup), -1)),
		}
		literals, err := column.readLabels(ctx, c.config)
		if IsAccessDenied(err) {
			return &UnreadableLabelsError{*definition, column.name}
		} else if err != nil {
			return err
		}
		if column.hasDefault {
			replaceGroup(defaultGroup, literals[column.labelCount])
		}
		replaceGroup(labelsGroup, strings.Join(literals[:column.labelCount], ","))
	}
	return nil
}

// labeledColumn is an ENUM or SET column of a table.
type labeledColumn struct {
	definition *Definition
	// name is quoted.
	name              string
	isSet, hasDefault bool
	labelCount        int
}

// readLabels stores the number of each label in a temporary copy of the column, and returns the values as hexadecimal literals,
// followed by the default if there is one. It has a session of its own, because the caller's may be in a snapshot. None of this reaches the binlog.
func (l labeledColumn) readLabels(ctx context.Context, config Config) (literals []string, err error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// DDL that waits for the caller's session would block this one.
	setup := "SET lock_wait_timeout = 1"
	if conn.Profile().LogsTemporaryTableDrops {
		setup += ", " + LogBinVariable + " = 0"
	}
	probe := catalog.QuoteQualifiedName(l.definition.Database, "transload_label_probe")
	createProbe := func() error {
		return conn.Execute(ctx, setup, fmt.Sprintf("CREATE TEMPORARY TABLE %s (PRIMARY KEY (id)) SELECT 100000 AS id, %s AS label FROM %s LIMIT 0",
			probe, l.name, catalog.QuoteQualifiedName(l.definition.Database, l.definition.Name)))
	}
	if err = createProbe(); GetErrorNumber(err) == mysql.ER_DUPLICATED_VALUE_IN_TYPE {
		// The first attempt has left the table in the cache.
		err = conn.RunInSQLMode(ctx, "", createProbe)
	}
	if err != nil {
		return nil, err
	}
	values := make([]string, l.labelCount)
	for index := range values {
		number := uint64(index + 1)
		if l.isSet {
			number = 1 << index
		}
		values[index] = fmt.Sprintf("(%d, %d)", index, number)
	}
	if l.hasDefault {
		values = append(values, fmt.Sprintf("(%d, DEFAULT)", l.labelCount))
	}
	if err := conn.Execute(ctx, "INSERT INTO "+probe+" (id, label) VALUES "+strings.Join(values, ", ")); err != nil {
		return nil, err
	}
	rows, err := conn.Query(ctx, "SELECT HEX(label) FROM "+probe+" ORDER BY id")
	for _, row := range rows {
		literals = append(literals, "x'"+row[0]+"'")
	}
	return literals, err
}
