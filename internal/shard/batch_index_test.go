package shard

import (
	"math"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSpilledStreamOutlastsAShortRetention(t *testing.T) { checkSpilledStreamLifetime(t, time.Hour) }

func TestSpilledStreamOutlastsAShortenedRetention(t *testing.T) {
	checkSpilledStreamLifetime(t, 396*model.Day)
}

// checkSpilledStreamLifetime spills a stream under initialRetention, and continues it after a short one has passed.
func checkSpilledStreamLifetime(t *testing.T, initialRetention time.Duration) {
	cluster := newTestCluster(t)
	cluster.applyCommand(catalog.Command{SetRetention: &catalog.RetentionPolicy{Default: initialRetention}})
	cluster.mustSend(t, newTestBatch(Metadata{Sequence: 1}, "a", 0))
	spill := Spill{BeforeTime: testStartTime + int64(2*time.Hour), BeforeTick: math.MaxInt32}
	if _, err := cluster.leader.replica.commitCommand(t.Context(), &Command{Spills: []Spill{spill}}); err != nil {
		t.Fatal(err)
	}
	cluster.leader.followCatalog()
	cluster.flushAndRelease(t)
	for _, file := range cluster.catalog.ListBatchIndexes(0, model.AllTime) {
		if file.Times.End < testStartTime+int64(300*model.Day) { // Retention deletes it within 300 days.
			if err := cluster.leader.CommitRewrite(t.Context(), []model.PartID{file.ID}, nil); err != nil {
				t.Fatal(err)
			}
		}
	}
	cluster.mustSend(t, newTestBatch(Metadata{Sequence: 2}, "b", 0))
}
