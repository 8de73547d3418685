package agent

import (
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
)

// spoolNumberedBatch returns the forwarded watermark of a batch whose own is its sequence.
func spoolNumberedBatch(t *testing.T, streams *declaredStreams, sequence int) int64 {
	t.Helper()
	request := &ingest.Request{Source: "tailer", Sequence: uint64(sequence), Watermark: int64(sequence), HasWatermark: true}
	header, err := streams.selectStream(request, "host")
	if err != nil {
		t.Fatal(err)
	}
	streams.observeRequest(request, header)
	return header.watermark
}

func releaseWatermark(streams *declaredStreams) (released int64) {
	streams.releaseWatermarks(func(_ model.StreamKey, watermark int64) error {
		released = watermark
		return nil
	})
	return released
}

func TestWatermarkWaitsForAMissingBatchBehindAnyNumberOfLaterOnes(t *testing.T) {
	const lastSequence = 1500
	streams := &declaredStreams{files: sequenceFiles{t.TempDir()}}
	spoolNumberedBatch(t, streams, 1)
	for sequence := 3; sequence <= lastSequence; sequence++ {
		if sequence == lastSequence-1 {
			streams = &declaredStreams{files: streams.files}
			spoolNumberedBatch(t, streams, 1)
		}
		if watermark := max(spoolNumberedBatch(t, streams, sequence), releaseWatermark(streams)); watermark != 0 {
			t.Fatalf("sequence=%d has forwarded watermark=%d before batch 2", sequence, watermark)
		}
	}
	spoolNumberedBatch(t, streams, 2)
	if watermark := releaseWatermark(streams); watermark != lastSequence {
		t.Errorf("watermark=%d after batch 2, expected %d", watermark, lastSequence)
	}
}

func TestSequenceSetHasTheLongestPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set sequenceSet
	isAdded, expected := map[uint64]bool{}, uint64(0)
	for range 5000 {
		sequence := expected + 1 + random.Uint64N(40)
		set.addSequence(sequence, int64(sequence))
		for isAdded[sequence] = true; isAdded[expected+1]; {
			expected++
		}
		if set.last != expected || set.watermark != int64(expected) {
			t.Fatalf("last=%d watermark=%d, expected %d", set.last, set.watermark, expected)
		}
	}
	for index := range uint64(2 * maxSequenceGapCount) {
		set.addSequence(expected+100+2*index, 0)
	}
	if len(set.early) != maxSequenceGapCount || set.last != expected {
		t.Errorf("gap_count=%d last=%d, expected %d and %d", len(set.early), set.last, maxSequenceGapCount, expected)
	}
}

func TestOutdatedSequenceFileOnlyDelaysTheWatermark(t *testing.T) {
	// Batches 3 and 4 were acknowledged after the last write that reached the disk. Batch 6 is of the second run.
	for missingSequence, expected := range map[int]int64{0: 7, 6: 5} {
		synctest.Test(t, func(t *testing.T) {
			streams := &declaredStreams{files: sequenceFiles{t.TempDir()}}
			path := streams.files.getPath(model.StreamKey{Source: "tailer"})
			if err := os.WriteFile(path, []byte(`{"last": 2}`), 0o600); err != nil {
				t.Fatal(err)
			}
			streams.startTime = 4
			for _, sequence := range []int{2, 5, 6, 7} {
				if sequence != missingSequence {
					spoolNumberedBatch(t, streams, sequence)
				}
			}
			time.Sleep(uncertainGapTimeout + time.Second)
			if actual := releaseWatermark(streams); actual != expected {
				t.Errorf("missing_sequence=%d: watermark=%d, expected %d", missingSequence, actual, expected)
			}
		})
	}
}
