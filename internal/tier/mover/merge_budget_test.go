package mover

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestKnownBugAMergeNeedsMoreThanASmallBudget(t *testing.T) {
	const mergePercent = 16 // 40% of the pool, which is 40% of the budget.
	policy := newTestCluster(t, Options{}, repeatNode(2, nodeConfig{roles: hotAndWarm})...).nodes[0].getAgePolicy()
	checkBudget := func(memoryBytes int64) error {
		node := &Mover{options: Options{MemoryBytes: memoryBytes, TargetPartBytes: 128 << 20}}
		task := mergeTask{Policy: policy}
		for range 4 {
			sizeBytes := node.getTaskBytes() / 4
			task.Inputs = append(task.Inputs,
				&catalog.Part{SizeBytes: sizeBytes, Segments: []model.Segment{{RawBytes: 8 * sizeBytes}}})
		}
		if totalBytes, _ := node.estimateMergeBytes(&task); totalBytes > memoryBytes/100*mergePercent {
			return fmt.Errorf("a full task needs size_bytes=%d, over %d%% of memory_bytes=%d",
				totalBytes, mergePercent, memoryBytes)
		}
		return nil
	}
	if err := checkBudget(6 << 30); err != nil {
		t.Error(err)
	}
	knownbugtest.ExpectFailure(t, "merge_exceeds_memory", checkBudget(512<<20))
}
