package shard

import (
	"errors"
	"math"
	"testing"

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
