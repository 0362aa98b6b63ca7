package logentry

import (
	"time"

	"github.com/google/uuid"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// Origin tells who wrote a transaction. The values are stored.
type Origin uint8

const (
	// OriginInternal is the cluster's own bookkeeping. It has no GTID and no AccessPolicy stops it.
	OriginInternal Origin = iota
	// OriginClient gets the cluster's next GTID and goes to the binlog.
	OriginClient
	// OriginSource carries transactions of the source, identified by Transaction.GTIDs.
	OriginSource
)

// Transaction is one atomic change of the replicated state. Its parts take effect in the order
// Conditions, Catalog, DeleteSpans, Rows, Writes.
//
// A transaction with Files has no Rows and no Writes, and its files overlap neither each other,
// nor DeleteSpans, nor an index that Catalog retires.
type Transaction struct {
	Origin Origin
	// GTIDs are added to the upstream set. The transaction is refused if the set has any of them.
	GTIDs gtid.Set
	// ResetGTIDs replaces the upstream set before GTIDs are added.
	ResetGTIDs *gtid.Set
	// CommitTime is stored in microseconds. The zero value is replaced by the leader's clock.
	CommitTime time.Time
	Conditions Conditions

	Catalog *catalog.Change
	// Statement is the text that the binlog carries for a transaction of OriginClient.
	Statement *Statement
	// Binlog may be nil. The leader sets its GTIDCount, or removes it while a member cannot read it.
	Binlog *BinlogDetails
	// Receipt is set by the leader.
	Receipt Receipt

	// Rows are in execution order; a key may repeat. The leader derives the changes of index
	// entries and of AUTO_INCREMENT counters from them. Only OriginClient keeps every Before in the log.
	Rows []RowChange
	// HasExactBeforeImages promises that each Before has the very bytes that it replaces, and that Writes replace no wide row.
	// Apply then omits unchanged large cells, and deletes only those that exist.
	// With OriginSource it also promises that no key repeats.
	HasExactBeforeImages bool
	// Writes change storage keys directly, without index maintenance; a key may repeat.
	Writes      []Write
	DeleteSpans []Span
	// Files are sstables to ingest.
	Files []FileReference
	// RowFiles is set if the transaction is a client's and its rows are in files instead of in Rows.
	RowFiles *RowFiles

	Counters     []CounterAdvance
	Records      []RecordWrite
	AccessPolicy *AccessPolicy

	// Identity takes effect unless the state already has one with the same ClusterID.
	Identity *Identity
	// RequestHash makes every member hash its state at the entry of this transaction.
	RequestHash bool
}

// ScanTableIDs yields the tables of the transaction's rows, some of them more than once.
func (t *Transaction) ScanTableIDs(yield func(uint32) bool) {
	for i := 0; t.RowFiles != nil && i < len(t.RowFiles.TableIDs) && yield(t.RowFiles.TableIDs[i]); i++ {
	}
	for i := 0; t.RowFiles == nil && i < len(t.Rows) && yield(t.Rows[i].TableID); i++ {
	}
}

// Identity is the source of the cluster's own GTIDs. A cluster restored from a backup has a new
// ClusterID, and so takes a new ServerUUID instead of reusing numbers given out after the backup.
type Identity struct {
	ClusterID  string
	ServerUUID [16]byte
}

// NewIdentity returns the identity that replaces previous, which is the zero value in a new cluster.
func NewIdentity(clusterID string, previous Identity) *Identity {
	if previous == (Identity{}) {
		return &Identity{ClusterID: clusterID, ServerUUID: uuid.New()}
	}
	return &Identity{ClusterID: clusterID, ServerUUID: uuid.Must(uuid.NewV7())}
}

// IsSuccessorUUID reports whether NewIdentity gave serverUUID to a cluster that already had an identity.
func IsSuccessorUUID(serverUUID [16]byte) bool { return uuid.UUID(serverUUID).Version() == 7 }

// RowChange is an insert, update or delete of the row at one primary key. A change of the key is a
// delete followed by an insert.
type RowChange struct {
	TableID uint32
	// SettingsNumber is 1 plus an index in BinlogDetails.Settings, or 0 if the row depends on no setting.
	SettingsNumber uint32
	// Key is the full storage key.
	Key []byte
	// Before and After are encoded rows; nil means that the row is absent.
	Before, After []byte
	// KeyChanged marks the delete of an UPDATE that changed the primary key. The next RowChange is
	// its insert, and the binlog shows the two as one update.
	KeyChanged bool
}

// RowSource calls visit with the rows of a transaction in execution order, a chunk at a time. No chunk ends with a
// change that has KeyChanged, and each is valid only during the call.
type RowSource func(visit func(rows []RowChange) error) error

// RowFiles describes the rows of a client transaction that is too large for a log entry. Its other files hold the result
// of those rows.
type RowFiles struct {
	// FileCount is the number of files at the end of Transaction.Files that are not ingested. Their values, in key
	// order, are the chunks of the rows, each as the body of a transaction.
	FileCount int
	// TableIDs are the tables of the rows.
	TableIDs []uint32
	// VisitRows is not encoded. The submitter sets it, and apply sets it for the observer.
	VisitRows RowSource
}

// Write sets or deletes one storage key.
type Write struct {
	Key, Value []byte
	Delete     bool
}

// Span is the half-open key range [Start, End).
type Span struct{ Start, End []byte }

// Statement is a DDL or account statement with the session state that it depends on.
type Statement struct {
	SQL      string
	Database string
	SQLMode  string
	TimeZone string
	catalog.StatementSettings
}

// CounterAdvance raises a counter to Value, the largest value used. Counters never decrease.
type CounterAdvance struct {
	// ID is a table's AutoIncrementCounterID, or its Primary.ID for hidden row IDs.
	ID    uint32
	Value uint64
}

// RecordWrite sets a named, opaque record. A nil Value deletes it. Every member keeps all records
// in memory.
type RecordWrite struct {
	Name  string
	Value []byte
}

// Conditions must all hold, or the transaction changes nothing. The leader checks them on its
// pending state, and every member checks them again at apply.
type Conditions struct {
	// Records must have these values; a nil Value requires that the record is absent.
	Records []RecordWrite
	// NoTables requires a catalog without tables.
	NoTables bool
	// SourceGTIDs must equal the stored upstream set.
	SourceGTIDs *gtid.Set
	// SourceGTIDsDigest, unless nil, must equal the result of gtid.Set.Hash for that set. The leader sets it in place of a large SourceGTIDs.
	SourceGTIDsDigest []byte
	CatalogVersion    *uint64
}
