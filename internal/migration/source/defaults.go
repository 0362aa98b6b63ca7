package source

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
)

const columnNamePattern, literalCharacterPattern = "(?m)^  (`(?:[^`\n]|``)+`) ", `(?:[^'\\]|''|\\.)`

// These patterns capture the name and the default of a column in SHOW CREATE TABLE.
var (
	textDefaultPattern   = regexp.MustCompile(columnNamePattern + `(?:var)?char\(\d+\)[ \w]* DEFAULT ('` + literalCharacterPattern + `+')`)
	maskedDefaultPattern = regexp.MustCompile(columnNamePattern + `(?:var)?char\(\d+\)[ \w]* DEFAULT ('` + literalCharacterPattern + `*\?` + literalCharacterPattern + `*')`)
	binaryDefaultPattern = regexp.MustCompile(columnNamePattern + `(?:var)?binary\(\d+\)[ \w]* DEFAULT ('` + literalCharacterPattern + `+')`)
)

var characterSetPattern = regexp.MustCompile(`(?:CHARACTER SET |CHARSET=)(\w+)`)

// restoreStringDefaults replaces the defaults that MySQL may print inexactly with hexadecimal literals. It converts text to UTF-8.
// Older versions also replace a character beyond U+FFFF with a question mark, and do not escape binary data.
func (c *Conn) restoreStringDefaults(ctx context.Context, definition *Definition) error {
	textPattern := maskedDefaultPattern
	if slices.ContainsFunc(characterSetPattern.FindAllStringSubmatch(definition.SQL, -1), func(match []string) bool { return !SurvivesUTF8(match[1]) }) {
		textPattern = textDefaultPattern
	}
	for _, pattern := range []*regexp.Regexp{textPattern, binaryDefaultPattern} {
		if err := c.restoreDefaults(ctx, definition, pattern, "CONCAT('0x', HEX(DEFAULT(x.%s)))"); err != nil {
			return err
		}
	}
	return nil
}

// floatDefaultPattern captures the name and the default of a FLOAT column in SHOW CREATE TABLE.
var floatDefaultPattern = regexp.MustCompile(columnNamePattern + "float(?: unsigned| zerofill| NOT NULL)* DEFAULT '([^']*)'")

// restoreFloatDefaults replaces the FLOAT defaults, which MySQL prints with six digits, with exact ones.
func (c *Conn) restoreFloatDefaults(ctx context.Context, definition *Definition) error {
	return c.restoreDefaults(ctx, definition, floatDefaultPattern, c.profile.FormatDoubleCast("DEFAULT(x.%s)"))
}

// restoreDefaults replaces the second group of each match of pattern with the value of expressionFormat for the column in the first.
func (c *Conn) restoreDefaults(ctx context.Context, definition *Definition, pattern *regexp.Regexp, expressionFormat string) error {
	text := definition.SQL
	if !strings.Contains(text, " DEFAULT '") {
		return nil
	}
	for _, match := range slices.Backward(pattern.FindAllStringSubmatchIndex(text, -1)) {
		// The outer derived table keeps the column's default, and has a row even if the table is empty.
		row, err := c.QueryRow(ctx, fmt.Sprintf("SELECT "+expressionFormat+" FROM (SELECT t.%[1]s FROM (SELECT 1) AS o "+
			"LEFT JOIN (SELECT %[1]s FROM %s LIMIT 1) AS t ON TRUE LIMIT 1) AS x", text[match[2]:match[3]], catalog.QuoteQualifiedName(definition.Database, definition.Name)), 1)
		if err != nil {
			return err
		}
		text = text[:match[4]] + row[0] + text[match[5]:]
	}
	definition.SQL = text
	return nil
}

// timeWithoutDefaultPattern matches a TIMESTAMP or DATETIME column for which SHOW CREATE TABLE prints no default.
var timeWithoutDefaultPattern = regexp.MustCompile(columnNamePattern + `(?:timestamp|datetime)(?:\(\d\))?(?: NOT)?(?: NULL)?(?:,?$| ON UPDATE | COMMENT | /\*)`)

// readHiddenDefaults sets definition.HiddenDefaults. MySQL 5.7 does not expose them.
func (c *Conn) readHiddenDefaults(ctx context.Context, definition *Definition) error {
	if definition.HiddenDefaults = nil; !timeWithoutDefaultPattern.MatchString(definition.SQL) {
		return nil
	}
	rows, err := c.Query(ctx, "SHOW COLUMNS FROM "+catalog.QuoteQualifiedName(definition.Database, definition.Name)+
		" WHERE `Default` IS NULL AND Extra LIKE 'DEFAULT_GENERATED%'")
	for _, row := range rows {
		definition.HiddenDefaults = append(definition.HiddenDefaults, row[0])
	}
	return err
}

// ProbeHiddenDefaults sets the HiddenDefaults of the tables of a MySQL 5.7 server, which only an insert reveals. A table with partitions
// or a FULLTEXT index has no temporary copy, nor has any for an account without CREATE TEMPORARY TABLES and SUPER. It gets only readFlaggedDefaults.
func (c *Conn) ProbeHiddenDefaults(ctx context.Context, schema *Schema) error {
	if !c.profile.HidesTimeDefaults {
		return nil
	}
	conn, err := c.ConnectAgain(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	// MySQL 5.7 would log the removal of the temporary tables.
	setupError := conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1", "SET SESSION "+LogBinVariable+" = 0, sql_mode = ''")
	if setupError != nil && !IsAccessDenied(setupError) {
		return setupError
	}
	for index := range schema.Definitions {
		definition := &schema.Definitions[index]
		if err = setupError; err == nil {
			err = conn.probeTimeDefaults(ctx, definition)
		}
		if setupError != nil || IsRejection(err) {
			err = conn.readFlaggedDefaults(ctx, definition)
		}
		if err != nil && !IsRejection(err) {
			return err
		}
	}
	return nil
}

// readFlaggedDefaults finds the hidden defaults of TIMESTAMP columns without ON UPDATE. The flags of other columns do not depend on them.
func (c *Conn) readFlaggedDefaults(ctx context.Context, definition *Definition) error {
	const onUpdateNowFlag = 1 << 13
	var quotedNames []string
	for _, match := range timeWithoutDefaultPattern.FindAllStringSubmatch(definition.SQL, -1) {
		quotedNames = append(quotedNames, match[1])
	}
	if definition.Kind != KindTable || quotedNames == nil {
		return nil
	}
	stop := context.AfterFunc(ctx, c.Close)
	defer stop()
	result, err := c.client.Execute("SELECT " + strings.Join(quotedNames, ", ") + " FROM " + catalog.QuoteQualifiedName(definition.Database, definition.Name) + " LIMIT 0")
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer result.Close()
	for _, field := range result.Fields {
		if field.Flag&(mysql.TIMESTAMP_FLAG|onUpdateNowFlag) == mysql.TIMESTAMP_FLAG {
			definition.HiddenDefaults = append(definition.HiddenDefaults, string(field.Name))
		}
	}
	return nil
}

func (c *Conn) probeTimeDefaults(ctx context.Context, definition *Definition) (err error) {
	matches := timeWithoutDefaultPattern.FindAllStringSubmatch(definition.SQL, -1)
	if definition.Kind != KindTable || len(matches) == 0 {
		return nil
	}
	probe := catalog.QuoteQualifiedName(definition.Database, "transload_default_probe")
	if err := c.Execute(ctx, "CREATE TEMPORARY TABLE "+probe+" LIKE "+catalog.QuoteQualifiedName(definition.Database, definition.Name)); err != nil {
		return err
	}
	defer func() { err = cmp.Or(c.Execute(ctx, "DROP TEMPORARY TABLE "+probe), err) }()
	if err := c.Execute(ctx, "INSERT IGNORE INTO "+probe+" () VALUES ()"); err != nil {
		return err
	}
	for _, match := range matches {
		quotedName := match[1]
		rows, err := c.Query(ctx, "SELECT 1 FROM "+probe+" WHERE YEAR("+quotedName+") > 0")
		if err != nil {
			return err
		}
		if len(rows) > 0 {
			definition.HiddenDefaults = append(definition.HiddenDefaults, strings.ReplaceAll(quotedName[1:len(quotedName)-1], "``", "`"))
		}
	}
	return nil
}
