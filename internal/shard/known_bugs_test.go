package shard

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// spillStreams moves all streams from the table to the batch index.
func (c *fakeCluster) spillStreams(t *testing.T) {
	spill := Spill{BeforeTime: math.MaxInt64 / 2, BeforeTick: math.MaxInt32, IncludesDeclared: true}
	request := commandRequest{Command: Command{Spills: []Spill{spill}}}
	if _, err := c.leader.replica.manager.handleCommand(t.Context(), request); err != nil {
		t.Fatal(err)
	}
}

func TestNewUntimedBatchIsStoredBesideALostIndex(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newUntimedTestBatch("first"))
	cluster.loseUntimedIndexes(t, false)
	_, err := cluster.send(t, newUntimedTestBatch("new"))
	knownbugtest.ExpectFailure(t, "lost_index_refuses_untimed_batches", err)
}

func TestResendStoresALostRecordBesideASurvivingPart(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
	cluster.raiseVersion()
	cluster.mustSend(t, batch)
	cluster.flushAndRelease(t)
	ids := cluster.divideFlush(t, batch.recordTimes, batch.recordTimes)
	cluster.giveUpParts(t, cluster.catalog.GetPart(ids[0]))
	var violation error
	if cluster.mustSend(t, batch).IsDuplicate {
		violation = errors.New("the resend has stored no record")
	}
	knownbugtest.ExpectFailure(t, "resend_rejects_records_beside_surviving_part", violation)
}

func TestResendAfterARestoreByRelease030IsNotStoredAgain(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
	cluster.raiseVersion()
	cluster.importUnindexedPart(t, batch.recordTimes, 1) // That release gave imported parts no catalog.FinalLevel.
	var violation error
	if !cluster.mustSend(t, batch).IsDuplicate {
		violation = errors.New("the resend is stored again")
	}
	knownbugtest.ExpectFailure(t, "restore_by_0_3_0_recognizes_no_resend", violation)
}

func TestPartReturnsAfterAResend(t *testing.T) {
	cluster, batch := newTestCluster(t), newTestBatch(Metadata{BatchID: "a"}, "body", time.Second)
	cluster.raiseVersion()
	cluster.mustSend(t, batch)
	cluster.mustSend(t, newTestBatch(Metadata{BatchID: "not resent"}, "body", time.Second))
	cluster.flushAndRelease(t)
	ids := cluster.divideFlush(t, batch.recordTimes)
	cluster.mustCommit(t, catalog.Command{Absence: &catalog.AbsenceCommand{Lost: ids}})
	cluster.mustSend(t, batch)
	cluster.mustCommit(t, catalog.Command{Absence: &catalog.AbsenceCommand{Returned: ids}})
	var violation error
	if cluster.catalog.GetPart(ids[0]).IsAbsent() {
		violation = errors.New("the record that was not resent stays omitted")
	}
	knownbugtest.ExpectFailure(t, "resend_omits_returned_part", violation)
}

func TestNewSenderWhoseBatchOvertakesItsFirstAfterAnUpgradeIsStored(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newTestBatch(Metadata{IsAnonymous: true}, "a", 0))
	cluster.raiseVersion()
	cluster.mustSend(t, newTestBatch(Metadata{IsAnonymous: true}, "a", 1))
	_, _ = cluster.send(t, newTestBatch(Metadata{IsAnonymous: true, Sequence: 2}, "a", 3)) // It should get a gap error.
	_, err := cluster.send(t, newTestBatch(Metadata{IsAnonymous: true, Sequence: 1}, "a", 2))
	knownbugtest.ExpectFailure(t, "new_sender_continues_unmarked_stream", err)
}

func TestNewSenderAfterAnUpgradeIsNotMovedInMidStream(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.mustSend(t, newTestBatch(Metadata{IsAnonymous: true}, "a", 0))
	cluster.raiseVersion()
	_, firstErr := cluster.send(t, newTestBatch(Metadata{IsAnonymous: true, Sequence: 1}, "a", 1))
	cluster.mustSend(t, newTestBatch(Metadata{IsAnonymous: true}, "a", 2))
	_, secondErr := cluster.send(t, newTestBatch(Metadata{IsAnonymous: true, Sequence: 2}, "a", 3))
	knownbugtest.ExpectFailure(t, "new_sender_continues_unmarked_stream", errors.Join(firstErr, secondErr))
}

func TestFirstNumberedBatchConflictsOnlyWithANumberedOne(t *testing.T) {
	headerless, numbered := Metadata{IsAnonymous: true}, Metadata{IsAnonymous: true, Sequence: 1}
	for name, testCase := range map[string]struct {
		earlier, first                  Metadata
		isMarked, isSpilled, isConflict bool
	}{
		"headerless":         {earlier: headerless, first: numbered},
		"spilled headerless": {earlier: headerless, first: numbered, isSpilled: true},
		"numbered":           {earlier: numbered, first: numbered, isConflict: true},
		"spilled numbered":   {earlier: numbered, first: numbered, isMarked: true, isSpilled: true, isConflict: true},
		"source ID":          {earlier: Metadata{Sequence: 1}, first: Metadata{Sequence: 1}, isConflict: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			if testCase.isMarked {
				cluster.raiseVersion()
			}
			cluster.mustSend(t, newTestBatch(testCase.earlier, "a", 0))
			if testCase.isSpilled {
				cluster.spillStreams(t)
				cluster.flushAndRelease(t)
				cluster.replaceLeader()
			}
			if !testCase.isMarked {
				cluster.raiseVersion()
			}
			_, err := cluster.send(t, newTestBatch(testCase.first, "a", 1))
			if !testCase.isConflict {
				knownbugtest.ExpectFailure(t, "new_sender_continues_unmarked_stream", err)
			} else if !model.HasCode(err, model.CodeConflict) {
				t.Fatalf("error=%v, expected a conflict", err)
			}
		})
	}
}
