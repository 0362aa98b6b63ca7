//go:build mysql

package load_test

import (
	"testing"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

// TestInProcess shares one server among the tests that run the load in this process. They run in
// sequence, because some lock or reconfigure the whole server.
func TestInProcess(t *testing.T) {
	server := mysqltest.Start(t, "--default-time-zone=+05:30", "--max-allowed-packet=128M")
	for _, test := range []struct {
		name string
		run  func(*fixture)
	}{
		{"SnapshotValuesEqualBinlogValues", testSnapshotValuesEqualBinlogValues},
		{"KeyShapesSurviveRenewalsAndLeaderChanges", testKeyShapesSurviveRenewalsAndLeaderChanges},
		{"RowsAreReadWhileTheStreamIsBehind", testRowsAreReadWhileTheStreamIsBehind},
		{"RowsReadWithAnOutdatedDefinitionAreDropped", testRowsReadWithAnOutdatedDefinitionAreDropped},
		{"TablesOfSeveralChunksHaveAllIndexEntries", testTablesOfSeveralChunksHaveAllIndexEntries},
		{"TableWithoutKeyResumes", testTableWithoutKeyResumes},
		{"TableWithoutKeyResumesUnderWrites", testTableWithoutKeyResumesUnderWrites},
		{"TableWithoutKeyRestartsAfterAnAmbiguousDelete", testTableWithoutKeyRestartsAfterAnAmbiguousDelete},
		{"TableWithoutKeyRestartsAfterAnAmbiguousUpdate", testTableWithoutKeyRestartsAfterAnAmbiguousUpdate},
		{"SparseKeysUseAllConnections", testSparseKeysUseAllConnections},
		{"SkewedKeysAreSplitWithoutScans", testSkewedKeysAreSplitWithoutScans},
		{"KeysAreReadInLinearTime", testKeysAreReadInLinearTime},
		{"UnorderedTablesAreReadInSlices", testUnorderedTablesAreReadInSlices},
		{"CascadesReachCopiedRows", testCascadesReachCopiedRows},
		{"RandomSchemaChanges", testRandomSchemaChanges},
		{"TableSwapIsNotCopiedUnderTheOldName", testTableSwapIsNotCopiedUnderTheOldName},
		{"LoadReadsAheadOfTheBinlog", testLoadReadsAheadOfTheBinlog},
		{"VerifyReadsAheadOfTheBinlog", testVerifyReadsAheadOfTheBinlog},
		{"ThrottleIsAdjustable", testThrottleIsAdjustable},
		{"SnapshotsMatchTheirSet", testSnapshotsMatchTheirSet},
		{"RenewedSnapshotsMatchTheirSet", testRenewedSnapshotsMatchTheirSet},
		{"LoadReceivesTheBinlogOnce", testLoadReceivesTheBinlogOnce},
		{"CommitInFlight", testCommitInFlight},
		{"SnapshotOpensDespiteRowLockQueue", testSnapshotOpensDespiteRowLockQueue},
		{"SnapshotsWithoutLockMatchTheirSet", testSnapshotsWithoutLockMatchTheirSet},
		{"ReadErrorIsNotTheEndOfATable", testReadErrorIsNotTheEndOfATable},
		{"OtherOrderingIsRefused", testOtherOrderingIsRefused},
		{"LoadAndVerifyBesideLongStatements", testLoadAndVerifyBesideLongStatements},
		{"SnapshotOpensBesideAnApplier", testSnapshotOpensBesideAnApplier},
		{"AbandonedReadDoesNotBlockDDL", testAbandonedReadDoesNotBlockDDL},
		{"AbandonedLockRequestDoesNotBlockWriters", testAbandonedLockRequestDoesNotBlockWriters},
		{"PreparedXADefersTheFirstSnapshot", testPreparedXADefersTheFirstSnapshot},
		{"ObjectsCountersAccountsAndSettings", testObjectsCountersAccountsAndSettings},
		{"AccountWithoutTheGlobalLock", testAccountWithoutTheGlobalLock},
		{"SourceRestartKeepsCopiedRanges", testSourceRestartKeepsCopiedRanges},
		{"TransloadAsSource", testTransloadAsSource},
		{"LongReadYieldsToDDL", testLongReadYieldsToDDL},
		{"HarmlessDDLKeepsTheSnapshot", testHarmlessDDLKeepsTheSnapshot},
		{"DDLThatChangesReadsEndsTheSnapshot", testDDLThatChangesReadsEndsTheSnapshot},
		{"RefusedConversionIsCopiedAgain", testRefusedConversionIsCopiedAgain},
		{"CopiedRowsLeaveWithTheirPartition", testCopiedRowsLeaveWithTheirPartition},
		{"LoadAndVerifyFinishUnderEndlessDDL", testLoadAndVerifyFinishUnderEndlessDDL},
		{"SchemaIsReadDespiteDDL", testSchemaIsReadDespiteDDL},
		{"StalledLoadNamesTheDDL", testStalledLoadNamesTheDDL},
		{"RestartedCopyNamesTheTable", testRestartedCopyNamesTheTable},
		{"VerifyResumesAfterDDL", testVerifyResumesAfterDDL},
		{"StalledVerifyNamesTheDDL", testStalledVerifyNamesTheDDL},
		{"TableThatLeavesInnoDBIsRefused", testTableThatLeavesInnoDBIsRefused},
		{"NewTableOutsideInnoDBIsRefused", testNewTableOutsideInnoDBIsRefused},
		{"LockedCopyNeedsNoWritePrivilege", testLockedCopyNeedsNoWritePrivilege},
		{"TableLocksMustCoverEveryTable", testTableLocksMustCoverEveryTable},
		{"VerifyNamesColumnsThatOnlyTheSourceHas", testVerifyNamesColumnsThatOnlyTheSourceHas},
		{"CopiedRangesSurviveKeyConversions", testCopiedRangesSurviveKeyConversions},
		{"NewCascadeReachesCopiedRows", testNewCascadeReachesCopiedRows},
		{"TLS", testTLS},
		{"VerifyNamesDifferences", testVerifyNamesDifferences},
		{"DigestsDetectSubtleChanges", testDigestsDetectSubtleChanges},
		{"LearnedPathsKeepDocumentsExact", testLearnedPathsKeepDocumentsExact},
		{"DigestsWithLearnedPathsDetectTypes", testDigestsWithLearnedPathsDetectTypes},
		{"ReadContinuesAfterItsTimeLimit", testReadContinuesAfterItsTimeLimit},
		{"DigestThatTimesOutShrinks", testDigestThatTimesOutShrinks},
		{"SilentReadEndsWithItsClient", testSilentReadEndsWithItsClient},
		{"VerifyContinuesFromSavedProgress", testVerifyContinuesFromSavedProgress},
		{"VerifyReplacesItsViewWhenSpaceFalls", testVerifyReplacesItsViewWhenSpaceFalls},
		{"VerifyAwaitsADigestWithoutAnIterator", testVerifyAwaitsADigestWithoutAnIterator},
		{"ReadLimitFollowsTheApplication", testReadLimitFollowsTheApplication},
		{"VectorsHaveDigests", testVectorsHaveDigests},
		{"OnlyDifferingRangesAreTransferred", testOnlyDifferingRangesAreTransferred},
		{"RowUnderAWrongKeyIsReported", testRowUnderAWrongKeyIsReported},
		{"IndexLookupsTryAllZonesOnlyForASample", testIndexLookupsTryAllZonesOnlyForASample},
		{"Mysqldump", testMysqldump},
		{"DumpWithTrailingComments", testDumpWithTrailingComments},
		{"DumpBeforeAChangeOfTheDatabase", testDumpBeforeAChangeOfTheDatabase},
		{"DumpedLabelsComeFromTheSource", testDumpedLabelsComeFromTheSource},
		{"StreamedLabelsPassThroughTheConnectionCharacterSet", testStreamedLabelsPassThroughTheConnectionCharacterSet},
		{"PreflightReportsLabelsThatItCannotRead", testPreflightReportsLabelsThatItCannotRead},
		{"Mydumper", testMydumper},
		{"PartialMydumperTables", testPartialMydumperTables},
		{"PreflightNamesEachProblem", testPreflightNamesEachProblem},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(newFixture(t, server)) })
	}
}
