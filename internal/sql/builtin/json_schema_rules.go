package builtin

import (
	"encoding/json"
	"math"
	"math/big"
	"regexp"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// This file has the rules in which MySQL's validator, RapidJSON, departs from draft 4.

const multipleOfKeyword = "mysql:multipleOf"

// applyMySQLSchemaRules configures compiler and modifies definition, a schema in the types of encoding/json.
func applyMySQLSchemaRules(compiler *jsonschema.Compiler, definition any) {
	compiler.UseRegexpEngine(func(pattern string) (jsonschema.Regexp, error) {
		compiled, err := regexp.Compile(widenBytes(pattern))
		return bytePattern{compiled}, err
	})
	compiler.RegisterVocabulary(&jsonschema.Vocabulary{URL: "urn:mysql", Compile: func(_ *jsonschema.CompilerContext, schema map[string]any) (jsonschema.SchemaExt, error) {
		if divisor, isPresent := schema[multipleOfKeyword].(json.Number); isPresent {
			return multipleOf(divisor), nil
		}
		return nil, nil
	}})
	compiler.AssertVocabs()
	adaptSchema(definition)
}

// adaptSchema takes a schema or a list of schemas, and ignores other values.
func adaptSchema(definition any) {
	schemas, _ := definition.([]any)
	for _, element := range schemas {
		adaptSchema(element)
	}
	schema, isObject := definition.(map[string]any)
	if !isObject {
		return
	}
	for _, keyword := range []string{"items", "additionalItems", "additionalProperties", "allOf", "anyOf", "oneOf", "not"} {
		adaptSchema(schema[keyword])
	}
	for _, keyword := range []string{"properties", "patternProperties", "dependencies"} {
		members, _ := schema[keyword].(map[string]any)
		for _, member := range members {
			adaptSchema(member)
		}
	}
	if divisor, isNumber := schema["multipleOf"].(json.Number); isNumber && parseNumber(divisor) > 0 {
		schema[multipleOfKeyword] = divisor
		delete(schema, "multipleOf")
	}
	adaptRequiredNames(schema)
}

// adaptRequiredNames declares each required name as a property, and lets a default that is a nonempty string satisfy it.
func adaptRequiredNames(schema map[string]any) {
	required, _ := schema["required"].([]any)
	properties, hasProperties := schema["properties"].(map[string]any)
	if len(required) == 0 || !hasProperties && schema["properties"] != nil {
		return
	} else if !hasProperties {
		properties = map[string]any{}
	}
	required = slices.DeleteFunc(required, func(element any) bool {
		name, _ := element.(string)
		if properties[name] == nil {
			properties[name] = map[string]any{}
		}
		property, _ := properties[name].(map[string]any)
		defaultText, _ := property["default"].(string)
		return defaultText != ""
	})
	if schema["properties"], schema["required"] = properties, required; len(required) == 0 {
		delete(schema, "required")
	}
}

// bytePattern matches the bytes of UTF-8 text instead of its characters.
type bytePattern struct{ *regexp.Regexp }

func (p bytePattern) MatchString(text string) bool { return p.Regexp.MatchString(widenBytes(text)) }

// widenBytes returns a string with one character for each byte of text.
func widenBytes(text string) string {
	characters := make([]rune, len(text))
	for index := range characters {
		characters[index] = rune(text[index])
	}
	return string(characters)
}

// multipleOf is the divisor of that keyword. The remainder is computed in floating point unless both numbers are integers.
type multipleOf json.Number

// Validate implements jsonschema.SchemaExt.
func (m multipleOf) Validate(ctx *jsonschema.ValidatorContext, value any) {
	number, isNumber := value.(json.Number)
	if !isNumber {
		return
	}
	dividend, divisor := math.Abs(parseNumber(number)), parseNumber(json.Number(m))
	hasRemainder := dividend-float64(math.Floor(dividend/divisor)*divisor) > 0 // The conversion prevents a fused multiplication.
	integer, isInteger := new(big.Int).SetString(string(number), 10)
	if integerDivisor, isIntegerDivisor := new(big.Int).SetString(string(m), 10); isInteger && isIntegerDivisor {
		hasRemainder = integer.Rem(integer, integerDivisor).Sign() != 0
	}
	if hasRemainder {
		ctx.AddError(&kind.FalseSchema{})
	}
}

func parseNumber(number json.Number) float64 {
	parsed, _ := number.Float64() // A JSON number is within the range of a DOUBLE.
	return parsed
}
