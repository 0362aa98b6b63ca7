package logentry

const (
	// MinimumFormatVersion is the version of release 637b8e9, the oldest that can run in one cluster with this release.
	// Stored entries may have any earlier version.
	MinimumFormatVersion = 8
	// NewestFormatVersion is the version that this release reports to its peers, and the highest that a Decoder accepts.
	// It changes with each release, so a condition must name a Feature instead.
	NewestFormatVersion = 12
	// NewestFunctionsVersion is statemachine.FunctionsVersion, which this release also reports to its peers.
	NewestFunctionsVersion = 4
)

// Feature is a stored format or a behavior that a member of an earlier release would misread or drop.
// Its value is the first format version whose members support it. It may be used once every member does.
type Feature byte

// Each feature is one constant. Delete it, with its conditions, when MinimumFormatVersion reaches its value.
const (
	// FeatureAllRowIDs: every member writes the same binlog for BinlogDetails.LogsAllRowIDs.
	FeatureAllRowIDs Feature = 9
	// FeatureOrderedMySQL57Workers: every leader restores slave_preserve_commit_order only after the old source's applier has stopped.
	FeatureOrderedMySQL57Workers Feature = 9
	// FeatureFunctionsVersion2: no member computes the keys of expression indexes with the functions of release 637b8e9.
	FeatureFunctionsVersion2 Feature = 9
	// FeatureHiddenDefaults: every member stores catalog.Column.HasHiddenDefault.
	FeatureHiddenDefaults Feature = 9
	// FeatureOwnCollations: every member has latin1_german2_ci and the mysql500 collations.
	FeatureOwnCollations Feature = 9
	// FeatureResumableSchemaChanges: every leader continues the change log of an interrupted schema change, and keeps its reserved IDs.
	FeatureResumableSchemaChanges Feature = 10
	// FeatureArchive: every member keeps the binlog that the archive lacks, and ships it as the leader.
	FeatureArchive Feature = 10
	// FeatureArchivedSettings: every leader records and ships the changes of settings for the archive, and keeps the archive's ID.
	FeatureArchivedSettings Feature = 11
	// FeatureBinlogRotation: every member ends its binlog file at the transaction of statemachine.NewRotation.
	FeatureBinlogRotation Feature = 10
	// FeatureCommitIDs: every member stores Transaction.Receipt, and every leader writes it for a request with a CommitID.
	FeatureCommitIDs Feature = 10
	// FeatureLinksWithoutHeartbeats lets a forwarded session be silent.
	FeatureLinksWithoutHeartbeats Feature = 10
	// FeatureDisconnectMessage lets a follower tell the leader that the client of a running request has disconnected.
	FeatureDisconnectMessage Feature = 11
	// FeatureZones: every leader keeps membership.Member.Zone and membership.Configuration.PreferredZones.
	FeatureZones Feature = 10
	// FeatureNonVoters: every leader keeps membership.Member.NeverVotes, and does not promote such a member.
	FeatureNonVoters Feature = 10
	// FeatureRemovedAddresses: every leader keeps the removed addresses, and promotes a member at one only after every voter knows of it.
	FeatureRemovedAddresses Feature = 11
	// FeatureFunctionsVersion3: no member computes keys with the functions and the collation weights of release 96ea947.
	FeatureFunctionsVersion3 Feature = 11
)
