package source

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/lexer"
)

// accountQuery reads what SHOW CREATE USER omits.
const accountQuery = "SELECT User, Host, password_last_changed, password_lifetime, %s FROM mysql.user"

// ReadAccounts returns all accounts. The error IsAccessDenied without SELECT on the mysql database.
func (c *Conn) ReadAccounts(ctx context.Context) (definitions []accounts.Definition, err error) {
	// NO_BACKSLASH_ESCAPES would change how MySQL prints names and password hashes.
	err = c.RunInSQLMode(ctx, "", func() (err error) {
		definitions, err = c.readAccounts(ctx)
		return err
	})
	return definitions, err
}

func (c *Conn) readAccounts(ctx context.Context) ([]accounts.Definition, error) {
	if c.profile.HasMariaDBSyntax {
		return c.readMariaDBAccounts(ctx)
	}
	attributesColumn := "User_attributes"
	if !c.profile.HasAccountAttributes {
		attributesColumn = "NULL"
	} else if err := c.Execute(ctx, "SET SESSION print_identified_with_as_hex = 1"); err != nil {
		return nil, err
	}
	accountRows, err := c.Query(ctx, fmt.Sprintf(accountQuery, attributesColumn))
	if err != nil {
		return nil, err
	}
	hasPartialRevokes, err := c.HasPartialRevokes(ctx)
	if err != nil {
		return nil, err
	}
	history, err := c.readPasswordHistory(ctx)
	if err != nil {
		return nil, err
	}
	var result []accounts.Definition
	for _, accountRow := range accountRows {
		account, err := parseAccountRow(accountRow)
		if err != nil {
			return nil, err
		}
		account.PasswordHistory = history[account.Name]
		result = append(result, account)
	}
	if err := c.readAccountStatements(ctx, result, hasPartialRevokes); err != nil {
		return nil, err
	}
	if c.profile.PrintsBareGrantedColumns {
		if err := c.quoteGrantedColumns(ctx, result); err != nil {
			return nil, err
		}
	}
	if c.profile.IsCluster {
		if err := c.readImplicitExecute(ctx, result); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// readImplicitExecute sets HasImplicitExecute in definitions. Release 96ea947 does not show it, and gives it to each new account.
func (c *Conn) readImplicitExecute(ctx context.Context, definitions []accounts.Definition) error {
	rows, err := c.Query(ctx, "SELECT USER, HOST FROM information_schema.TRANSLOAD_IMPLICIT_EXECUTE")
	isEarlierRelease := GetErrorNumber(err) == sqlerror.UnknownTable
	if err != nil && !isEarlierRelease {
		return err
	}
	isListed := map[accounts.Name]bool{}
	for _, row := range rows {
		isListed[accounts.Name{User: row[0], Host: strings.ToLower(row[1])}] = true
	}
	for index, definition := range definitions {
		definitions[index].HasImplicitExecute = isEarlierRelease || isListed[definition.Name]
	}
	return nil
}

// readAccountStatements sets the Statements of each of definitions that is not reserved, in one round trip.
func (c *Conn) readAccountStatements(ctx context.Context, definitions []accounts.Definition, hasPartialRevokes bool) error {
	var queries []string
	var subjects []*accounts.Definition
	for index := range definitions {
		if account := &definitions[index]; !account.Name.IsReserved() {
			// Strings, unlike identifiers, give all accounts the same digest.
			name := catalog.QuoteString(account.Name.User) + "@" + catalog.QuoteString(account.Name.Host)
			queries = append(queries, "SHOW CREATE USER "+name, "SHOW GRANTS FOR "+name)
			subjects = append(subjects, account, account)
		}
	}
	results, err := c.QueryPipelined(ctx, queries)
	for index, result := range results {
		account := subjects[index]
		if number := GetErrorNumber(result.Err); number == mysql.ER_CANNOT_USER || number == mysql.ER_NONEXISTING_GRANT {
			return fmt.Errorf("account %s was dropped while it was read: %w", account.Name, ErrRetry)
		} else if result.Err != nil {
			return result.Err
		}
		for _, row := range result.Rows {
			if hasPartialRevokes {
				row[0] = EscapeGrantedDatabase(row[0], "", lexer.Mode{})
			}
			account.Statements = append(account.Statements, row[0])
		}
	}
	return err
}

// HasPartialRevokes reports whether the database names in the source's grants are literal.
func (c *Conn) HasPartialRevokes(ctx context.Context) (bool, error) {
	value, err := c.ReadVariable(ctx, "partial_revokes")
	if GetErrorNumber(err) == mysql.ER_UNKNOWN_SYSTEM_VARIABLE {
		return false, nil
	}
	return value == "1", err
}

var wildcardEscaper = strings.NewReplacer(`\`, `\\`, "_", `\_`, "%", `\%`)

// EscapeGrantedDatabase makes the name in a GRANT or REVOKE on a database literal, as partial_revokes does on the source.
// As a pattern it would open more databases.
func EscapeGrantedDatabase(statement, defaultDatabase string, mode lexer.Mode) string {
	cursor := lexer.NewCursor(statement, mode)
	for !cursor.IsAtEnd() && !cursor.Accept("ON") {
		cursor.Advance()
	}
	first, name := cursor.Token, defaultDatabase
	if (first.Kind == lexer.Word || first.Kind == lexer.QuotedIdentifier) && cursor.Peek().Is(".") {
		name = cursor.Advance().Unquote(mode)
		cursor.Advance()
	}
	if !cursor.IsAt("*") || cursor.Peek().Is(".") || wildcardEscaper.Replace(name) == name {
		return statement
	}
	return statement[:first.Offset] + " " + catalog.QuoteIdentifier(wildcardEscaper.Replace(name)) + "." + statement[cursor.Token.Offset:]
}

// parseAccountRow parses a row of accountQuery.
func parseAccountRow(row []string) (account accounts.Definition, err error) {
	account.Name = accounts.Name{User: row[0], Host: strings.ToLower(row[1])}
	account.PasswordChangedAt, _ = time.Parse(time.DateTime, row[2]) // NULL stays zero.
	if days, err := strconv.Atoi(row[3]); err == nil {
		account.LifetimeDays = &days
	}
	if account.SecondaryCredential, err = accounts.ParseSecondaryCredential(row[4]); err != nil {
		return account, fmt.Errorf("parse User_attributes of account %s: %w", account.Name, err)
	}
	return account, nil
}

// readPasswordHistory returns the entries of each account, the newest first.
func (c *Conn) readPasswordHistory(ctx context.Context) (map[accounts.Name][]accounts.HistoryEntry, error) {
	history := map[accounts.Name][]accounts.HistoryEntry{}
	if c.profile.PasswordHistoryQuery == "" {
		return history, nil
	}
	rows, err := c.Query(ctx, c.profile.PasswordHistoryQuery)
	if GetErrorNumber(err) == sqlerror.NotSupportedYet { // A cluster of an earlier release lacks the table.
		return history, nil
	}
	for _, row := range rows {
		name := accounts.Name{User: row[0], Host: strings.ToLower(row[1])}
		createdAt, _ := time.Parse(time.DateTime, row[3]) // A zero date stays zero.
		history[name] = append(history[name], accounts.HistoryEntry{Credential: []byte(row[2]), CreatedAt: createdAt})
	}
	return history, err
}
