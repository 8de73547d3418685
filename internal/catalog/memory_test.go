package catalog

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// fullLoadWarmPartCount is 14 days of 56,400 parts of logs and spans, and of 3,100 parts of merged metrics.
const fullLoadWarmPartCount = 14 * (56_400 + 3_100)

var loadFactor = flag.Float64("load-factor", 0.05, "multiple of the full load whose warm parts fill the catalog")

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first one only moves the contents of pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// A voter has two states. At three times the full load, they must leave a fifth of their share of 12 GiB to buffers.
func TestVoterHoldsThreeTimesTheFullLoadWithinItsBudget(t *testing.T) {
	const maxEntryBytes = (12 << 30) * 12 / 100 * 4 / 5 / (3 * fullLoadWarmPartCount)
	const copyIDsPerPart = 12 // Most are of flushes and of hot files, which are deleted.
	partCount, initialBytes := int(*loadFactor*fullLoadWarmPartCount), measureLiveBytes()
	states := []*State{NewState(), NewState()}
	ShareParts(states[0], states[1])
	for index := range partCount {
		start := int64(index) * int64(14*24*time.Hour/time.Duration(partCount))
		id, service := model.CopyID(index*copyIDsPerPart), index%40*100+index*7%100
		encodedPart := wire.Marshal(Part{
			SizeBytes: 128 << 20, TailBytes: 1 << 16, Checksum: uint64(index) * 0x9e3779b97f4a7c15,
			Segments: []model.Segment{{
				Tenant: "payments", Signal: model.Logs,
				Times:        model.TimeRange{Start: start, End: start + int64(time.Minute)},
				FirstService: fmt.Sprintf("settlement-worker-%04d", service),
				LastService:  fmt.Sprintf("settlement-worker-%04d", service+99), RowCount: 1 << 22, RawBytes: 1 << 30,
			}},
			Locations: []Location{{Copy: id, Tier: model.Cold}, {Copy: id + 1, Tier: model.Warm, Node: 1 << 60}},
		})
		for _, state := range states {
			var part Part
			if err := wire.Unmarshal(encodedPart, &part); err != nil {
				t.Fatal(err)
			}
			state.ClusterVersion = model.MaxClusterVersion
			state.addPart(part, Rewritten, 1)
		}
	}
	liveBytes := measureLiveBytes() - initialBytes
	t.Logf("part_count=%d live_bytes=%d entry_bytes=%d packed_bytes=%d", partCount, liveBytes,
		liveBytes/int64(partCount),
		len(packParts(states[1].parts.byID)))
	if entryBytes := liveBytes / int64(partCount); entryBytes > maxEntryBytes {
		t.Errorf("entry_bytes=%d, expected at most %d", entryBytes, maxEntryBytes)
	}
	runtime.KeepAlive(states)
}
