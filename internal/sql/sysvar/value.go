package sysvar

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// fixedVariables would change results, but only their defaults are implemented.
var fixedVariables = strings.Fields(`sql_auto_is_null sql_log_bin completion_type insert_id gtid_next lc_time_names
	binlog_format binlog_row_image
	sql_generate_invisible_primary_key default_collation_for_utf8mb4 max_join_size
	sql_quote_show_create default_storage_engine default_tmp_storage_engine default_table_encryption require_row_format profiling
	pseudo_replica_mode explain_format updatable_views_with_limit restrict_fk_on_non_standard_key`)

// IsFixed reports whether Parse accepts only the default.
func (d *Definition) IsFixed() bool { return slices.Contains(fixedVariables, d.Name) }

// NewWrongValueError returns MySQL's error for an invalid value of the variable name.
func NewWrongValueError(name, text string) error {
	return sqlerror.New(sqlerror.WrongValueForVariable, "Variable '%s' can't be set to the value of '%.200s'", name, text)
}

// Parse checks a value and returns its canonical form. It is the inverse of fmt.Sprint. isClamped is true if text is a number
// outside the variable's range.
func (d *Definition) Parse(text string) (value sqlvalue.Datum, isClamped bool, err error) {
	switch d.kind {
	case kindBoolean:
		value = booleanValues[strings.ToLower(text)]
	case kindSigned, kindUnsigned, kindDouble:
		value, isClamped = d.parseNumber(text)
	case kindEnum:
		value = d.parseLabel(text)
	case kindSet:
		value = d.parseLabels(text)
	case kindText:
		value, err = normalizeText(d.Name, text)
	}
	switch {
	case err != nil:
		return nil, false, err
	case value == nil, isClamped && d.Name == "timestamp":
		return nil, false, NewWrongValueError(d.Name, text)
	case !d.IsFixed():
		return value, isClamped, nil
	// In MySQL, any assignment to insert_id sets the next AUTO_INCREMENT value, even one of its default.
	case d.Name == "insert_id", !strings.EqualFold(fmt.Sprint(value), fmt.Sprint(d.Default)):
		return nil, false, sqlerror.NewUnsupported("%s=%s", d.Name, text)
	}
	return d.Default, isClamped, nil
}

// Format returns value as SHOW VARIABLES prints it.
func (d *Definition) Format(value sqlvalue.Datum) string {
	switch {
	case value == nil:
		return ""
	case d.kind == kindDouble:
		return fmt.Sprintf("%.6f", value)
	case d.kind != kindBoolean:
		return fmt.Sprint(value)
	case value == int64(0):
		return "OFF"
	}
	return "ON"
}

var booleanValues = map[string]sqlvalue.Datum{"0": int64(0), "off": int64(0), "false": int64(0), "1": int64(1), "on": int64(1), "true": int64(1)}

// parseNumber, parseLabel and parseLabels return nil for an invalid text.
func (d *Definition) parseNumber(text string) (value sqlvalue.Datum, isClamped bool) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) || d.kind != kindDouble && number != math.Trunc(number) {
		return nil, false
	}
	clamped := max(number, float64(d.minimum))
	switch {
	case d.kind == kindDouble:
		clamped = min(clamped, float64(d.maximum))
		return clamped, clamped != number
	case clamped < 0:
		return int64(clamped), clamped != number
	}
	// A float64 lacks the precision for the largest integers.
	exact, err := strconv.ParseUint(text, 10, 64)
	if clamped != number || errors.Is(err, strconv.ErrSyntax) {
		exact, err = strconv.ParseUint(strconv.FormatFloat(clamped, 'f', 0, 64), 10, 64)
	}
	if isClamped = err != nil || clamped != number || exact > d.maximum; d.kind == kindUnsigned {
		return min(exact, d.maximum), isClamped
	}
	return int64(min(exact, d.maximum)), isClamped
}

func (d *Definition) parseLabel(text string) sqlvalue.Datum {
	for index, label := range d.labels {
		if strings.EqualFold(text, label) || text == strconv.Itoa(index) {
			return label
		}
	}
	return nil
}

func (d *Definition) parseLabels(text string) sqlvalue.Datum {
	isMember := map[sqlvalue.Datum]bool{}
	for member := range strings.SplitSeq(text, ",") {
		isMember[d.parseLabel(member)] = true
	}
	if isMember[nil] {
		return nil
	}
	return strings.Join(slices.DeleteFunc(slices.Clone(d.labels), func(label string) bool { return !isMember[label] }), ",")
}

func normalizeText(name, text string) (string, error) {
	switch {
	case name == "sql_mode":
		return normalizeSQLMode(text)
	case name == "time_zone":
		if _, ok := sqlvalue.ParseTimeZone(text); !ok {
			return "", sqlerror.New(sqlerror.UnknownTimeZone, "Unknown or incorrect time zone: '%s'", text)
		}
		var sign rune
		var hours, minutes int
		if _, err := fmt.Sscanf(text, "%c%d:%d", &sign, &hours, &minutes); err == nil {
			if hours+minutes == 0 {
				sign = '+'
			}
			return fmt.Sprintf("%c%02d:%02d", sign, hours, minutes), nil
		}
		return text, nil
	case strings.HasPrefix(name, "character_set_"):
		collation, ok := catalog.LookupDefaultCollation(strings.ToLower(text))
		if !ok && slices.Contains([]string{"big5", "gbk", "tis620"}, strings.ToLower(text)) {
			return "", sqlerror.NewUnsupported("the character set %s", text)
		}
		if !ok {
			return "", sqlerror.New(sqlerror.UnknownCharacterSet, "Unknown character set: '%s'", text)
		}
		if name == "character_set_client" && slices.Contains([]string{"ucs2", "utf16", "utf16le", "utf32"}, collation.CharsetName()) {
			return "", NewWrongValueError(name, text)
		}
		return collation.CharsetName(), nil
	case strings.HasPrefix(name, "collation_"):
		collation, ok := catalog.LookupCollation(strings.ToLower(text))
		if !ok && catalog.IsKnownCollation(strings.ToLower(text)) {
			return "", sqlerror.NewUnsupported("the collation %s", text)
		}
		if !ok {
			return "", sqlerror.New(sqlerror.UnknownCollation, "Unknown collation: '%s'", text)
		}
		return collation.Name(), nil
	}
	return text, nil
}
