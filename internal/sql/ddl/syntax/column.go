package syntax

import (
	"encoding/json"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
)

var typeKinds = map[string]catalog.Kind{
	"tinyint": catalog.KindTinyInt, "int1": catalog.KindTinyInt, "smallint": catalog.KindSmallInt, "int2": catalog.KindSmallInt,
	"mediumint": catalog.KindMediumInt, "middleint": catalog.KindMediumInt, "int3": catalog.KindMediumInt,
	"int": catalog.KindInt, "integer": catalog.KindInt, "int4": catalog.KindInt, "bigint": catalog.KindBigInt, "int8": catalog.KindBigInt,
	"float": catalog.KindFloat, "float4": catalog.KindFloat, "double": catalog.KindDouble, "float8": catalog.KindDouble, "real": catalog.KindDouble,
	"decimal": catalog.KindDecimal, "dec": catalog.KindDecimal, "numeric": catalog.KindDecimal, "fixed": catalog.KindDecimal,
	"bit": catalog.KindBit, "year": catalog.KindYear, "date": catalog.KindDate, "time": catalog.KindTime,
	"datetime": catalog.KindDateTime, "timestamp": catalog.KindTimestamp,
	"char": catalog.KindChar, "character": catalog.KindChar, "nchar": catalog.KindChar,
	"varchar": catalog.KindVarChar, "varcharacter": catalog.KindVarChar, "nvarchar": catalog.KindVarChar,
	"binary": catalog.KindBinary, "varbinary": catalog.KindVarBinary,
	"text": catalog.KindText, "tinytext": catalog.KindText, "mediumtext": catalog.KindText, "longtext": catalog.KindText,
	"blob": catalog.KindBlob, "tinyblob": catalog.KindBlob, "mediumblob": catalog.KindBlob, "longblob": catalog.KindBlob,
	"enum": catalog.KindEnum, "set": catalog.KindSet, "json": catalog.KindJSON, "vector": catalog.KindVector,
	"geometry": catalog.KindGeometry, "point": catalog.KindGeometry, "linestring": catalog.KindGeometry, "polygon": catalog.KindGeometry,
	"multipoint": catalog.KindGeometry, "multilinestring": catalog.KindGeometry, "multipolygon": catalog.KindGeometry,
	"geomcollection": catalog.KindGeometry, "geometrycollection": catalog.KindGeometry,
}

var blobLengths = map[string]int{
	"tiny": catalog.TinyBlobLength, "": catalog.BlobLength, "medium": catalog.MediumBlobLength, "long": catalog.LongBlobLength,
}

var currentTimestampNames = []string{"current_timestamp", "now", "localtime", "localtimestamp"}

// parseTypeKeyword resolves the type names that have several words or imply attributes.
func (p *parser) parseTypeKeyword(t *DataType) string {
	if p.Accept("national") || p.IsAt("nchar", "nvarchar") {
		t.Charset = "utf8mb3"
	}
	switch {
	case p.Accept("long", "varbinary"):
		return "mediumblob"
	case p.Accept("long"):
		_ = p.Accept("varchar") || p.Accept("char", "varying")
		return "mediumtext"
	case p.Accept("char", "varying"), p.Accept("character", "varying"), p.Accept("nchar", "varying"), p.Accept("nchar", "varchar"):
		return "varchar"
	case p.Accept("double", "precision"):
		return "double"
	case p.options.RealAsFloat && p.Accept("real"):
		return "float"
	case p.Accept("geometrycollection"):
		return "geomcollection"
	}
	if typeKinds[strings.ToLower(p.Token.Text)] == 0 {
		p.FailSyntax()
	}
	return strings.ToLower(p.Advance().Text)
}

func (p *parser) parseDataType() DataType {
	t := DataType{Length: NoLength, Scale: NoLength}
	if p.AcceptAny("bool", "boolean") != "" {
		t.Kind, t.Length = catalog.KindTinyInt, 1
		return t
	}
	keyword := p.parseTypeKeyword(&t)
	t.Kind = typeKinds[keyword]
	acceptsLength := t.Kind != catalog.KindDate && t.Kind != catalog.KindJSON
	switch t.Kind {
	case catalog.KindGeometry:
		t.GeometryName, acceptsLength = keyword, false
	case catalog.KindText, catalog.KindBlob:
		t.BlobLength = blobLengths[strings.TrimSuffix(keyword, t.Kind.String())]
		acceptsLength = t.BlobLength == catalog.BlobLength
	case catalog.KindEnum, catalog.KindSet:
		p.Expect("(")
		t.Labels, acceptsLength = lexer.ParseList(&p.Cursor, p.parseLabel), false
		p.Expect(")")
	}
	if acceptsLength && p.Accept("(") {
		t.Length = parseSaturated(p.ExpectLength())
		if t.Kind == catalog.KindDouble || (t.Kind.IsNumeric() && !t.Kind.IsInteger() && p.IsAt(",")) {
			p.Expect(",")
			t.Scale = p.parseInteger()
		}
		p.Expect(")")
	} else if t.Kind == catalog.KindVarChar || t.Kind == catalog.KindVarBinary {
		p.FailSyntax()
	}
	for (t.Kind.IsNumeric() || t.Kind == catalog.KindYear) && p.IsAt("signed", "unsigned", "zerofill") {
		t.Unsigned, t.ZeroFill = t.Unsigned || !p.IsAt("signed"), t.ZeroFill || p.IsAt("zerofill")
		p.Advance()
	}
	if t.Kind.IsText() || t.Kind.HasLabels() {
		p.parseCharsetAttributes(&t)
	}
	return t
}

func (p *parser) parseLabel() Literal {
	if p.Token.Kind == lexer.Hex || p.Token.Kind == lexer.Bits {
		return *p.acceptLiteral()
	}
	// MySQL converts a label to the connection's character set, and from that to the column's.
	text, _ := rowcodec.Transcode(nil, p.options.Collation, catalog.CollationDefault, []byte(p.ExpectKind(lexer.String)))
	return Literal{Kind: LiteralString, Text: string(text), Collation: p.options.Collation}
}

func (p *parser) parseCharsetAttributes(t *DataType) {
	t.HasBinaryAttribute = p.Accept("binary")
	switch {
	case p.Accept("ascii"):
		t.Charset = "latin1"
	case p.Accept("unicode"):
		t.Charset = "ucs2"
	case p.Accept("byte"):
		t.Charset = "binary"
	case p.acceptCharsetKeyword():
		t.Charset = p.parseLowerCaseName()
	}
	t.HasBinaryAttribute = t.HasBinaryAttribute || p.Accept("binary")
}

// parseColumn adds a column and its inline constraints to the statement.
func (p *parser) parseColumn() *Column {
	table := &p.statement.Table
	column := &Column{Name: p.parseIdentifier()}
	table.Columns = append(table.Columns, column)
	var isPrimary, isUnique bool
	if p.Accept("serial") {
		column.Type = DataType{Kind: catalog.KindBigInt, Unsigned: true, Length: NoLength, Scale: NoLength}
		column.IsNotNull, column.AutoIncrement, isUnique = true, true, true
	} else {
		column.Type = p.parseDataType()
	}
	if p.Accept("collate") {
		column.Type.Collation = p.parseLowerCaseName()
	}
	if p.Accept("generated", "always", "as") || p.Accept("as") {
		column.Generated = p.parseParenthesizedExpression()
		column.Stored = p.AcceptAny("virtual", "stored") == "stored"
	}
	for isMore := true; isMore; {
		switch {
		case p.Accept("serial", "default", "value"):
			column.IsNotNull, column.AutoIncrement, isUnique = true, true, true
		case p.Accept("primary", "key"), p.Accept("key"):
			isPrimary, column.IsNotNull = true, true
		case p.Accept("unique"):
			p.Accept("key")
			isUnique = true
		case p.IsAt("constraint", "check"):
			p.parseCheck(p.acceptConstraintName()).Column = column.Name
		default:
			isMore = p.acceptColumnAttribute(column)
		}
	}
	// MySQL 8 ignores an inline REFERENCES clause, and MySQL 9 makes it a foreign key.
	if p.IsAt("references") {
		foreignKey := &ForeignKey{Columns: []string{column.Name}}
		if p.parseReferences(foreignKey); p.options.Version >= InlineReferenceVersion {
			p.addForeignKey(foreignKey, "")
		}
	}
	parts := []IndexPart{{Column: column.Name, PrefixLength: NoLength}}
	if isPrimary {
		table.Indexes = append(table.Indexes, &Index{Index: catalog.Index{Unique: true}, IsPrimary: true, KeyParts: parts})
	}
	if isUnique {
		table.Indexes = append(table.Indexes, &Index{Index: catalog.Index{Unique: true}, KeyParts: parts})
	}
	return column
}

// InlineReferenceVersion is the first MySQL version in which a column's REFERENCES clause has an effect.
const InlineReferenceVersion = 90000

func (p *parser) acceptColumnAttribute(column *Column) bool {
	switch {
	case p.Accept("not", "null"):
		column.IsNull, column.IsNotNull = false, true
	case p.Accept("null"):
		column.IsNull, column.IsNotNull = true, false
	case p.Accept("default"):
		previous := column.Default
		if column.Default = p.parseDefault(); previous != nil && (previous.Expression == nil) != (column.Default.Expression == nil) {
			p.Fail(sqlerror.New(sqlerror.InvalidDefault, "Invalid default value for '%s'", column.Name))
		}
	case p.Accept("on", "update"):
		column.OnUpdateScale = p.parseCurrentTimestamp()
	case p.Accept("auto_increment"):
		column.AutoIncrement, column.IsNotNull = true, true
	case p.Accept("comment"):
		column.Comment = p.parseText()
	case p.Accept("collate"):
		column.HasRepeatedCollation = column.Type.Collation != ""
		column.Type.Collation = p.parseLowerCaseName()
	case p.Accept("srid"):
		column.SRID = new(uint32(p.parseInteger()))
	case p.IsAt("visible", "invisible"):
		column.Invisible = p.Advance().Is("invisible")
	case p.Accept("column_format"):
		p.ExpectAny("default", "fixed", "dynamic")
	case p.Accept("storage"):
		p.ExpectAny("default", "disk", "memory")
	case p.Accept("not", "secondary"), p.acceptEngineAttribute():
	default:
		return false
	}
	return true
}

func (p *parser) acceptEngineAttribute() bool {
	if p.AcceptAny("engine_attribute", "secondary_engine_attribute") == "" {
		return false
	}
	p.recordServerOption()
	p.Accept("=")
	if text := p.parseText(); text != "" && !json.Valid([]byte(text)) && !p.options.IsTrusted {
		p.Fail(sqlerror.New(sqlerror.InvalidJSONAttribute, "Invalid json attribute: '%.100s'", text))
	}
	return true
}

func (p *parser) parseDefault() *Default {
	switch {
	case p.IsAt("("):
		if p.Peek().Is("select") {
			p.FailSyntax()
		}
		return &Default{Expression: p.parseParenthesizedExpression()}
	case p.IsAt(currentTimestampNames...):
		return &Default{TimestampScale: p.parseCurrentTimestamp()}
	}
	sign := p.AcceptAny("-", "+")
	literal := p.acceptLiteral()
	if literal == nil || (sign != "" && !literal.isNumber()) {
		p.FailSyntax()
	} else if sign == "-" {
		literal.Text = "-" + literal.Text
	}
	return &Default{Literal: literal}
}

func (p *parser) parseCurrentTimestamp() *int {
	scale := 0
	if p.ExpectAny(currentTimestampNames...) == "now" || p.IsAt("(") {
		if p.Expect("("); !p.IsAt(")") {
			scale = p.parseInteger()
		}
		p.Expect(")")
	}
	if scale > 6 {
		p.Fail(sqlerror.New(sqlerror.TooBigPrecision, "Too-big precision %d specified for 'now'. Maximum is 6.", scale))
	}
	return &scale
}
