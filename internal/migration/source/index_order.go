package source

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
)

// ListIndexesInCreationOrder returns the names of the indexes of an InnoDB table. It returns none without the PROCESS privilege,
// or if another table's name differs only in letters outside ASCII.
func (c *Conn) ListIndexesInCreationOrder(ctx context.Context, table ddl.Name) (names []string, err error) {
	prefix := c.profile.InnoDBTablePrefix
	pattern := regexp.MustCompile("^" + formatFileNamePattern(table.Database) + "/" + formatFileNamePattern(table.Name) + "$")
	rows, err := c.Query(ctx, "SELECT i.NAME, t.NAME FROM "+prefix+"TABLES t JOIN "+prefix+"INDEXES i USING (TABLE_ID) WHERE t.NAME REGEXP "+
		catalog.QuoteString(pattern.String())+" ORDER BY i.INDEX_ID")
	if IsAccessDenied(err) {
		return nil, nil
	}
	// The source's REGEXP ignores case.
	rows = slices.DeleteFunc(rows, func(row []string) bool { return !pattern.MatchString(row[1]) })
	for _, row := range rows {
		if row[1] != rows[0][1] {
			return nil, err
		}
		names = append(names, row[0])
	}
	return names, err
}

// formatFileNamePattern returns a regular expression for name as InnoDB stores it. Many letters outside ASCII have a code of two
// characters, and a device name of Windows has a suffix.
func formatFileNamePattern(name string) string {
	return encodedCharacterPattern.ReplaceAllStringFunc(name, func(text string) string {
		character, size := utf8.DecodeRuneInString(text)
		if size == 1 {
			return fmt.Sprintf("@%04x", character)
		}
		return fmt.Sprintf("@(%04x|..)", character)
	}) + "(@@@)?"
}
