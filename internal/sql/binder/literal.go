package binder

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var (
	// typeOmittedElse differs from the type of a written NULL in that it leaves the other branches convertible to any character set.
	typeOmittedElse = sqlvalue.TypeNull.With(func(t *sqlvalue.Type) { t.IsASCII = true })

	temporalKinds = map[ast.LiteralKind]catalog.Kind{
		ast.LiteralDate: catalog.KindDate, ast.LiteralTime: catalog.KindTime, ast.LiteralTimestamp: catalog.KindDateTime,
	}
)

// getTextCollation returns the collation_connection under which the text at s was written.
func (s *scope) getTextCollation() catalog.Collation {
	if len(s.views) == 0 {
		return cmp.Or(s.literalCollation, s.ctx.Collation)
	}
	return cmp.Or(s.views[len(s.views)-1].Collation, s.ctx.Collation)
}

func (s *scope) bindLiteral(literal *ast.Literal) plan.Expression {
	value := must(parseLiteral(s.ctx, literal, s.getTextCollation()))
	return expression.NewConstant(value.Type, value.Datum, formatLiteral(literal))
}

func newInteger(number int64) plan.Expression {
	text := strconv.FormatInt(number, 10)
	return expression.NewConstant(sqlvalue.NewInteger(len(text), false), number, text)
}

// formatLiteral returns the text for EXPLAIN and error messages.
func formatLiteral(literal *ast.Literal) string {
	const maxShownLength = 64
	switch shown := literal.Value[:min(len(literal.Value), maxShownLength)]; literal.Kind {
	case ast.LiteralNull, ast.LiteralOmittedElse:
		return "NULL"
	case ast.LiteralBoolean, ast.LiteralInteger, ast.LiteralDecimal, ast.LiteralFloat, ast.LiteralName:
		return literal.Value
	case ast.LiteralBinary:
		return fmt.Sprintf("0x%x", shown)
	default:
		return catalog.QuoteString(strings.ToValidUTF8(shown, "?"))
	}
}

// parseLiteral converts a string without an introducer from UTF-8 to the character set of connection.
func parseLiteral(ctx *expression.Context, literal *ast.Literal, connection catalog.Collation) (sqlvalue.Value, error) {
	switch text := literal.Value; literal.Kind {
	case ast.LiteralNull:
		return sqlvalue.Value{Type: sqlvalue.TypeNull}, nil
	case ast.LiteralOmittedElse:
		return sqlvalue.Value{Type: typeOmittedElse}, nil
	case ast.LiteralBoolean:
		return sqlvalue.Value{Type: sqlvalue.TypeBoolean, Datum: sqlvalue.NewBoolean(text == "1")}, nil
	case ast.LiteralInteger, ast.LiteralDecimal:
		return parseExactNumber(text)
	case ast.LiteralFloat:
		number, _ := strconv.ParseFloat(text, 64) // The lexer has checked the syntax.
		if math.IsInf(number, 0) {
			return sqlvalue.Value{}, sqlerror.New(sqlerror.IllegalValueForType, "Illegal double '%.192s' value found during parsing", text)
		}
		return sqlvalue.Value{Type: sqlvalue.TypeDouble.With(func(t *sqlvalue.Type) { t.Length = len(text) }), Datum: number}, nil
	case ast.LiteralName:
		return newString(text, catalog.CollationDefault), nil
	case ast.LiteralBinary:
		value := newString(text, catalog.CollationBinary)
		MarkBitLiteral(value.Type)
		return value, nil
	case ast.LiteralString:
		if literal.Collation == 0 {
			text = sqlvalue.ConvertClientText(text, connection)
		} else if sqlvalue.GetValidLength(text, literal.Collation) < len(text) {
			return sqlvalue.Value{}, sqlerror.New(sqlerror.InvalidCharacterString, "Invalid %s character string: '%.6X'", literal.Collation.CharsetName(), text)
		}
		return newString(text, cmp.Or(literal.Collation, connection)), nil
	default:
		return parseTemporal(ctx, temporalKinds[literal.Kind], text)
	}
}

// MarkBitLiteral turns the type of a binary string into that of a hexadecimal or bit literal.
func MarkBitLiteral(t *sqlvalue.Type) { t.IsBitLiteral, t.Unsigned, t.Scale = true, true, 0 }

func newString(text string, collation catalog.Collation) sqlvalue.Value {
	rule := sqlvalue.TextRule{Collation: collation, Coercibility: sqlvalue.CoercibilityLiteral, IsASCII: sqlvalue.IsASCII(text) && !sqlvalue.IsWide(collation)}
	return sqlvalue.Value{Type: rule.NewString(sqlvalue.CountCharacters(text, collation)), Datum: text}
}

func parseExactNumber(text string) (sqlvalue.Value, error) {
	whole, fraction, hasPoint := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	if !hasPoint {
		if number, err := strconv.ParseInt(text, 10, 64); err == nil {
			return sqlvalue.Value{Type: sqlvalue.NewInteger(len(whole), false), Datum: number}, nil
		}
		if number, err := strconv.ParseUint(text, 10, 64); err == nil {
			return sqlvalue.Value{Type: sqlvalue.NewInteger(len(whole), true), Datum: number}, nil
		}
	}
	switch number, isInRange := sqlvalue.ParseDecimal(text); {
	case !isInRange || len(fraction) > sqlvalue.MaxScale:
		return sqlvalue.Value{}, sqlerror.NewUnsupported("a DECIMAL literal with more than %d fractional or 81 integer digits", sqlvalue.MaxScale)
	case fraction != "" && !number.FitsDigits(sqlvalue.MaxPrecision-len(fraction)):
		return sqlvalue.Value{}, sqlerror.NewUnsupported("a DECIMAL literal with a fraction and more than %d digits", sqlvalue.MaxPrecision)
	default:
		return sqlvalue.Value{Type: sqlvalue.NewDecimal(len(whole)+len(fraction), len(fraction)), Datum: number}, nil
	}
}

// parseTemporal parses the text of DATE '...', TIME '...' or TIMESTAMP '...'.
func parseTemporal(ctx *expression.Context, kind catalog.Kind, text string) (sqlvalue.Value, error) {
	parsed, isValid := ctx.ParseTemporal(newString(text, catalog.CollationDefault), kind == catalog.KindTime, ctx.GetDateRules())
	if !isValid || parsed.HasDate == (kind == catalog.KindTime) || parsed.HasTime == (kind == catalog.KindDate) {
		return sqlvalue.Value{}, sqlerror.New(sqlerror.WrongValue, "Incorrect %s value: '%.128s'", strings.ToUpper(kind.String()), text)
	}
	value := sqlvalue.Value{Type: sqlvalue.NewTemporal(kind, parsed.Scale), Datum: parsed.Duration}
	if parsed.HasDate {
		value.Datum = sqlvalue.NewDateTime(parsed.Fields)
	}
	return value, nil
}

// deferredLiteral implements plan.DeferredLiteral. It is one pointer, so an interface holds it without an allocation.
type deferredLiteral struct{ literal *ast.Literal }

func (d deferredLiteral) Bind(ctx *expression.Context) (sqlvalue.Value, error) {
	return parseLiteral(ctx, d.literal, ctx.Collation)
}

func (d deferredLiteral) Eval(ctx *expression.Context) (sqlvalue.Datum, error) {
	value, err := d.Bind(ctx)
	return value.Datum, err
}

func (deferredLiteral) Type() *sqlvalue.Type        { return sqlvalue.TypeNull }
func (deferredLiteral) Operands() []plan.Expression { return nil }
func (d deferredLiteral) String() string            { return formatLiteral(d.literal) }
