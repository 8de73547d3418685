package disk

import "testing"

func TestSpareLogSegmentsCountTowardTheReserve(t *testing.T) {
	const availableBytes, totalBytes = maxReservedBytes - 1<<20, 20 << 30
	d := &Directory{}
	for spareBytes, expected := range map[int64]int64{0: 0, 64 << 20: 63 << 20, 2 << 30: 511 << 20} {
		d.SetSpareLogBytes(spareBytes)
		if actual := d.subtractReserve(availableBytes, totalBytes); actual != expected {
			t.Errorf("spare_bytes=%d: free_bytes=%d, expected %d", spareBytes, actual, expected)
		}
	}
}
