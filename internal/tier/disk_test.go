package tier

import "testing"

func TestSpareLogSegmentsCountTowardTheReserve(t *testing.T) {
	const availableBytes, totalBytes = maxReservedBytes - 1<<20, 20 << 30
	store := &Store{disk: &disk{}}
	for spareBytes, expected := range map[int64]int64{0: 0, 64 << 20: 63 << 20, 2 << 30: 511 << 20} {
		store.SetSpareLogBytes(spareBytes)
		if actual := store.disk.subtractReserve(availableBytes, totalBytes); actual != expected {
			t.Errorf("spare_bytes=%d: free_bytes=%d, expected %d", spareBytes, actual, expected)
		}
	}
}
