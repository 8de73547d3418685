package node

import "testing"

func TestOnlyFastAllocationGetsRoomForGarbage(t *testing.T) {
	for bytesPerSecond, expected := range map[float64]int{0: 50, 10 << 20: 50, 40 << 20: 150, 80 << 20: 300, 4 << 30: 300} {
		if actual := computeGCPercent(bytesPerSecond); actual != expected {
			t.Errorf("computeGCPercent(%.0f) = %d, expected %d", bytesPerSecond, actual, expected)
		}
	}
}
