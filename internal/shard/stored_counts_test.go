package shard

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func (c *fakeCluster) raiseVersion() {
	c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	for _, node := range c.nodes {
		node.followCatalog()
	}
}

func TestRetryReportsTheRejectionsOfTheFirstAttempt(t *testing.T) {
	for name, metadata := range map[string]Metadata{"sequence": {Sequence: 1}, "ID": {BatchID: "a"}, "payload": {}} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			cluster.raiseVersion()
			source := newTestBatch(metadata, "body", 0, 0, time.Minute)
			source.minTime = testStartTime + int64(time.Second)
			cluster.mustSend(t, source)
			source.minTime = 0
			for step, prepare := range []func(){
				func() {}, func() { cluster.elect(cluster.nodes[2], 0) },
				func() { cluster.flushAndRelease(t) }, cluster.replaceLeader,
			} {
				prepare()
				retry := cluster.decodeBatch(source)
				receipt, err := cluster.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) {
					return retry, nil
				})
				if err != nil || !receipt.IsDuplicate || retry.Counts.RejectedCount != 2 {
					t.Errorf("step=%d: receipt=%+v counts=%+v error=%v, expected a duplicate with 2 rejections",
						step, receipt, retry.Counts, err)
				}
			}
		})
	}
}

func TestRetryFromBeforeRetentionIsADuplicate(t *testing.T) {
	for _, source := range []testBatch{
		newTestBatch(Metadata{Sequence: 1}, "body", -time.Hour),
		newTestBatch(Metadata{BatchID: "a"}, "body", -time.Hour),
		newTestBatch(Metadata{Sequence: 1, IsDeclared: true, Watermark: testStartTime - int64(time.Hour)}, ""),
	} {
		cluster := newTestCluster(t)
		source.minTime, source.receiveTime = testStartTime, testStartTime+int64(2*time.Hour)
		cluster.mustSend(t, source)
		cluster.flushAndRelease(t)
		expiredFiles := cluster.catalog.ListBatchIndexes(0, model.TimeRange{End: testStartTime})
		if err := cluster.leader.CommitRewrite(t.Context(), []model.PartID{expiredFiles[0].ID}, nil); err != nil {
			t.Fatal(err)
		}
		if receipt, err := cluster.send(t, source); err != nil || !receipt.IsDuplicate {
			t.Errorf("the retry of %+v got receipt=%+v and error=%v, expected a duplicate", source.Metadata, receipt, err)
		}
	}
}

func TestRetryUnderLowerLimitsReportsNoRejection(t *testing.T) {
	for name, metadata := range map[string]Metadata{"sequence": {Sequence: 1}, "ID": {BatchID: "a"}, "payload": {}} {
		for _, validDuration := range []time.Duration{time.Second, time.Hour} { // One record stays valid, or none.
			cluster, source := newTestCluster(t), newTestBatch(metadata, "body", 0, time.Minute)
			cluster.mustSend(t, source)
			source.minTime = testStartTime + int64(validDuration)
			for step := range 2 {
				retry := cluster.decodeBatch(source)
				receipt, err := cluster.leader.replica.manager.Append(t.Context(), Route{},
					func() (*Batch, error) { return retry, nil })
				if err != nil || !receipt.IsDuplicate || retry.Counts != (Counts{RecordCount: 2}) {
					t.Errorf("%s, step=%d: receipt=%+v counts=%+v error=%v, expected a duplicate without rejections",
						name, step, receipt, retry.Counts, err)
				}
				cluster.flushAndRelease(t)
			}
		}
	}
}

func TestRejectedBatchWithoutAnIDIsStoredOnceTheLimitsAdmitIt(t *testing.T) {
	cluster, source := newTestCluster(t), newTestBatch(Metadata{}, "body", 0)
	for _, source.minTime = range []int64{testStartTime + int64(time.Hour), testStartTime + int64(time.Hour), 0} {
		if cluster.mustSend(t, source).IsDuplicate {
			t.Errorf("min_time=%d: a batch of which no record is stored is a duplicate", source.minTime)
		}
	}
}
