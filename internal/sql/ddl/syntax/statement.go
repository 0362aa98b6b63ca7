// Package syntax parses MySQL's DDL statements. It checks the grammar only; package ddl gives
// statements their meaning. The bodies of views, triggers and routines stay text.
package syntax

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// Name is a database-qualified name. For a database itself, Name is empty.
type Name struct{ Database, Name string }

// FoldCase returns the stored form of the name of a table or view.
func (n Name) FoldCase(nameCase catalog.NameCase) Name {
	return Name{nameCase.FoldName(n.Database), nameCase.FoldName(n.Name)}
}

// Action is the verb of a statement.
type Action string

// The actions. ActionNone marks a statement that is not DDL.
const (
	ActionNone     Action = ""
	ActionCreate   Action = "CREATE"
	ActionAlter    Action = "ALTER"
	ActionDrop     Action = "DROP"
	ActionRename   Action = "RENAME"
	ActionTruncate Action = "TRUNCATE"
)

// The kinds of objects that a statement may name besides those of package catalog.
const (
	ObjectDatabase catalog.ObjectKind = "DATABASE"
	ObjectTable    catalog.ObjectKind = "TABLE"
	// ObjectIndex marks CREATE INDEX and DROP INDEX, whose Names hold the table.
	ObjectIndex catalog.ObjectKind = "INDEX"
)

// Statement is a parsed DDL statement.
type Statement struct {
	Action Action
	Object catalog.ObjectKind
	// Names are the objects named after the verb. For RENAME they are pairs of old and new names.
	Names []Name
	// IsConditional is IF EXISTS or IF NOT EXISTS.
	IsConditional bool
	IsTemporary   bool
	// HasCastTimestampCall means that Options.CastsTimestampCalls has changed an expression.
	HasCastTimestampCall bool
	// Table is the content of CREATE TABLE, ALTER TABLE, CREATE INDEX and DROP INDEX, and holds the
	// options of a database.
	Table TableChange
	// Like is the source of CREATE TABLE ... LIKE, and Select the query of CREATE TABLE ... SELECT.
	Like   *Name
	Select string
	// Program is the content of a view, trigger or routine.
	Program Program
	// WeekModeOffsets are the ends of the calls of WEEK that get Options.DefaultWeekFormat.
	WeekModeOffsets []int
	// ClausesStart and ClausesEnd enclose the list of clauses of ALTER TABLE. ClausesStart is also set if ALTER DATABASE omits the name.
	ClausesStart, ClausesEnd int
	// MethodValues are the values of the ALGORITHM and LOCK clauses.
	MethodValues []lexer.Token
	// ServerOptions names the clauses whose validity depends on the files or plugins of a MySQL server. The other fields omit them.
	ServerOptions []string
	// NameLengthError is that of the first name whose length MySQL rejects only after the implicit commit, or nil.
	NameLengthError error
	// Unsupported describes a clause that is valid in MySQL and that the other fields omit.
	Unsupported string
}

// TableChange lists the clauses of an ALTER TABLE. CREATE TABLE is the change of an empty table.
type TableChange struct {
	// Columns are added, or replace OldName.
	Columns     []*Column
	ColumnEdits []ColumnEdit
	// Indexes include one implicit index for each of ForeignKeys.
	Indexes     []*Index
	ForeignKeys []*ForeignKey
	Checks      []*Check

	DropColumns, DropIndexes []string
	DropConstraints          []ConstraintName
	IndexRenames             []Rename
	IndexVisibilities        []IndexVisibility
	CheckEnforcements        []CheckEnforcement

	Options []catalog.TableOption
	Charset CharsetClause
	// ConvertTo is the target of CONVERT TO CHARACTER SET, which also sets Charset.
	ConvertTo *CharsetClause
	RenameTo  *Name
	// OrderColumns are the columns of ORDER BY.
	OrderColumns []string
	// ValidatesRows is WITH VALIDATION.
	ValidatesRows bool
	// ForcesRebuild is FORCE.
	ForcesRebuild bool
	// Algorithm is the upper-case value of the ALGORITHM clause.
	Algorithm string
	// ForbidsLock is true for LOCK=NONE.
	ForbidsLock bool

	Partitioning    *Partitioning
	PartitionChange *PartitionChange
}

// CharsetClause holds the names after CHARACTER SET and COLLATE, in lower case; either may be empty.
type CharsetClause struct{ Charset, Collation string }

// Rename is a pair of an old and a new name.
type Rename struct{ From, To string }

// IndexVisibility is ALTER INDEX.
type IndexVisibility struct {
	Name      string
	Invisible bool
}

// ConstraintName is a name after CHECK, FOREIGN KEY or CONSTRAINT, which Keyword holds in lower case.
type ConstraintName struct{ Keyword, Name string }

// CheckEnforcement is ALTER CHECK or ALTER CONSTRAINT.
type CheckEnforcement struct {
	ConstraintName
	Enforced bool
}

// DataType is a type as written.
type DataType struct {
	Kind catalog.Kind
	// Length and Scale are the numbers in parentheses, or NoLength.
	Length, Scale int
	// BlobLength is the capacity of a TEXT or BLOB keyword.
	BlobLength         int
	Unsigned, ZeroFill bool
	Labels             []Literal
	GeometryName       string
	CharsetClause
	// HasBinaryAttribute selects the _bin collation of the character set.
	HasBinaryAttribute bool
}

// NoLength marks an absent DataType.Length, DataType.Scale or IndexPart.PrefixLength.
const NoLength = -1

// Column is a column definition.
type Column struct {
	Name, OldName     string
	Type              DataType
	IsNull, IsNotNull bool
	Default           *Default
	// OnUpdateScale is the precision of ON UPDATE CURRENT_TIMESTAMP.
	OnUpdateScale *int
	AutoIncrement bool
	Generated     *Expression
	Stored        bool
	Invisible     bool
	Comment       string
	SRID          *uint32
	First         bool
	After         string
	// HasRepeatedCollation is true for several COLLATE clauses, which only MySQL 5.7 accepts.
	HasRepeatedCollation bool
}

// Default is a DEFAULT clause; exactly one field is set.
type Default struct {
	Literal *Literal
	// TimestampScale is the precision of CURRENT_TIMESTAMP.
	TimestampScale *int
	Expression     *Expression
}

// ColumnEdit is ALTER COLUMN or RENAME COLUMN; exactly one field besides Name is set.
type ColumnEdit struct {
	Name        string
	NewName     string
	SetDefault  *Default
	DropDefault bool
	Invisible   *bool
	// ParenthesizedDefault accompanies a SetDefault whose literal was written as an expression.
	ParenthesizedDefault *Default
}

// Index is an index definition. The embedded definition lacks Parts, and may lack Name.
type Index struct {
	catalog.Index
	IsPrimary bool
	// Method is the lower-case word after USING.
	Method   string
	KeyParts []IndexPart
}

// IndexPart is a column or an expression in an index.
type IndexPart struct {
	Column       string
	PrefixLength int
	// HasOrder is true after ASC or DESC.
	HasOrder, Descending bool
	Expression           *Expression
}

// ForeignKey is a FOREIGN KEY clause.
type ForeignKey struct {
	Name               string
	Columns            []string
	Parent             Name
	ParentColumns      []string
	OnDelete, OnUpdate catalog.ReferentialAction
}

// Check is a CHECK clause. Column is set if it is part of a column definition.
type Check struct {
	Name, Column string
	Expression   *Expression
	Enforced     bool
}

// Partitioning is a PARTITION BY clause. The embedded definition lacks Partitions.
type Partitioning struct {
	catalog.Partitioning
	Definitions []Partition
}

// Partition is a partition definition. The embedded definition lacks Values.
type Partition struct {
	catalog.Partition
	// Method is RANGE or LIST if the definition has a VALUES clause.
	Method string
	// Tuples are the values; a nil expression is MAXVALUE.
	Tuples [][]*Expression
}

// PartitionChange is a partition maintenance clause of ALTER TABLE.
type PartitionChange struct {
	// Verb is the first keyword in lower case, such as "add", "drop" or "remove".
	Verb string
	// Names is empty for ALL.
	Names       []string
	Count       int
	Definitions []Partition
	// SkipsValidation is WITHOUT VALIDATION of EXCHANGE PARTITION, whose other table is the second of Statement.Names.
	SkipsValidation bool
}

// Program is a view, trigger, routine or event.
type Program struct {
	OrReplace bool
	// DefinerUser and DefinerHost are set if HasDefiner. DefinerStart and DefinerEnd are the offsets
	// of the DEFINER clause; they are equal where it is absent.
	HasDefiner               bool
	DefinerUser, DefinerHost string
	DefinerStart, DefinerEnd int
	// Security is DEFINER, INVOKER or empty.
	Security string
	Body     string

	// Algorithm, ColumnNames and CheckOption belong to a view.
	Algorithm   string
	ColumnNames []string
	CheckOption string

	// The following fields belong to a trigger.
	Timing, Event     string
	Table             Name
	Follows, Precedes string

	// Signature is the parameter list and RETURNS clause of a routine.
	Signature       string
	Characteristics string
	// BodyStart is the offset of a routine's Body.
	BodyStart int
	// IsSafeForBinlog tells that a routine is declared DETERMINISTIC, NO SQL or READS SQL DATA.
	IsSafeForBinlog bool

	Schedule Event
}
