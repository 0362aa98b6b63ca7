package sysvar

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func TestDefaultsAreValid(t *testing.T) {
	for line := range strings.Lines(variableTable) {
		definition := parseDefinition(strings.TrimSpace(line))
		assert.Contains(t, []Scope{ScopeGlobal, ScopeSession, ScopeBoth}, definition.Scope, line)
		if definition.Name == "insert_id" || definition.Name == "secure_file_priv" {
			continue
		}
		text := fmt.Sprint(definition.Default)
		value, isClamped, err := definition.Parse(text)
		assert.True(t, err == nil && !isClamped && value == definition.Default, "%s: %v, %v", line, value, err)
		assert.Equal(t, strings.Split(strings.TrimSpace(line)+"\t", "\t")[4], text, line)
	}
}

func TestParse(t *testing.T) {
	for _, testCase := range []struct {
		name, text  string
		expected    sqlvalue.Datum
		isClamped   bool
		errorNumber uint16
	}{
		{name: "autocommit", text: "On", expected: int64(1)},
		{name: "autocommit", text: "2", errorNumber: sqlerror.WrongValueForVariable},
		{name: "sql_select_limit", text: "18446744073709551614", expected: uint64(math.MaxUint64 - 1)},
		{name: "sql_select_limit", text: "99999999999999999999", expected: uint64(math.MaxUint64), isClamped: true},
		{name: "sql_select_limit", text: "-1", expected: uint64(0), isClamped: true},
		{name: "sql_select_limit", text: "1e3", expected: uint64(1000)},
		{name: "sql_select_limit", text: "1.5", errorNumber: sqlerror.WrongValueForVariable},
		{name: "div_precision_increment", text: "31", expected: int64(30), isClamped: true},
		{name: "max_allowed_packet", text: "1", expected: uint64(1024), isClamped: true},
		{name: "long_query_time", text: "0.5", expected: 0.5},
		{name: "long_query_time", text: "nan", errorNumber: sqlerror.WrongValueForVariable},
		{name: "transaction_isolation", text: "1", expected: "READ-COMMITTED"},
		{name: "transaction_isolation", text: "serializable", expected: "SERIALIZABLE"},
		{name: "log_output", text: "file,table", expected: "TABLE,FILE"},
		{name: "log_output", text: "file,tape", errorNumber: sqlerror.WrongValueForVariable},
		{name: "time_zone", text: "-0:00", expected: "+00:00"},
		{name: "binlog_format", text: "row", expected: "ROW"},
		{name: "binlog_format", text: "STATEMENT", errorNumber: sqlerror.NotSupportedYet},
	} {
		value, isClamped, err := Lookup(testCase.name).Parse(testCase.text)
		assert.True(t, value == testCase.expected && isClamped == testCase.isClamped && (err == nil) == (testCase.errorNumber == 0) &&
			(err == nil || sqlerror.HasNumber(err, testCase.errorNumber)), "%+v: actual %#v, %v, %v", testCase, value, isClamped, err)
	}
}
