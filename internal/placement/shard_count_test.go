package placement

import "testing"

func TestRecommendShardCount(t *testing.T) {
	for _, testCase := range []struct{ shardCount, nodeCount, coreCount, expected int }{
		{6, 3, 6, 6}, {6, 48, 192, 192}, {96, 25, 100, 96}, {96, 48, 192, 192}, {6, 3, 192, 24}, {6, 7, 0, 18},
		{3000, 2000, 8000, 3000},
	} {
		actual := RecommendShardCount(testCase.shardCount, testCase.nodeCount, testCase.coreCount, 4096)
		repeated := RecommendShardCount(actual, testCase.nodeCount, testCase.coreCount, 4096)
		if actual != testCase.expected || repeated != actual {
			t.Errorf("case=%+v: shard_count=%d, and %d after a repetition", testCase, actual, repeated)
		}
	}
}
