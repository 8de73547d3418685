package agent

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// An agent without a record of sequences has acknowledged 1 to 10 and 12, so the application resends only 11.
func TestWatermarkPassesABatchThatOnlyTheFormerAgentAcknowledged(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		streams := &declaredStreams{files: sequenceFiles{t.TempDir()}}
		var header batchHeader
		for _, sequence := range []uint64{11, 13, 14} {
			request := &ingest.Request{Source: "tailer", Sequence: sequence, Watermark: int64(sequence), HasWatermark: true}
			var err error
			if header, err = streams.selectStream(request, "host"); err != nil {
				t.Fatal(err)
			}
			streams.observeRequest(request, header)
			time.Sleep(time.Hour)
		}
		if header.watermark != 14 {
			violation = fmt.Errorf("watermark=%d is forwarded, expected 14", header.watermark)
		}
	})
	knownbugtest.ExpectFailure(t, "replaced_agent_awaits_acknowledged_batch", violation)
}
