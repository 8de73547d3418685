package avoidance

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyABusyOutlierShedsReads(t *testing.T) {
	testCases := []struct {
		name                             string
		ownLoad, peerLoad, expectedShare float64
	}{
		{"idle peers", 0.25, 0, 0},
		{"equally busy peers", 0.9, 0.85, 0},
		{"somewhat busier", 0.9, 0.6, 0.5},
		{"saturated", 1, 0.2, 1},
	}
	for _, testCase := range testCases {
		var list List
		list.SetLoads(map[model.NodeID]float64{1: testCase.ownLoad, 2: testCase.peerLoad, 3: testCase.peerLoad})
		share := list.GetShedShare(1)
		const keyCount = 1000
		var shedCount float64
		for key := range uint64(keyCount) {
			if share.Contains(key) {
				shedCount++
			}
		}
		if peerShare := list.GetShedShare(2); math.Abs(shedCount/keyCount-testCase.expectedShare) > 0.01 || peerShare != 0 {
			t.Errorf("%s: shed_count=%v of %d and peer_share=%v, expected the shares %v and 0",
				testCase.name, shedCount, keyCount, peerShare, testCase.expectedShare)
		}
	}
}
