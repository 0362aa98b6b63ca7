package scan

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The load and the comparison share the decoder, so no comparison could find a value that it has changed.
// Each decoded value must therefore format to the text that the source has sent.

// checkValue returns an error unless value, of a column with type t and form, is the one in cell.
func (d *decoder) checkValue(t *catalog.Type, form cellForm, value, cell []byte) (err error) {
	switch {
	case isFloat(t):
		// The shortest text of a number is not unique.
		if number, err := strconv.ParseFloat(string(cell), 64); err == nil && math.Float64bits(number) == math.Float64bits(rowcodec.DecodeFloat(value)) {
			return nil
		}
		d.text = strconv.AppendFloat(d.text[:0], rowcodec.DecodeFloat(value), 'e', -1, 64)
	case form == formNumber:
		d.text = strconv.AppendUint(d.text[:0], rowcodec.DecodeUint(t, value), 10)
	case form == formTypedJSON && !d.isExact:
		return nil // An inexact row is read again.
	default:
		d.text, err = rowcodec.AppendText(d.text[:0], t, value)
	}
	if err != nil || bytes.Equal(d.text, cell) || differsOnlyInPadding(t, d.text, cell) ||
		form == formTypedJSON && d.server.HasLegacyJSON && haveEqualTokens(d.text, escapeControlCharacters(cell)) {
		return err
	}
	return fmt.Errorf("the source sent %.100q, and the decoded value has the text %.100q", cell, d.text)
}

// differsOnlyInPadding also ignores the sign of a zero. Whether MySQL pads a value can depend on the plan of the query.
func differsOnlyInPadding(t *catalog.Type, text, cell []byte) bool {
	const zeroCharacters = "-0.:"
	switch {
	case t.Kind == catalog.KindChar:
		return bytes.HasPrefix(cell, text) && len(bytes.Trim(cell[len(text):], " \x00")) == 0
	case t.ZeroFill:
		return bytes.Equal(bytes.TrimLeft(text, "0"), bytes.TrimLeft(cell, "0"))
	default:
		return (t.Kind == catalog.KindDecimal || t.Kind == catalog.KindTime) && len(bytes.Trim(text, zeroCharacters))+len(bytes.Trim(cell, zeroCharacters)) == 0
	}
}

// haveEqualTokens compares two JSON texts with a parser that the decoder does not use. MySQL 5.7 prints doubles and control characters differently.
func haveEqualTokens(text, cell []byte) bool {
	decoded, sent := json.NewDecoder(bytes.NewReader(text)), json.NewDecoder(bytes.NewReader(cell))
	decoded.UseNumber()
	sent.UseNumber()
	for {
		actual, actualError := decoded.Token()
		expected, expectedError := sent.Token()
		if actualError != nil || expectedError != nil {
			return errors.Is(actualError, io.EOF) && errors.Is(expectedError, io.EOF)
		}
		if actual != expected && !isSameDouble(actual, expected) && !isSameOpaqueString(actual, expected) {
			return false
		}
	}
}

// isSameOpaqueString covers an opaque VAR_STRING, which MySQL 5.7 prints in base64, and later versions as its bytes.
func isSameOpaqueString(actual, expected json.Token) bool {
	expectedText, _ := expected.(string)
	encoded, isOpaque := strings.CutPrefix(expectedText, "base64:type253:")
	content, err := base64.StdEncoding.DecodeString(encoded)
	// Like the JSON parser, the conversion replaces each invalid byte.
	return isOpaque && err == nil && actual == string(bytes.Runes(content))
}

// isSameDouble is false if actual is an integer, whose digits must all be equal.
func isSameDouble(actual, expected json.Token) bool {
	actualNumber, _ := actual.(json.Number)
	expectedNumber, _ := expected.(json.Number)
	actualValue, actualError := actualNumber.Float64()
	expectedValue, expectedError := expectedNumber.Float64()
	return actualError == nil && expectedError == nil && actualValue == expectedValue && strings.ContainsAny(string(actualNumber), ".e")
}

func isFloat(t *catalog.Type) bool {
	return t.Kind == catalog.KindFloat || t.Kind == catalog.KindDouble
}
