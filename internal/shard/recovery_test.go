package shard

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSkippedSequencesSurviveTheEncodingOfHeadersAndTables(t *testing.T) {
	key, history := model.StreamKey{Tenant: "tenant", Source: "host"}, History{Base: NewTable()}
	for index, sequence := range []uint64{3, 4, 7} {
		history.Headers = append(history.Headers,
			&Header{Index: uint64(index + 1), Stream: key, Sequence: sequence, SkipsSequences: sequence != 4})
	}
	history, err := DecodeHistory(history.Encode())
	if err != nil {
		t.Fatal(err)
	}
	table, err := decodeTable(history.Base.Advance(history.Headers, 3).EncodeForBackup())
	if err != nil {
		t.Fatal(err)
	}
	for sequence, expected := range []bool{false, true, true, false, false, true, true, false, false} {
		if actual := table.Streams[key].hasSkipped(uint64(sequence)); actual != expected {
			t.Errorf("hasSkipped(%d) = %t, expected %t", sequence, actual, expected)
		}
	}
}

func TestStreamSkipsItsLostSequencesLongAfterARecovery(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		cluster, unknownStream := newTestCluster(t), testStream
		unknownStream.Source = "unknown"
		cluster.raiseVersion()
		cluster.mustSend(t, newTestBatch(Metadata{Sequence: 1}, "body", 0))
		elapse := func(duration time.Duration) {
			if err := cluster.leader.commitCommand(catalog.Command{Seal: &catalog.SealCommand{Elapsed: duration}}); err != nil {
				t.Fatal(err)
			}
		}
		elapse(0)
		elapse(time.Minute)
		if logs := []catalog.ShardRecovery{{CommitIndex: 2, LastIndex: 2}}; isRecovered {
			if err := cluster.leader.commitCommand(catalog.Command{Recover: &catalog.RecoverCommand{Shards: logs}}); err != nil {
				t.Fatal(err)
			}
		}
		elapse(time.Hour)
		leader := cluster.leader.replica
		if _, err := leader.manager.handleCommand(t.Context(),
			commandRequest{Command: Command{Tenant: testTenant, RetiredSource: testStream.Source}}); err != nil {
			t.Fatal(err)
		}
		if _, err := cluster.send(t, newTestBatch(Metadata{Sequence: 5}, "body", 1)); (err == nil) != isRecovered {
			t.Errorf("is_recovered=%t: the retired stream has error=%v", isRecovered, err)
		}
		batch := newTestBatch(Metadata{Stream: unknownStream, Sequence: 5}, "body", 0)
		if _, err := cluster.send(t, batch); err == nil {
			t.Errorf("is_recovered=%t: a new stream skips a batch that can still arrive", isRecovered)
		}
		for key, startTime := range leader.leader.gapStartTimes {
			leader.leader.gapStartTimes[key] = startTime.Add(-minLateResumeWait)
		}
		if _, err := cluster.send(t, batch); (err == nil) != isRecovered {
			t.Errorf("is_recovered=%t: the unknown stream has error=%v after its wait", isRecovered, err)
		}
	}
}
