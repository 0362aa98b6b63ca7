package sqlserver

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/transload/transload/internal/accounts"
	"github.com/transload/transload/internal/sqlengine"
	"github.com/transload/transload/internal/sqlerror"
	"github.com/transload/transload/internal/sqltoken"
)

const adminKeyword = "TRANSLOAD"

// parseLocalStatement returns a nil statement if the text is not one that the server executes itself.
func (s *session) parseLocalStatement(scanner sqltoken.Scanner) (parsed localStatement, remainder string, err error) {
	switch {
	case scanner.AcceptWords(adminKeyword):
		parsed, err = s.parseAdmin(&scanner)
	case scanner.AcceptWords("KILL"):
		parsed, err = s.parseKill(&scanner)
	case scanner.AcceptWords("SHOW", "BINARY", "LOG", "STATUS"), scanner.AcceptWords("SHOW", "MASTER", "STATUS"):
		parsed = s.showBinlogStatus
	case scanner.AcceptWords("SHOW", "BINARY", "LOGS"), scanner.AcceptWords("SHOW", "MASTER", "LOGS"):
		parsed = s.showBinlogFiles
	default:
		return nil, "", nil
	}
	remainder, ok := scanner.AcceptEnd()
	if err == nil && !ok {
		err = newSyntaxError("the end of the statement")
	}
	return parsed, remainder, err
}

func newSyntaxError(expected string) error {
	return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax; expected %s", expected)
}

// parseAdmin splits at white space, because neither an operation such as "migrate-start" nor a hexadecimal
// request such as "7e1" is one SQL token.
func (s *session) parseAdmin(scanner *sqltoken.Scanner) (localStatement, error) {
	isAdmin := scanner.AcceptWords("ADMIN")
	operation, encodedRequest := readAdjacentTokens(scanner), readAdjacentTokens(scanner)
	request, err := hex.DecodeString(encodedRequest)
	if !isAdmin || operation == "" || err != nil {
		return nil, newSyntaxError("TRANSLOAD ADMIN <operation> <request in hexadecimal>")
	}
	return func(ctx context.Context, writer sqlengine.ResultWriter) error {
		if err := s.checkGlobalPrivilege(accounts.Super); err != nil {
			return err
		}
		if s.server.config.Admin == nil {
			return sqlerror.NewUnsupported("TRANSLOAD ADMIN on this server")
		}
		response, err := s.server.config.Admin(ctx, operation, request)
		if err != nil {
			return err
		}
		return writeTable(writer, []column{{"response", sqltypes.Blob}}, []string{string(response)})
	}, nil
}

func readAdjacentTokens(scanner *sqltoken.Scanner) string {
	var text strings.Builder
	for token := scanner.Peek(); token.Kind != sqltoken.End && !token.IsSymbol(';'); token = scanner.Peek() {
		if text.Len() > 0 && token.Offset != scanner.Offset() {
			break
		}
		text.WriteString(scanner.Next().Text)
	}
	return text.String()
}

type column struct {
	name      string
	valueType querypb.Type
}

func writeTable(writer sqlengine.ResultWriter, columns []column, rows ...[]string) error {
	fields := make([]*querypb.Field, len(columns))
	for index, column := range columns {
		fields[index] = &querypb.Field{Name: column.name, Type: column.valueType, Charset: mysql.CharacterSetBinary, ColumnLength: 1 << 24}
		if column.valueType == sqltypes.VarChar {
			fields[index].Charset = uint32(defaultCollation)
		}
	}
	err := writer.WriteFields(fields)
	values := make([]sqltypes.Value, len(columns))
	for index := 0; index < len(rows) && err == nil; index++ {
		for position, text := range rows[index] {
			values[position] = sqltypes.MakeTrusted(columns[position].valueType, []byte(text))
		}
		err = writer.WriteRow(values)
	}
	return err
}
