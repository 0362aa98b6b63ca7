package source

// Capabilities are the differences between the kinds of source that a reader of their data must know. Readers ask for
// a capability, never for the kind.
type Capabilities struct {
	// HasMetadataLocks means that a snapshot's read delays DDL, and that the global read lock waits for running queries.
	HasMetadataLocks bool
	// HasStorageEngines means that a table's engine decides whether it has snapshots, and that reported sizes are cached estimates.
	HasStorageEngines bool
	// HasRangeEstimates means that EXPLAIN estimates the rows of a key range from the index pages at its ends.
	HasRangeEstimates bool
	// HasReplication means that the server can be a replica, and can filter its binlog.
	HasReplication bool
	// HasServerOptions means that variables, account limits and plugins can have effects that the cluster lacks.
	HasServerOptions bool
	// HasOwnTimeZones means that a zone's name may have other offsets than in this process.
	HasOwnTimeZones bool
	// HasInexactText means that the server prints some JSON values, and ENUM and SET labels, so that they parse to others.
	HasInexactText                                       bool
	HasXA, HasProtocolCompression, HasActivityStatistics bool
	// ShowsExactFloatDefaults means that a query can read the digits that SHOW CREATE TABLE omits.
	ShowsExactFloatDefaults bool
	// ShowsLatestGTIDSet is false if gtid_executed, in a transaction, is the set of that transaction's snapshot.
	ShowsLatestGTIDSet bool
	// ComputesIndexedColumns means that a virtual column has the value of its index only in a query that the index covers.
	ComputesIndexedColumns bool
	// MayEndScansEarly means that the server may have MySQL bug 33384537; see scan/truncation.go.
	MayEndScansEarly bool
}

// Capabilities returns those of the server.
func (c *Conn) Capabilities() Capabilities {
	if c.Dialect() == Transload {
		return Capabilities{}
	}
	return Capabilities{
		HasMetadataLocks: true, HasStorageEngines: true, HasReplication: true, HasServerOptions: true, HasOwnTimeZones: true, HasInexactText: true,
		HasXA: true, HasProtocolCompression: true, HasActivityStatistics: true, ShowsExactFloatDefaults: true, ShowsLatestGTIDSet: true,
		HasRangeEstimates: true, ComputesIndexedColumns: true, MayEndScansEarly: c.VersionNumber() < 80030,
	}
}
