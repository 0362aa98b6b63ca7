//go:build mysql

package differential

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
)

const (
	errorNotSupported = 1235
	binaryCollation   = 63
)

// outcome is what a client can observe of one statement.
type outcome struct {
	errorNumber uint16
	message     string

	names, types []string
	// rows hold quoted text, and are sorted unless the statement has an ORDER BY.
	rows                       []string
	affectedRows, lastInsertID uint64
	// warnings are compared only for their presence: how often MySQL evaluates an expression depends on its plan.
	warnings []string
}

// describeType returns what drivers choose a value's representation by. Sizes are left out: MySQL
// itself reports others for the same query when it picks another plan.
func describeType(field *mysql.Field) string {
	switch field.Type {
	case mysql.MYSQL_TYPE_TINY, mysql.MYSQL_TYPE_SHORT, mysql.MYSQL_TYPE_INT24, mysql.MYSQL_TYPE_LONG, mysql.MYSQL_TYPE_LONGLONG:
		if field.Flag&mysql.UNSIGNED_FLAG != 0 {
			return "unsigned"
		}
		return "signed"
	case mysql.MYSQL_TYPE_NEWDECIMAL:
		return fmt.Sprintf("decimal(%d)", field.Decimal)
	case mysql.MYSQL_TYPE_DATETIME, mysql.MYSQL_TYPE_TIMESTAMP:
		return fmt.Sprintf("datetime(%d)", field.Decimal)
	case mysql.MYSQL_TYPE_TIME:
		return fmt.Sprintf("time(%d)", field.Decimal)
	}
	name, found := map[byte]string{
		mysql.MYSQL_TYPE_FLOAT: "float", mysql.MYSQL_TYPE_DOUBLE: "double", mysql.MYSQL_TYPE_DATE: "date", mysql.MYSQL_TYPE_YEAR: "year",
		mysql.MYSQL_TYPE_BIT: "bit", mysql.MYSQL_TYPE_JSON: "json", mysql.MYSQL_TYPE_GEOMETRY: "geometry", mysql.MYSQL_TYPE_NULL: "bytes",
	}[field.Type]
	switch {
	case found:
		return name
	case field.Charset == binaryCollation:
		return "bytes"
	default:
		return "text"
	}
}

// isOrdered reports whether statement ends with an ORDER BY of its own, which must then be a total order.
func isOrdered(statement string) bool {
	index := strings.LastIndex(statement, "ORDER BY")
	return index >= 0 && strings.Count(statement[index:], "(") == strings.Count(statement[index:], ")")
}

// parameterPattern matches a placeholder and the literal after it, which is its value.
var parameterPattern = regexp.MustCompile(`\?('(?:[^']|'')*'|[-\w.]+)`)

func extractParameters(statement string) (text string, parameters []any) {
	return parameterPattern.ReplaceAllStringFunc(statement, func(match string) string {
		literal := match[1:]
		var parameter any
		if signed, err := strconv.ParseInt(literal, 10, 64); err == nil {
			parameter = signed
		} else if unsigned, err := strconv.ParseUint(literal, 10, 64); err == nil {
			parameter = unsigned
		} else if double, err := strconv.ParseFloat(literal, 64); err == nil {
			parameter = double
		} else if literal[0] == '\'' {
			parameter = strings.ReplaceAll(literal[1:len(literal)-1], "''", "'")
		}
		parameters = append(parameters, parameter)
		return "?"
	}), parameters
}

// execute uses the binary protocol if statement has parameters. It returns an error only if the connection failed.
func execute(connection *client.Conn, statement string) (outcome, error) {
	text, parameters := extractParameters(statement)
	result, err := connection.Execute(text, parameters...)
	if serverError, isResponse := errors.AsType[*mysql.MyError](err); isResponse {
		return outcome{errorNumber: serverError.Code, message: serverError.Message}, nil
	} else if err != nil {
		return outcome{}, err
	}
	defer result.Close()
	response := outcome{affectedRows: result.AffectedRows, lastInsertID: result.InsertId}
	// The client library does not expose a result set's warning count.
	warnings, err := connection.Execute("SHOW WARNINGS")
	if err != nil {
		return outcome{}, err
	}
	defer warnings.Close()
	for _, row := range warnings.Values {
		response.warnings = append(response.warnings, fmt.Sprintf("%v %s", row[1].Value(), row[2].AsString()))
	}
	if !result.HasResultset() {
		return response, nil
	}
	for _, field := range result.Fields {
		response.names, response.types = append(response.names, string(field.Name)), append(response.types, describeType(field))
	}
	for i, data := range result.RowDatas {
		var cells []string
		if parameters != nil {
			for _, value := range result.Values[i] {
				cells = append(cells, value.String())
			}
		} else if cells, err = decodeTextRow(data); err != nil {
			return outcome{}, err
		}
		response.rows = append(response.rows, strings.Join(cells, " "))
	}
	if !isOrdered(statement) {
		slices.Sort(response.rows)
	}
	return response, nil
}

// decodeTextRow returns the quoted cells of a row of the text protocol.
func decodeTextRow(data []byte) (cells []string, err error) {
	for len(data) > 0 {
		text, isNull, size, err := mysql.LengthEncodedString(data)
		if err != nil {
			return nil, err
		}
		if data = data[size:]; isNull {
			cells = append(cells, "NULL")
		} else {
			cells = append(cells, strconv.Quote(string(text)))
		}
	}
	return cells, nil
}

// shortenRow drops the start of row if it has a long prefix in common with other.
func shortenRow(row, other string) string {
	const keptLength = 30
	length := 0
	for length < min(len(row), len(other)) && row[length] == other[length] {
		length++
	}
	if length <= 2*keptLength {
		return row
	}
	return "..." + row[length-keptLength:]
}

// findDifference returns the kind and the details of the first difference, or two empty strings.
func findDifference(expected, actual outcome) (kind, details string) {
	describe := func(kind string, expected, actual any) (string, string) {
		return kind, fmt.Sprintf("MySQL %.300s, Transload %.300s", fmt.Sprint(expected), fmt.Sprint(actual))
	}
	switch {
	case expected.errorNumber != actual.errorNumber:
		return describe("error", fmt.Sprint(expected.errorNumber, " ", expected.message), fmt.Sprint(actual.errorNumber, " ", actual.message))
	case !slices.Equal(expected.types, actual.types):
		return describe("types", expected.types, actual.types)
	case !slices.Equal(expected.rows, actual.rows):
		for i := range min(len(expected.rows), len(actual.rows)) {
			if len(expected.rows) == len(actual.rows) && expected.rows[i] != actual.rows[i] {
				return describe("rows", shortenRow(expected.rows[i], actual.rows[i]), shortenRow(actual.rows[i], expected.rows[i]))
			}
		}
		return describe("rows", expected.rows, actual.rows)
	case !slices.Equal(expected.names, actual.names):
		return describe("names", expected.names, actual.names)
	case expected.affectedRows != actual.affectedRows:
		return describe("affected rows", expected.affectedRows, actual.affectedRows)
	case expected.lastInsertID != actual.lastInsertID:
		return describe("insert id", expected.lastInsertID, actual.lastInsertID)
	case (expected.warnings == nil) != (actual.warnings == nil):
		return describe("warnings", expected.warnings, actual.warnings)
	default:
		return "", ""
	}
}
