package source

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
)

// quoteGrantedColumns quotes the column names in the Statements of definitions. SHOW GRANTS of MySQL 5.7 prints them bare,
// in the order of information_schema.COLUMN_PRIVILEGES.
func (c *Conn) quoteGrantedColumns(ctx context.Context, definitions []accounts.Definition) error {
	var statements []*string
	for _, definition := range definitions {
		for index, statement := range definition.Statements {
			if strings.HasPrefix(statement, "GRANT ") && strings.Contains(statement, " (") {
				statements = append(statements, &definition.Statements[index])
			}
		}
	}
	if len(statements) == 0 {
		return nil
	}
	rows, err := c.Query(ctx, "SELECT GRANTEE, TABLE_SCHEMA, TABLE_NAME, PRIVILEGE_TYPE, COLUMN_NAME FROM information_schema.COLUMN_PRIVILEGES")
	// The outer key is the end of a statement, and the inner one a privilege.
	columnsByTarget := map[string]map[string][]string{}
	for _, row := range rows {
		target := " ON " + catalog.QuoteQualifiedName(row[1], row[2]) + " TO " + row[0]
		if columnsByTarget[target] == nil {
			columnsByTarget[target] = map[string][]string{}
		}
		columnsByTarget[target][row[3]] = append(columnsByTarget[target][row[3]], row[4])
	}
	for _, statement := range statements {
		grant := strings.TrimSuffix(*statement, " WITH GRANT OPTION")
		index := strings.LastIndex(grant, " ON `")
		if index < 0 {
			continue
		}
		var replacements []string
		for privilege, columns := range columnsByTarget[grant[index:]] {
			quoted := slices.Clone(columns)
			for index, column := range columns {
				quoted[index] = catalog.QuoteIdentifier(column)
			}
			replacements = append(replacements, privilege+" ("+strings.Join(columns, ", ")+")", privilege+" ("+strings.Join(quoted, ", ")+")")
		}
		*statement = strings.NewReplacer(replacements...).Replace(grant[:index]) + (*statement)[index:]
	}
	return err
}
