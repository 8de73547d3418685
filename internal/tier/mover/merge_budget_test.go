package mover

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestMergeTaskFitsTheMemoryBudget(t *testing.T) {
	const mergePercent = 16 // 40% of the pool, which is 40% of the budget.
	const defaultPartBytes = 128 << 20
	for _, memoryBytes := range []int64{512 << 20, 2 << 30, 6 << 30} {
		t.Run(fmt.Sprint(memoryBytes), func(t *testing.T) {
			node := newTestCluster(t, Options{MemoryBytes: memoryBytes}, repeatNode(2, nodeConfig{roles: hotAndWarm})...).nodes[0]
			task := mergeTask{Policy: node.getAgePolicy()}
			for range 4 {
				sizeBytes := node.getTaskBytes() / 4
				task.Inputs = append(task.Inputs, &catalog.Part{
					SizeBytes: sizeBytes, Segments: []model.Segment{{RawBytes: 8 * sizeBytes}},
				})
			}
			if totalBytes, _ := node.estimateMergeBytes(&task); totalBytes > memoryBytes/100*mergePercent {
				t.Errorf("a full task needs size_bytes=%d, over %d%% of the budget", totalBytes, mergePercent)
			}
			if isDefault := node.options.TargetPartBytes == defaultPartBytes; isDefault != (memoryBytes >= 6<<30) {
				t.Errorf("target_part_bytes=%d", node.options.TargetPartBytes)
			}
			if node.pacingTaskBytes != 2*defaultPartBytes {
				t.Errorf("pacing_task_bytes=%d depends on the budget", node.pacingTaskBytes)
			}
		})
	}
}
