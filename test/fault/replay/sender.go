package replay

import (
	"fmt"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	recordsPerBatch = 2
	numberAttribute = "batch"
)

// senderKind is how a sender identifies and dates its batches.
type senderKind struct {
	name                     string // Also its tenant.
	isNumbered, hasIDs       bool
	isAnonymous, relaysHosts bool
	lacksTimes, hasOldRecord bool
	timeResolution           time.Duration
	bodyBytes, maxBatchCount int // A maxBatchCount of zero is no limit.
}

var senderKinds = []senderKind{
	{name: "numbered", isNumbered: true, timeResolution: time.Second},
	{name: "numbered-without-times", isNumbered: true, lacksTimes: true},
	{name: "numbered-across-tiers", isNumbered: true, hasOldRecord: true},
	{name: "idle", isNumbered: true, maxBatchCount: 1},
	{name: "ids", hasIDs: true, timeResolution: time.Second},
	{name: "ids-without-times", hasIDs: true, lacksTimes: true},
	{name: "unique-payloads"},
	{name: "anonymous-gateway", hasIDs: true, isAnonymous: true, relaysHosts: true, timeResolution: time.Second},
	{name: "named-gateway", relaysHosts: true, bodyBytes: 20 << 10},
}

// sender sends one batch at a time, and keeps all for a replay.
type sender struct {
	senderKind
	batches        []client.Batch
	acknowledgedAt []time.Time // Of a prefix of batches.
}

func (s *sender) addBatch() error {
	number, recordTime := len(s.batches)+1, time.Now().Truncate(s.timeResolution)
	logs := plog.NewLogs()
	for index := range recordsPerBatch {
		group := logs.ResourceLogs().AppendEmpty()
		if s.relaysHosts {
			group.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", index))
		}
		record := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		record.Attributes().PutStr(numberAttribute, fmt.Sprint(number))
		record.Body().SetStr(strings.Repeat("a", s.bodyBytes))
		if s.hasOldRecord && index == 0 {
			record.SetTimestamp(pcommon.NewTimestampFromTime(recordTime.Add(-20 * model.Day)))
		} else if !s.lacksTimes {
			record.SetTimestamp(pcommon.NewTimestampFromTime(recordTime))
		}
	}
	body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	batch := client.Batch{StreamKey: client.StreamKey{Signal: client.Logs}, Payload: client.Payload{Body: body}}
	if !s.isAnonymous {
		batch.Source = s.name
	}
	if s.isNumbered {
		batch.Sequence, batch.Watermark = uint64(number), recordTime
	}
	if s.hasIDs {
		batch.ID = fmt.Sprint(number)
	}
	s.batches = append(s.batches, batch)
	return err
}
