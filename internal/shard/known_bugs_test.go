package shard

import (
	"errors"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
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
