package ingest

import (
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestFlushedRowsNeedNoFreeDiskSpace(t *testing.T) {
	disk := catalog.DiskUsage{CapacityBytes: 2000, UsedBytes: 1850}
	for flushedBytes, isAccepted := range map[int64]bool{0: false, 800: false, 890: true} {
		backlog := &shard.Backlog{
			LimitBytes: 1 << 20, TotalBytes: 900, BytesByTenant: map[string]int64{"a": 900}, FlushedBytes: flushedBytes,
		}
		if err := checkBackpressure("a", backlog, disk); (err == nil) != isAccepted {
			t.Errorf("flushed_bytes=%d: error=%v, expected is_accepted=%t", flushedBytes, err, isAccepted)
		}
	}
}
