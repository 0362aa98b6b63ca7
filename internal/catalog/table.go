package catalog

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
)

// Table is the definition of a base table. Code outside the ddl package never modifies one.
type Table struct {
	// ID is unique in the cluster and survives RENAME, TRUNCATE and ALTER.
	ID       uint32
	Database string
	Name     string
	// Version increases with every change of the definition.
	Version uint32
	// CreateTime is in Unix seconds, or 0 if it is unknown.
	CreateTime int64 `json:",omitempty"`
	// IndexChanges is the last series of versions that differ only in secondary indexes; see GetRowsVersion.
	IndexChanges VersionRange `json:",omitzero"`
	Columns      []Column
	// CellColumns maps each cell of a stored row to its position in Columns, or to DroppedColumn.
	// Nil is the identity. ADD COLUMN appends a cell, so an older row is a prefix of a newer one.
	CellColumns []int `json:",omitempty"`
	// Primary holds the rows and is never nil. It is the PRIMARY KEY, else the first unique index
	// on whole NOT NULL columns, else an IndexRowID.
	Primary *Index
	// Indexes are the secondary indexes that have entries. Writers maintain all of them. A table
	// with an IndexRowID has one IndexRowHash here, which users do not see.
	Indexes []*Index `json:",omitempty"`
	// DeclaredIndexes have a definition but no entries: SPATIAL, some FULLTEXT, and functional indexes with a part that has
	// neither a Function nor a Key.
	DeclaredIndexes []*Index      `json:",omitempty"`
	ForeignKeys     []*ForeignKey `json:",omitempty"`
	Checks          []Check       `json:",omitempty"`
	// AutoIncrementCounterID names the AUTO_INCREMENT counter, which holds the largest value used.
	// Counters only advance, so TRUNCATE assigns a new ID. The row ID counter is Primary.ID.
	AutoIncrementCounterID uint32
	Collation              Collation
	Engine                 string
	Comment                string `json:",omitempty"`
	// Options are the storage options that have no effect here, such as ROW_FORMAT.
	Options []TableOption `json:",omitempty"`
	// Partitioning is nil for a table that is not partitioned. Rows are stored alike in both cases.
	Partitioning *Partitioning `json:",omitempty"`
	// Recopy is nil unless a migration must copy the table again. A change of it keeps Version.
	Recopy *Recopy `json:",omitempty"`
}

// GetExpressionCollation returns the collation_connection of the expressions in the definition of t.
func (t *Table) GetExpressionCollation() Collation { return cmp.Or(t.Collation, CollationDefault) }

// VersionRange is an inclusive range of Table.Version.
type VersionRange struct{ First, Last uint32 }

// GetRowsVersion returns the earliest Version since which DDL has changed only secondary indexes, and so no row on any server.
func (t *Table) GetRowsVersion() uint32 {
	if t.IndexChanges.Last == t.Version {
		return t.IndexChanges.First
	}
	return t.Version
}

// DroppedColumn marks a cell in Table.CellColumns whose column no longer exists.
const DroppedColumn = -1

// TableOption is a name and the text that SHOW CREATE TABLE prints as its value.
type TableOption struct{ Name, Value string }

// Column is the definition of a column.
type Column struct {
	Name     string
	Type     Type
	Nullable bool `json:",omitempty"`
	// Default is nil if the column has no default: an INSERT that omits it fails in strict mode,
	// unless it is AutoIncrement or Generated.
	Default *Default `json:",omitempty"`
	// OnUpdateCurrentTimestamp has the precision Type.Scale.
	OnUpdateCurrentTimestamp bool       `json:",omitempty"`
	AutoIncrement            bool       `json:",omitempty"`
	Generated                *Generated `json:",omitempty"`
	Invisible                bool       `json:",omitempty"`
	Comment                  string     `json:",omitempty"`
	SRID                     *uint32    `json:",omitempty"`
	// HasExplicitCollation makes SHOW CREATE TABLE print the character set and collation.
	HasExplicitCollation bool `json:",omitempty"`
	// HasHiddenWidth marks TINYINT(1) UNSIGNED, whose width MySQL shows only in result metadata.
	HasHiddenWidth bool `json:",omitempty"`
	// HasHiddenDefault marks a column without Default for which MySQL keeps CURRENT_TIMESTAMP, although SHOW CREATE TABLE omits it.
	// Outside strict mode, an INSERT that omits the column stores the current time.
	HasHiddenDefault bool `json:",omitempty"`
	// Backfill is the rowcodec.Value of the column in rows stored before it was added.
	Backfill []byte
}

// Default is a column's default: an expression, CURRENT_TIMESTAMP, or else the constant Value.
type Default struct {
	// Value is a rowcodec.Value; nil is NULL.
	Value []byte
	// CurrentTimestamp has the precision Type.Scale.
	CurrentTimestamp bool `json:",omitempty"`
	// Expression is SQL text with backtick quoting and backslash escapes, as are all expressions here.
	Expression string `json:",omitempty"`
}

// IsNull reports whether the default is the constant NULL.
func (d *Default) IsNull() bool { return d.Value == nil && !d.CurrentTimestamp && d.Expression == "" }

// Generated describes a generated column. A virtual one has a cell too; see Table.HasStoredValue.
type Generated struct {
	Expression string
	Stored     bool `json:",omitempty"`
}

// IndexKind tells how the entries of an index are derived. The values are stored.
type IndexKind uint8

// The kinds of indexes.
const (
	// IndexOrdered is an ordinary index, sorted by its parts.
	IndexOrdered IndexKind = iota
	// IndexRowID is the hidden primary index of a table without a usable key. It has no parts.
	IndexRowID
	// IndexRowHash is the hidden index that finds rows of such a table by a hash of its parts.
	IndexRowHash
	IndexFullText
	IndexSpatial
	IndexFunctional
)

// PrimaryKeyName is the name of an index declared as PRIMARY KEY.
const PrimaryKeyName = "PRIMARY"

// Index is the definition of an index.
type Index struct {
	// ID is unique in the cluster and is the key prefix of the entries. It is 0 for a declared index.
	ID     uint32
	Name   string
	Kind   IndexKind   `json:",omitempty"`
	Unique bool        `json:",omitempty"`
	Parts  []IndexPart `json:",omitempty"`
	// Ordinal is the position of the index in SHOW CREATE TABLE.
	Ordinal   int    `json:",omitempty"`
	Invisible bool   `json:",omitempty"`
	Comment   string `json:",omitempty"`
	// Implicit marks an index created for a foreign key; a later index that covers it replaces it.
	Implicit bool `json:",omitempty"`
	// MayBeAbsentOnSource marks an index that a later one covers, and that may have been implicit on a MySQL server from
	// which the table was loaded.
	MayBeAbsentOnSource bool `json:",omitempty"`
	// IsForPartitions marks the hidden index on the partitioning column, which finds the rows of a partition.
	IsForPartitions bool `json:",omitempty"`
	// Words is set in an IndexFullText that has entries.
	Words WordRules `json:",omitzero"`
	// UsingBTree, KeyBlockSize and Parser only affect SHOW CREATE TABLE.
	UsingBTree   bool   `json:",omitempty"`
	KeyBlockSize int    `json:",omitempty"`
	Parser       string `json:",omitempty"`
}

// WordRules select the words that a FULLTEXT index has.
type WordRules struct {
	// MinLength and MaxLength count characters, and are inclusive.
	MinLength, MaxLength int
	Stopwords            StopwordList
	// KeepsCase makes a case-sensitive collation distinguish words. InnoDB does that only in a binary one.
	KeepsCase bool `json:",omitempty"`
}

// StopwordList names the words that are never indexed. The values are stored.
type StopwordList uint8

// The lists of stopwords. No index has entries with StopwordsUnknown, which stands for a list of the user.
const (
	StopwordsNone StopwordList = iota
	StopwordsInnoDB
	StopwordsMyISAM
	StopwordsUnknown
)

// IndexPart is one column of an index.
type IndexPart struct {
	// Column is a position in Table.Columns. With a Key it is the first input. It is meaningless in an Expression without entries.
	Column int
	// PrefixLength counts characters (bytes for binary strings); 0 is the whole value.
	PrefixLength int  `json:",omitempty"`
	Descending   bool `json:",omitempty"`
	// Expression is set only in an IndexFunctional.
	Expression string `json:",omitempty"`
	// In an index that has entries, either each Expression has a Function, which it applies to Column, or each has a Key.
	Function KeyFunction  `json:",omitempty"`
	Key      *ComputedKey `json:",omitempty"`
}

// ComputedKey describes the values of an index part that the SQL engine computes.
type ComputedKey struct {
	Type Type
	// Inputs has the positions of the columns that the expression reads. None is virtual.
	Inputs []int
	// Compiled caches the bound expression. Tables share a ComputedKey only if their Inputs have the same names and types.
	Compiled atomic.Value `json:"-"`
}

// GetPartType returns the type of the values that an index of t holds in part.
func (t *Table) GetPartType(part *IndexPart) *Type {
	if part.Key != nil {
		return &part.Key.Type
	}
	return &t.Columns[part.Column].Type
}

// HasComputedKey reports whether a part has a Key.
func (i *Index) HasComputedKey() bool {
	return i.Kind == IndexFunctional && slices.ContainsFunc(i.Parts, func(part IndexPart) bool { return part.Key != nil })
}

// KeyFunction is the SQL name of a function that the key codec computes without the SQL engine. The values are stored.
type KeyFunction string

// The key functions.
const (
	KeyLower KeyFunction = "lower"
	KeyUpper KeyFunction = "upper"
)

// IsHidden reports whether the index is internal, so that no SQL statement shows or names it.
func (i *Index) IsHidden() bool {
	return i.Kind == IndexRowID || i.Kind == IndexRowHash || i.IsForPartitions
}

// HasColumn reports whether a part of the index is the column at position, or a prefix of it.
func (i *Index) HasColumn(index int) bool {
	return slices.ContainsFunc(i.Parts, func(part IndexPart) bool { return part.Expression == "" && part.Column == index })
}

// StartsWith reports whether the leading parts of the index are exactly the given whole columns.
func (i *Index) StartsWith(columns []int) bool {
	return i.Kind == IndexOrdered && len(i.Parts) >= len(columns) &&
		slices.EqualFunc(i.Parts[:len(columns)], columns, func(part IndexPart, column int) bool {
			return part.Column == column && part.PrefixLength == 0
		})
}

// ReferentialAction is the ON DELETE or ON UPDATE action of a foreign key. The values are stored.
type ReferentialAction uint8

// The referential actions. InnoDB executes NO ACTION and SET DEFAULT as RESTRICT.
const (
	ActionNoAction ReferentialAction = iota
	ActionRestrict
	ActionCascade
	ActionSetNull
	ActionSetDefault
)

// String returns the SQL keywords of a.
func (a ReferentialAction) String() string {
	return [...]string{"NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"}[a]
}

// ForeignKey is a constraint of the child table. The parent is referred to by name, because with
// foreign_key_checks=0 it may not exist.
type ForeignKey struct {
	Name string
	// Columns are positions in the child's Table.Columns.
	Columns            []int
	ReferencedDatabase string
	ReferencedTable    string
	ReferencedColumns  []string
	OnDelete           ReferentialAction `json:",omitempty"`
	OnUpdate           ReferentialAction `json:",omitempty"`
}

// Check is a CHECK constraint.
type Check struct {
	Name       string
	Expression string
	Enforced   bool
}

// Partitioning is the PARTITION BY clause of a table.
type Partitioning struct {
	// Method is HASH, KEY, RANGE or LIST.
	Method string
	Linear bool `json:",omitempty"`
	// Expression is empty for KEY, RANGE COLUMNS and LIST COLUMNS, which have Columns.
	Expression string   `json:",omitempty"`
	Columns    []string `json:",omitempty"`
	// Count is the value of the PARTITIONS clause, or 0.
	Count           int           `json:",omitempty"`
	Subpartitioning *Partitioning `json:",omitempty"`
	Partitions      []Partition   `json:",omitempty"`
}

// Partition is one named partition.
type Partition struct {
	Name string
	// Values holds tuples of SQL expressions: one upper bound for RANGE, where an element may be
	// MAXVALUE, and all members for LIST.
	Values        [][]string `json:",omitempty"`
	Comment       string     `json:",omitempty"`
	Subpartitions []string   `json:",omitempty"`
}

// QualifiedName returns `database`.`table`.
func (t *Table) QualifiedName() string {
	return QuoteQualifiedName(t.Database, t.Name)
}

// FirstTemporaryID is above the IDs of the cluster's catalog. The IDs from it on are unique only within a session.
const FirstTemporaryID = 0xFF00_0000

// IsTemporary reports whether the table belongs to one session.
func (t *Table) IsTemporary() bool { return t.ID >= FirstTemporaryID }

// HasRowID reports whether rows are keyed by a hidden row ID instead of by their columns.
func (t *Table) HasRowID() bool { return t.Primary.Kind == IndexRowID }

// RowHashIndex returns the hidden hash index of a table that HasRowID, or nil.
func (t *Table) RowHashIndex() *Index {
	for _, index := range t.Indexes {
		if index.Kind == IndexRowHash {
			return index
		}
	}
	return nil
}

// FindColumn returns the position of the named column, ignoring case, or -1.
func (t *Table) FindColumn(name string) int {
	for columnIndex := range t.Columns {
		if EqualNames(t.Columns[columnIndex].Name, name) {
			return columnIndex
		}
	}
	return -1
}

// FindColumns returns the positions of the named columns, or false if one does not exist.
func (t *Table) FindColumns(names []string) ([]int, bool) {
	indexes := make([]int, len(names))
	for i, name := range names {
		if indexes[i] = t.FindColumn(name); indexes[i] < 0 {
			return nil, false
		}
	}
	return indexes, true
}

// FindAutoIncrementColumn returns the position of the AUTO_INCREMENT column, or -1.
func (t *Table) FindAutoIncrementColumn() int {
	for columnIndex := range t.Columns {
		if t.Columns[columnIndex].AutoIncrement {
			return columnIndex
		}
	}
	return -1
}

// FindIndexStartingWith returns an index, possibly Primary, that StartsWith columns, or nil.
func (t *Table) FindIndexStartingWith(columns []int) *Index {
	if t.Primary.StartsWith(columns) {
		return t.Primary
	}
	for _, index := range t.Indexes {
		if index.StartsWith(columns) {
			return index
		}
	}
	return nil
}

// ListStoredIndexes returns Primary followed by Indexes.
func (t *Table) ListStoredIndexes() []*Index {
	return append([]*Index{t.Primary}, t.Indexes...)
}

// ListUserIndexes returns the indexes that SHOW CREATE TABLE lists, in its order.
func (t *Table) ListUserIndexes() []*Index {
	indexes := slices.DeleteFunc(append(t.ListStoredIndexes(), t.DeclaredIndexes...), (*Index).IsHidden)
	slices.SortStableFunc(indexes, func(a, b *Index) int { return a.Ordinal - b.Ordinal })
	return indexes
}

// ChangesChild reports whether the action changes or deletes child rows.
func (a ReferentialAction) ChangesChild() bool { return a == ActionCascade || a == ActionSetNull }

// ChangesChild reports whether a change of the parent can change the child.
func (k *ForeignKey) ChangesChild() bool {
	return k.OnDelete.ChangesChild() || k.OnUpdate.ChangesChild()
}

// HasTransactionalEngine reports whether a MySQL server has consistent snapshots of the table.
func (t *Table) HasTransactionalEngine() bool {
	return t.Engine == "" || strings.EqualFold(t.Engine, "InnoDB")
}

// HasGeneratedPrimaryKey recognizes the column of sql_generate_invisible_primary_key, as MySQL does.
func (t *Table) HasGeneratedPrimaryKey() bool {
	first := &t.Columns[0]
	return first.Name == "my_row_id" && first.Invisible && first.AutoIncrement && first.Type.Kind == KindBigInt && first.Type.Unsigned &&
		t.Primary.Name == PrimaryKeyName && len(t.Primary.Parts) == 1 && t.Primary.Parts[0].Column == 0
}
