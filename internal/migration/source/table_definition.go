package source

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// ReadTableDefinition returns the current CREATE statement of the source's table with the name of table, or "" if there is none.
func (c *Conn) ReadTableDefinition(ctx context.Context, table *catalog.Table) (string, error) {
	definition := Definition{Kind: KindTable, Database: table.Database, Name: table.Name}
	err := c.readDefinition(ctx, &definition)
	if number := GetErrorNumber(err); number == sqlerror.NoSuchTable || number == sqlerror.UnknownDatabase {
		return "", nil
	}
	return definition.SQL, err
}

// IsRedefined reports whether a definition of table that was read before the call may differ from the one at the snapshot.
func (s *Snapshot) IsRedefined(ctx context.Context, table *catalog.Table) (bool, error) {
	err := s.confirmDictionaryRead(ctx, nil, func(history *ddlHistory) bool {
		isRedefined := history.redefinedObjects[ddl.Name{Database: table.Database, Name: table.Name}] ||
			history.redefinedObjects[ddl.Name{Database: table.Database}]
		for _, foreignKey := range table.ForeignKeys {
			isRedefined = isRedefined || history.renamedDatabases[foreignKey.ReferencedDatabase]
		}
		return isRedefined
	})
	if errors.Is(err, ErrDefinitionChanged) {
		return true, nil
	}
	return false, err
}

// ConvertToUTF8 has the source convert text from characterSet. The result is empty if text is not valid in it.
func (c *Conn) ConvertToUTF8(ctx context.Context, text, characterSet string) (string, error) {
	row, err := c.QueryRow(ctx, fmt.Sprintf("SELECT CONVERT(CONVERT(x'%x' USING %s) USING utf8mb4)", text, catalog.QuoteIdentifier(characterSet)), 1)
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// SurvivesUTF8 reports whether all text of a character set keeps its bytes when it is converted to UTF-8 and back.
func SurvivesUTF8(characterSet string) bool {
	return slices.Contains([]string{"utf8mb4", "utf8mb3", "utf8", "latin1", "ascii"}, characterSet)
}

// MayBePrintedInexactly reports whether column, which comes from text that MySQL has generated, may have had other labels or another default.
func MayBePrintedInexactly(column catalog.Column) bool {
	t := &column.Type
	if t.Kind.HasLabels() {
		return mayLoseLabelBytes(strings.Join(t.Labels, ""), t.Collation.CharsetName())
	}
	if column.Default == nil || len(column.Default.Value) == 0 {
		return false
	}
	return (t.Kind == catalog.KindFloat && rowcodec.DecodeFloat(column.Default.Value) != 0) ||
		(t.Kind.IsBinary() && (slices.Contains(column.Default.Value, '?') || !sqlvalue.IsASCII(string(column.Default.Value)))) ||
		(t.Kind.IsText() && (!SurvivesUTF8(t.Collation.CharsetName()) || slices.Contains(column.Default.Value, '?')))
}

// A quote in a comment or default is doubled or escaped, so those do not match.
var encryptionPattern = regexp.MustCompile(`(?i)\bENCRYPTION\s*=?\s*'Y'`)

// DeclaresEncryption reports whether DDL has the option that encrypts a table at rest.
func DeclaresEncryption(sql string) bool { return encryptionPattern.MatchString(sql) }

// ReadStorageOptions returns the current ones of a table. engine is empty if there is none.
func (c *Conn) ReadStorageOptions(ctx context.Context, name ddl.Name) (engine string, isEncrypted bool, err error) {
	rows, err := c.Query(ctx, "SELECT ENGINE, REPLACE(CREATE_OPTIONS, '\"', '''') FROM information_schema.TABLES WHERE TABLE_SCHEMA = "+
		catalog.QuoteString(name.Database)+" AND TABLE_NAME = "+catalog.QuoteString(name.Name))
	if len(rows) == 0 {
		return "", false, err
	}
	return rows[0][0], DeclaresEncryption(rows[0][1]), err
}

// ListEncryptedTables returns the encrypted ones of candidates, or of all tables if that is empty.
func (c *Conn) ListEncryptedTables(ctx context.Context, candidates []ddl.Name) (names []ddl.Name, err error) {
	query := "SELECT TABLE_SCHEMA, TABLE_NAME, CREATE_OPTIONS FROM information_schema.TABLES WHERE CREATE_OPTIONS LIKE '%ENCRYPTION%'"
	var pairs []string
	for _, name := range candidates {
		pairs = append(pairs, "("+catalog.QuoteString(name.Database)+", "+catalog.QuoteString(name.Name)+")")
	}
	if len(pairs) > 0 {
		query += " AND (TABLE_SCHEMA, TABLE_NAME) IN (" + strings.Join(pairs, ", ") + ")"
	}
	rows, err := c.Query(ctx, query)
	for _, row := range rows {
		if DeclaresEncryption(row[2]) {
			names = append(names, ddl.Name{Database: row[0], Name: row[1]})
		}
	}
	return names, err
}

var counterOptionPattern = regexp.MustCompile(`(\n\) ENGINE=\w+) AUTO_INCREMENT=\d+`)

// RemoveCounterOption returns a result of SHOW CREATE TABLE without its AUTO_INCREMENT value.
func RemoveCounterOption(sql string) string { return counterOptionPattern.ReplaceAllString(sql, "$1") }
