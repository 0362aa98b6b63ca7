package logentry

const (
	// MinimumFormatVersion is the version of release 89daf07a, the oldest that can run in one cluster with this release.
	// Stored entries may have any earlier version.
	MinimumFormatVersion = 11
	// NewestFormatVersion is the version that this release reports to its peers, and the highest that a Decoder accepts.
	// It changes with each release, so a condition must name a Feature instead.
	NewestFormatVersion = 12
	// MinimumFunctionsVersion is the functions version of release 89daf07a. Release a400a097 has the same format version and a lower one.
	MinimumFunctionsVersion = 4
	// NewestFunctionsVersion is statemachine.FunctionsVersion, which this release also reports to its peers.
	NewestFunctionsVersion = 4
)

// Feature is a stored format or a behavior that a member of an earlier release would misread or drop.
// Its value is the first format version whose members support it. It may be used once every member does.
type Feature byte

// Each feature is one constant. Delete it, with its conditions, when MinimumFormatVersion reaches its value.
const (
	// FeatureAccountRecords: every member reads accounts that are stored as one record each.
	FeatureAccountRecords Feature = 12
	// FeatureSchemaBatches: every leader discards the definitions of a load that was interrupted between their batches.
	FeatureSchemaBatches Feature = 12
	// FeatureStagedIndexes: every leader maintains and merges the staged indexes of a load.
	FeatureStagedIndexes Feature = 12
	// FeatureGTIDSetDigests: every member checks Conditions.SourceGTIDsDigest, and stores the recent GTIDs of a large set apart.
	FeatureGTIDSetDigests Feature = 12
	// FeatureMinimumRate: every leader keeps and obeys the minimum rate in the migration's record.
	FeatureMinimumRate Feature = 12
	// FeatureCompressedLogs: every member reads compressed Raft entries, and none returns to a release that cannot read its compressed binlog files.
	FeatureCompressedLogs Feature = 12
	// FeatureLargeCellKeys: every member reads rows whose large cells are stored under keys of their own.
	FeatureLargeCellKeys Feature = 12
	// FeatureTermProofs: every leader accepts a forwarded request with a consensus.TermProof.
	FeatureTermProofs Feature = 12
	// FeaturePredictedStatements: every member sends and accepts the messages of statements that a follower answers itself.
	FeaturePredictedStatements Feature = 12
	// FeatureManagedReverseStream: every member keeps state.Fence.ChannelControl, and obeys binlogserver.ReverseLimitRecordName.
	FeatureManagedReverseStream Feature = 12
	// FeatureResynchronization: every leader continues a load that keeps stale rows, and a resend after a gap in the reverse stream.
	FeatureResynchronization Feature = 12
	// FeatureUnstableObjects: no leader publishes a load before the position at which its views are exact.
	FeatureUnstableObjects Feature = 12
	// FeatureFullTextEntries: every member maintains the entries of FULLTEXT indexes.
	FeatureFullTextEntries Feature = 12
	// FeatureMariaDBSource: every member reads MariaDB's binlog, keeps the record's fields for it, and applies the reverse stream to it.
	FeatureMariaDBSource Feature = 12
)
