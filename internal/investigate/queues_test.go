package investigate

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestQueueDelayIsFoundAmongManyServices(t *testing.T) {
	const otherServiceCount = 500
	// The longer delay exceeds the search for the producers' services in the current window.
	for _, delayNanos := range []int64{30 * second, 10 * minute} {
		fleet := testFleet{window: 2 * testWindow}
		addSpan := func(row blocktest.Row) { fleet.rows[model.Traces] = append(fleet.rows[model.Traces], row) }
		for endNanos := testStart; endNanos < fleet.getEnd(); endNanos += second / 2 {
			traceID, sentNanos := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(endNanos)), endNanos-1000
			if endNanos >= fleet.getOnset() {
				sentNanos -= delayNanos
			}
			addSpan(blocktest.Row{
				"time": sentNanos, "service": "cart", "kind": semconv.KindProducer, "trace_id": traceID, "span_id": 1,
			})
			addSpan(blocktest.Row{
				"time": endNanos, "service": "mailer", "kind": semconv.KindConsumer, "name": "process",
				"trace_id": traceID, "span_id": 2, "parent_span_id": 1,
			})
		}
		for index := range otherServiceCount {
			addSpan(blocktest.Row{"time": fleet.getEnd() - second, "service": fmt.Sprint("other-", index)})
		}
		checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("mailer")), "mailer service map[]")
	}
}
