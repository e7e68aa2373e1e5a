package archiver

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// foundingVersion returns the cluster version at which a test's fixtures begin, by that test's name.
func foundingVersion(t testing.TB) vsr.Version {
	if strings.HasPrefix(t.Name(), "TestBeforeHashes") {
		return beforeHashes
	}
	return statemachine.ThisRelease().Versions().Newest
}

// At the newest version, the hashes refuse a copy's objects even if the signatures, the anchor and the checks of the bucket do not.
// Until an upgrade is finalised, a cluster has only those three. So the tests of copies run at that version too.
func TestBeforeHashes(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestNoBackupSucceedsBehindAnotherBranch,
		TestADisputeEndsOnceTheCopysSegmentIsMovedAway,
		TestASkipDoesNotAdoptAnotherBranch,
		TestASkipDuringAnOutageDoesNotAdoptAnotherBranch,
		TestOnlyTheOwnerGetsPastADisputeOnceTheArchiveIsOnAgain,
		TestACopyOfTheBucketWithAnotherBranchIsNotAdopted,
		TestAnotherBranchIsNotAdoptedOnceTheArchiveIsOnAgain,
		TestAnArchiveThatAnotherBranchBeganIsNotAdopted,
		TestALogAdoptsItsOwnUnfinishedBatchAfterASkip,
		TestACopyOfTheBucketWithAnExpiredBranchIsNotAdopted,
		TestAnotherBranchsSegmentMaySpanTheEndOfALogThatHoldsNoRecord,
		TestALogKnowsItsBucketByTheSignatureOfAnExpiredSegment,
		TestACopysBucketIsStillRefusedWithoutItsSignaturesAndLastDescriptor,
		TestARestoreRefusesACopysSnapshotBesideTheLogsSegments,
		TestARestoreRefusesACopysSegmentThatALaterSnapshotContradicts,
		TestARestoreRefusesACopysSegmentThatOnlySignaturesContradict,
		TestARestoreRefusesTheLogsSegmentAfterACopys,
		TestARestoreAcceptsTheSnapshotOfACopyThatHasPaidNothing,
		TestVerifyReportsACopysObjectsBesideTheLogs,
		TestVerifyReportsTheLogsSegmentAfterACopys,
		TestARestoreAcceptsACopysDescriptorOfASharedSegment,
		TestARestoreRefusesACopysSegmentAfterALaterElection,
		TestNoOldReadIsServedFromAMixtureOfTwoBuckets,
		TestASegmentIsStillReadOnceItsSignatureIsForgotten,
		TestBothBranchesReadASegmentFromBeforeTheirFork,
		TestACopysDescriptorOfSharedHistoryIsSignedBeforeThatHistoryExpires,
		TestASearchByTimeBelievesNoCopysSegmentBeyondTheProgress,
		TestASearchByTimeBelievesNoCopysSegmentInASkippedRange,
		TestACopysSegmentThatOutlastsASkippedRangeHidesNothingAfterIt,
		TestPuttingTheBucketBackConfirmsNoReadOfTheCopy,
		TestNoStepSeesWhatAnotherHasReadFromTheCopy,
		TestACopyThatComesAndGoesWithinOneStepIsNotServed,
		TestNoOldReadIsServedFromATestCopysBucket,
		TestNoOldReadIsServedFromTheBucketOfACopyThatSignedNothing,
		TestARepairDoesNotJudgeARestoredLogsPredecessorAgain,
		TestOldReadsGoOnAfterATestCopyHasWrittenToTheLogsOwnBucket,
		TestARestoredLogRefusesTheBucketOfACopyThatBeganAfterItsSnapshot,
		TestASalvagedLogRefusesACopysBucketThatHasNoSegmentAtItsAnchor,
	} {
		name := path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())
		t.Run(strings.TrimPrefix(name, ".Test"), test)
	}
}

// Once a descriptor's signature is forgotten, only the checks before and after a step tell the copy's bucket.
func TestBeforeHashesAStepIsConfirmedAtBothEnds(t *testing.T) {
	s := newSwappable(t)
	s.forgetSignatures()
	s.pay(1)
	s.backUp()
	_ = s.step(func(read func()) {
		s.putCopy()
		read()
		s.putBack()
	})
	_ = s.step(func(read func()) {
		s.atURL.Bucket = beforeSegments{s.bucket, s}
		read()
	})
	s.putBack()
	s.must(s.step(func(read func()) { read() }))
}
