package syntax

import (
	"cmp"
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
)

// LiteralKind classifies a literal.
type LiteralKind uint8

// The kinds of literals.
const (
	LiteralNull LiteralKind = iota
	// LiteralExact is an integer, a decimal number, TRUE or FALSE.
	LiteralExact
	LiteralFloat
	LiteralString
	// LiteralBinary is a hexadecimal or bit literal, which is a number in a numeric context.
	LiteralBinary
)

// Literal is a constant.
type Literal struct {
	Kind LiteralKind
	// Text holds the digits of a number, or the bytes of a string in the character set of Collation.
	Text      string
	Collation catalog.Collation
	// keyword is TRUE, FALSE, or the DATE, TIME or TIMESTAMP before a string.
	keyword string
}

// IsTemporal reports whether l has the keyword DATE, TIME or TIMESTAMP.
func (l *Literal) IsTemporal() bool { return l.Kind == LiteralString && l.keyword != "" }

func (l *Literal) isNumber() bool {
	return l.keyword == "" && (l.Kind == LiteralExact || l.Kind == LiteralFloat)
}

// acceptLiteral returns nil if no literal is next.
func (p *parser) acceptLiteral() *Literal {
	switch tree := p.definition.AcceptLiteral(&p.Cursor).(type) {
	case *ast.Literal:
		return p.convertLiteral(tree)
	case *ast.Unsupported:
		p.Fail(sqlerror.NewUnsupported("%s", tree.Feature))
	}
	return nil
}

func (p *parser) printLiteral(tree *ast.Literal) operand {
	if tree.Kind == ast.LiteralName {
		return operand{text: tree.Value}
	}
	if unsigned := *tree; cutSign(&unsigned) != "" {
		return printMinus(p.printLiteral(&unsigned))
	}
	literal := p.convertLiteral(tree)
	text := literal.format()
	if tree.Collation == catalog.CollationMySQL57UTF8MB4 {
		text = strings.Replace(text, "_utf8mb4", "_"+catalog.MySQL57UTF8MB4, 1)
	}
	return operand{text: text, literal: literal, isBoolean: tree.Kind == ast.LiteralBoolean}
}

// cutSign removes and returns the minus of a number.
func cutSign(tree *ast.Literal) (sign string) {
	if tree.Kind >= ast.LiteralInteger && tree.Kind <= ast.LiteralFloat && strings.HasPrefix(tree.Value, "-") {
		sign, tree.Value = "-", tree.Value[1:]
	}
	return sign
}

var temporalKeywords = map[ast.LiteralKind]string{ast.LiteralDate: "DATE", ast.LiteralTime: "TIME", ast.LiteralTimestamp: "TIMESTAMP"}

// convertLiteral requires a literal without a sign.
func (p *parser) convertLiteral(tree *ast.Literal) *Literal {
	switch text := tree.Value; tree.Kind {
	case ast.LiteralBoolean:
		return &Literal{Kind: LiteralExact, Text: text, keyword: strconv.FormatBool(text == "1")}
	case ast.LiteralInteger, ast.LiteralDecimal:
		if text = strings.TrimSuffix(strings.TrimLeft(text, "0"), "."); text == "" || text[0] == '.' {
			text = "0" + text
		}
		return &Literal{Kind: LiteralExact, Text: text}
	case ast.LiteralFloat:
		return &Literal{Kind: LiteralFloat, Text: text}
	case ast.LiteralBinary:
		return &Literal{Kind: LiteralBinary, Text: text, Collation: catalog.CollationBinary}
	case ast.LiteralDate, ast.LiteralTime, ast.LiteralTimestamp:
		return &Literal{Kind: LiteralString, Text: strings.ToValidUTF8(text, "?"), Collation: catalog.CollationDefault, keyword: temporalKeywords[tree.Kind]}
	case ast.LiteralString:
		if encoding := p.getEncoding(tree); !strings.HasPrefix(encoding.CharsetName(), "utf8") {
			converted, _ := rowcodec.Transcode(nil, encoding, catalog.CollationDefault, []byte(text))
			text = string(converted)
		}
		return &Literal{Kind: LiteralString, Text: text, Collation: cmp.Or(tree.Collation, p.options.Collation)}
	default:
		return &Literal{Kind: LiteralNull}
	}
}

// getEncoding returns the character set to which the content of a string literal is converted from UTF-8.
func (p *parser) getEncoding(tree *ast.Literal) catalog.Collation {
	if tree.Collation == 0 {
		return p.options.Collation
	}
	if source := lexer.NewCursor(p.definition.Text[tree.Offset:], p.options.Mode); source.IsAt("n") || source.Peek().Kind != lexer.String {
		return catalog.CollationDefault
	}
	return p.options.ClientCollation // An introducer labels the bytes that the client sent.
}

var expressionStringEscaper = strings.NewReplacer("'", `\'`, `\`, `\\`, "\x00", `\0`, "\n", `\n`, "\r", `\r`, "\x1a", `\Z`)

// format returns the literal as MySQL prints it in an expression.
func (l *Literal) format() string {
	switch {
	case l.Kind == LiteralNull:
		return "NULL"
	case l.Kind == LiteralBinary && l.Text == "":
		return "X''"
	case l.Kind == LiteralBinary:
		return "0x" + hex.EncodeToString([]byte(l.Text))
	case l.Kind != LiteralString && l.keyword != "":
		return l.keyword
	case l.Kind != LiteralString:
		return l.Text
	case l.keyword != "":
		return l.keyword + "'" + expressionStringEscaper.Replace(l.Text) + "'"
	case !utf8.ValidString(l.Text) && strings.HasPrefix(l.Collation.CharsetName(), "utf8"):
		// Drivers send binary data as a plain literal. With an introducer for UTF-8 it would be invalid.
		return "_binary 0x" + hex.EncodeToString([]byte(l.Text))
	case !utf8.ValidString(l.Text):
		return "_" + l.Collation.CharsetName() + " 0x" + hex.EncodeToString([]byte(l.Text))
	default:
		return "_" + l.Collation.CharsetName() + "'" + expressionStringEscaper.Replace(l.Text) + "'"
	}
}
