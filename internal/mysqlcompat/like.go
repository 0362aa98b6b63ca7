package mysqlcompat

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"vitess.io/vitess/go/mysql/collations/colldata"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sqlerror"
)

// noEscape is an escape character that no pattern contains.
const noEscape = utf8.MaxRune

// like is value LIKE pattern, with the escape character as an optional third operand.
type like struct {
	predicate
	collation catalog.Collation
	// matcher was compiled from pattern and escape.
	matcher colldata.WildcardPattern
	pattern []byte
	escape  rune
}

func newLike(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	collation, err := resolveCollation(ctx, "like", operands[0], operands[1])
	return &like{predicate: predicate{operands}, collation: collation}, err
}

func (l *like) String() string { return fmt.Sprintf("(%s LIKE %s)", l.operands[0], l.operands[1]) }

func (l *like) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newLike(ctx, children)
}

func (l *like) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var texts [3][]byte
	for i, operand := range l.operands {
		value, err := operand.Eval(ctx, row)
		if value == nil || err != nil {
			return nil, err
		}
		if texts[i], _, err = encodeText(ctx, l.collation, value, operand.Type(ctx)); err != nil {
			return nil, err
		}
	}
	escape := '\\'
	if len(texts[2]) > 0 {
		var size int
		if escape, size, _ = l.collation.Charset().DecodeRune(texts[2]); size != len(texts[2]) {
			return nil, sqlerror.New(1210, "Incorrect arguments to ESCAPE")
		}
	} else if len(l.operands) == len(texts) || GetState(ctx).Mode.NoBackslashEscapes {
		escape = noEscape
	}
	if l.matcher == nil || escape != l.escape || !bytes.Equal(texts[1], l.pattern) {
		l.pattern, l.escape = bytes.Clone(texts[1]), escape
		l.matcher = l.collation.Implementation().Wildcard(l.pattern, 0, 0, escape)
	}
	return l.matcher.Match(texts[0]), nil
}
