package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// The reasons for which State.Advance refuses a transaction, besides AccessPolicyError.
var (
	// ErrConditionFailed means that one of Transaction.Conditions does not hold, or that
	// Transaction.Catalog was planned against another catalog version.
	ErrConditionFailed = errors.New("transaction condition failed")
	// ErrNotEmpty is the ErrConditionFailed of Conditions.NoTables.
	ErrNotEmpty = fmt.Errorf("%w: the cluster is not empty", ErrConditionFailed)
	// ErrDuplicateGTID means that an upstream transaction was already applied.
	ErrDuplicateGTID = errors.New("upstream transaction is already applied")
	// ErrSourceRejected means that the AccessPolicy accepts no upstream transactions.
	ErrSourceRejected = errors.New("the cluster does not accept upstream transactions")
	// ErrUnknownTable means that a row change names a table that is not in the catalog.
	ErrUnknownTable = errors.New("table is not in the catalog")
)

// AccessPolicyError means that the AccessPolicy refuses a client.
type AccessPolicyError struct{ Mode logentry.AccessMode }

func (e AccessPolicyError) Error() string { return "the cluster is in mode " + e.Mode.String() }

// State is the replicated state other than rows and counters. It is immutable, and so is everything
// that its methods return.
type State struct {
	AppliedIndex, AppliedTerm uint64
	// Configuration is the last Entry.Configuration.
	Configuration []byte
	Catalog       *catalog.Catalog
	AccessPolicy  logentry.AccessPolicy
	// Identity is set by the first leader of a cluster, before any client transaction.
	logentry.Identity
	// ClientTransactionCount is the number of the cluster's last own GTID.
	ClientTransactionCount uint64
	// HashRequestCount is the number of the last request for a state hash.
	HashRequestCount uint64
	// CompressesRows is true from the first applied entry of logentry.CompressedRowsFormatVersion on. Only apply maintains it.
	CompressesRows bool
	// hasFunctionsVersion3 is the same for functionsVersion3EntryFormatVersion.
	hasFunctionsVersion3 bool
	// HasAppliedVersion12 is the same for format version 12, which no member of release 89daf07a can apply.
	HasAppliedVersion12 bool
	Records
	// RecordsIndex changes whenever a record may have changed. It is local to one member.
	RecordsIndex uint64

	// catalogChangeCount is the number of stored changes after the stored catalog. Only apply maintains it.
	catalogChangeCount int
	// receiptPeriod is maintained only by apply.
	receiptPeriod receiptPeriod

	sourceGTIDSet gtid.Set
	// recentSourceGTIDs is the part of sourceGTIDSet that is stored under recentSourceKey. Only apply maintains it.
	recentSourceGTIDs gtid.Set
	// formerGTIDs are the own GTIDs of earlier identities.
	formerGTIDs gtid.Set
}

// SourceGTIDSet returns the stored upstream set, which during a load is the load position.
func (s *State) SourceGTIDSet() gtid.Set { return s.sourceGTIDSet.Clone() }

// HasAppliedVersion11 reports whether an entry of that version is applied, which no member of an earlier release can do.
func (s *State) HasAppliedVersion11() bool { return s.hasFunctionsVersion3 }

// AppliedGTIDSet returns the upstream transactions whose rows are visible: none during a load.
func (s *State) AppliedGTIDSet() gtid.Set {
	if s.AccessPolicy.Mode == logentry.AccessLoading {
		return gtid.Set{}
	}
	return s.sourceGTIDSet.Clone()
}

// ExecutedGTIDSet returns AppliedGTIDSet together with the cluster's own GTIDs.
func (s *State) ExecutedGTIDSet() gtid.Set { return s.AppliedGTIDSet().Union(s.OwnGTIDSet()) }

// OwnGTIDSet returns the GTIDs of all client transactions, under this and earlier identities.
func (s *State) OwnGTIDSet() gtid.Set {
	own := s.formerGTIDs.Clone()
	if s.ClientTransactionCount > 0 {
		own.AddInterval(gtid.Source{UUID: s.ServerUUID}, gtid.Interval{First: 1, Last: s.ClientTransactionCount})
	}
	return own
}

// LastClientGTID returns the GTID of the last transaction of OriginClient.
func (s *State) LastClientGTID() gtid.GTID {
	return gtid.GTID{Source: gtid.Source{UUID: s.ServerUUID}, Number: s.ClientTransactionCount}
}

// Advance returns the state after t, or the reason for which t is refused. It is deterministic and
// leaves AppliedIndex and AppliedTerm unchanged. The leader runs it on its pending state, and every
// member at apply.
func (s *State) Advance(t *logentry.Transaction) (*State, error) {
	if err := s.checkConditions(t.Conditions); err != nil {
		return nil, err
	}
	next := *s
	if t.Origin == logentry.OriginSource && !s.AccessPolicy.Mode.AcceptsSource() {
		return nil, fmt.Errorf("%w in mode %s", ErrSourceRejected, s.AccessPolicy.Mode)
	}
	if t.ResetGTIDs != nil {
		next.sourceGTIDSet = t.ResetGTIDs.Clone()
	}
	if !t.GTIDs.IsEmpty() {
		if next.sourceGTIDSet.Intersects(t.GTIDs) {
			return nil, fmt.Errorf("%w: %s", ErrDuplicateGTID, next.sourceGTIDSet.Intersect(t.GTIDs))
		}
		next.sourceGTIDSet = next.sourceGTIDSet.Union(t.GTIDs)
	}
	if t.Catalog != nil {
		var err error
		if next.Catalog, err = s.Catalog.Apply(t.Catalog); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrConditionFailed, err)
		}
	}
	if t.Origin == logentry.OriginClient {
		if err := s.checkClientWrite(t, next.Catalog); err != nil {
			return nil, err
		}
	}
	next.ClientTransactionCount += t.CountGTIDs()
	if t.AccessPolicy != nil {
		next.AccessPolicy = logentry.AccessPolicy{Mode: t.AccessPolicy.Mode, Databases: slices.Clone(t.AccessPolicy.Databases)}
	}
	if t.Identity != nil && t.Identity.ClusterID != s.ClusterID {
		next.Identity, next.formerGTIDs, next.ClientTransactionCount = *t.Identity, next.OwnGTIDSet(), 0
	}
	if t.RequestHash {
		next.HashRequestCount++
	}
	if len(t.Records) > 0 {
		next.Records, next.RecordsIndex = s.ApplyWrites(t.Records), s.RecordsIndex+1
	}
	return &next, nil
}

func (s *State) checkConditions(conditions logentry.Conditions) error {
	for _, expected := range conditions.Records {
		actual := s.Record(expected.Name)
		if (actual == nil) != (expected.Value == nil) || !bytes.Equal(actual, expected.Value) {
			// The values are omitted because records hold credentials.
			return fmt.Errorf("%w: record %q changed", ErrConditionFailed, expected.Name)
		}
	}
	if conditions.NoTables && s.Catalog.TableCount() > 0 {
		return fmt.Errorf("%w: it has table %s", ErrNotEmpty, s.Catalog.AllTables()[0].QualifiedName())
	}
	if expected := conditions.SourceGTIDs; expected != nil && !expected.Equal(s.sourceGTIDSet) {
		return fmt.Errorf("%w: upstream GTID set is %q, expected %q", ErrConditionFailed, s.sourceGTIDSet, expected)
	}
	if expected := conditions.SourceGTIDsDigest; expected != nil && !bytes.Equal(expected, s.sourceGTIDSet.Hash()) {
		return fmt.Errorf("%w: upstream GTID set is %q, expected one with the digest %x", ErrConditionFailed, s.sourceGTIDSet, expected)
	}
	if expected := conditions.CatalogVersion; expected != nil && *expected != s.Catalog.Version {
		return fmt.Errorf("%w: %w: version is %d, expected %d", ErrConditionFailed, catalog.ErrVersionMismatch, s.Catalog.Version, *expected)
	}
	return nil
}

// checkClientWrite enforces the AccessPolicy. A transaction that touches no database, such as an account
// statement, is refused only while the whole cluster is read-only.
func (s *State) checkClientWrite(t *logentry.Transaction, after *catalog.Catalog) error {
	accessPolicy := s.AccessPolicy
	if accessPolicy.Mode == logentry.AccessOpen {
		return nil
	}
	if accessPolicy.Mode == logentry.AccessReadOnly && len(accessPolicy.Databases) == 0 {
		return AccessPolicyError{accessPolicy.Mode}
	}
	for id := range t.ScanTableIDs {
		table := after.TableByID(id)
		if table == nil {
			return fmt.Errorf("%w: ID %d", ErrUnknownTable, id)
		}
		if accessPolicy.GetMode(table.Database) != logentry.AccessOpen {
			return AccessPolicyError{accessPolicy.Mode}
		}
	}
	if t.Catalog != nil {
		for _, database := range listChangedDatabases(s.Catalog, t.Catalog) {
			if accessPolicy.GetMode(database) != logentry.AccessOpen {
				return AccessPolicyError{accessPolicy.Mode}
			}
		}
	}
	return nil
}

func listChangedDatabases(before *catalog.Catalog, change *catalog.Change) []string {
	databases := slices.Clone(change.DropDatabases)
	tableIDs := slices.Clone(change.DropTables)
	for _, database := range change.PutDatabases {
		databases = append(databases, database.Name)
	}
	for _, table := range change.PutTables {
		databases, tableIDs = append(databases, table.Database), append(tableIDs, table.ID)
	}
	for _, id := range tableIDs {
		if table := before.TableByID(id); table != nil {
			databases = append(databases, table.Database)
		}
	}
	for _, object := range change.PutObjects {
		databases = append(databases, object.Database)
	}
	for _, key := range change.DropObjects {
		databases = append(databases, key.Database)
	}
	return databases
}
