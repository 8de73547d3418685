package upgrade_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
)

// sendGatewayBatches sends large batches that mix hosts: from a named source with and without an ID, and from an
// anonymous one with an ID. Their times have nanoseconds, so that a payload without an ID is unique.
func (e *expectations) sendGatewayBatches(t *testing.T, store *client.Client) {
	const batchCount, hostCount, bodyBytes = 18, 4, 16 << 10
	for index := range batchCount {
		logs := plog.NewLogs()
		for host := range hostCount {
			group := logs.ResourceLogs().AppendEmpty()
			group.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", host))
			record := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
			record.SetTimestamp(pcommon.NewTimestampFromTime(time.Date(2026, time.March, 3, 0, 0, index, 1, time.UTC)))
			record.Body().SetStr(strings.Repeat("x", bodyBytes))
		}
		body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
		requireSuccess(t, err)
		batch := client.Batch{
			StreamKey: client.StreamKey{Signal: client.Logs, Source: "gateway"},
			Payload:   client.Payload{Body: body}, ID: fmt.Sprint("batch-", index),
		}
		switch index % 3 {
		case 1:
			batch.ID = ""
		case 2:
			batch.Source = ""
		}
		_, err = store.SendBatch(t.Context(), batch)
		requireSuccess(t, err)
		e.Batches = append(e.Batches, batch)
	}
}
