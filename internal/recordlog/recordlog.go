// Package recordlog keeps the store's own changing state as numbered streams of log records in internal tenants, which
// are replicated, backed up and expired like any records. docs/formats/record-log.md describes them.
//
// Invariant: each record of a stream has at most one successor, so Append is a compare-and-swap.
package recordlog

import (
	"context"
	"strconv"

	"github.com/klauspost/compress/s2"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

const formatVersion = 1

// Snapshots is the part of control.Client that a Store uses.
type Snapshots interface {
	State() *catalog.State
	ResolveSnapshot(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	WaitForCommits(ctx context.Context, positions []model.LogPosition) error
}

// Store is safe for concurrent use.
type Store struct {
	Snapshots Snapshots
	Queries   *query.Engine
	Clock     *model.ClusterClock
	// Write is ingest.Service.Write.
	Write func(ctx context.Context, request ingest.Request) (ingest.Result, error)
}

// Stream identifies a sequence of records.
type Stream struct {
	Tenant string // Starts with ingest.InternalTenantPrefix.
	Name   string
}

// Cursor identifies a record of a stream. The zero value precedes all records.
type Cursor struct {
	Time int64 // Unix nanoseconds. It increases with each record.
	// generation increases when the shard expects another sequence than the records show, as after their expiry.
	generation, sequence uint64
}

// Record is one element of a stream.
type Record struct {
	Cursor
	Body []byte
}

// Append stores body as the successor of the record previous. It returns CodeConflict if that has one. After any other
// error the record can have been stored. Each of attachments is stored with it atomically, and is then the last record
// of its own name.
func (s *Store) Append(
	ctx context.Context, stream Stream, previous Cursor, body []byte, attachments map[string][]byte,
) (Cursor, error) {
	next := Cursor{max(s.Clock.GetTime().UnixNano(), previous.Time+1), previous.generation, previous.sequence + 1}
	for ; ; next.generation, next.sequence = next.generation+1, 1 {
		request := stream.newRequest()
		request.Session, request.Sequence = strconv.FormatUint(next.generation, 10), next.sequence
		records := []*logspb.ResourceLogs{encodeRecord(stream.Name, next, body)}
		for name, attachment := range attachments {
			records = append(records, encodeRecord(name, next, attachment))
		}
		var err error
		if request.Body, err = proto.Marshal(&logspb.LogsData{ResourceLogs: records}); err != nil {
			return previous, err
		}
		result, err := s.Write(ctx, request)
		switch {
		case err == nil && result.RejectedCount > 0:
			return previous, model.Errorf(model.CodeUnavailable, "the record was rejected: %s", result.RejectedMessage)
		case err == nil:
			return next, nil
		case !model.HasCode(err, model.CodeConflict) && model.AsError(err).ExpectedSequence == 0:
			return previous, err
		}
		if err := s.checkLastRecord(ctx, stream, previous); err != nil {
			return previous, err
		}
	}
}

// checkLastRecord returns CodeConflict if stream has a record after expected.
func (s *Store) checkLastRecord(ctx context.Context, stream Stream, expected Cursor) error {
	if err := s.Sync(ctx, stream); err != nil {
		return err
	}
	last, err := s.ReadLast(ctx, stream)
	if err == nil && last.Time > expected.Time {
		return model.Errorf(model.CodeConflict, "another node has appended to stream=%s", stream.Name)
	}
	return err
}

func (s Stream) newRequest() ingest.Request {
	return ingest.Request{Tenant: s.Tenant, Signal: model.Logs, Source: s.Name, IsDerived: true}
}

// encodeRecord makes name the service, by which parts are sorted and pruned.
func encodeRecord(name string, cursor Cursor, body []byte) *logspb.ResourceLogs {
	body = append(wire.AppendUvarints(nil, formatVersion, cursor.generation, cursor.sequence), s2.Encode(nil, body)...)
	return &logspb.ResourceLogs{
		Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{{
			Key: "service.name", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: name}},
		}}},
		ScopeLogs: []*logspb.ScopeLogs{{LogRecords: []*logspb.LogRecord{{
			TimeUnixNano: uint64(cursor.Time), Body: &commonpb.AnyValue{Value: &commonpb.AnyValue_BytesValue{BytesValue: body}},
		}}}},
	}
}

// Sync waits until reads on this node include every record that stream had at the call.
func (s *Store) Sync(ctx context.Context, stream Stream) error {
	result, err := s.Write(ctx, stream.newRequest())
	if err != nil {
		return err
	}
	return s.Snapshots.WaitForCommits(ctx, []model.LogPosition{result.Position})
}

// ReadLast returns the last record of stream in the newest epoch, or the zero Record if there is none.
func (s *Store) ReadLast(ctx context.Context, stream Stream) (Record, error) {
	return s.ReadLastSince(ctx, stream, model.AllTime.Start)
}

// ReadLastSince is ReadLast for the records from minTime on, in Unix nanoseconds.
func (s *Store) ReadLastSince(ctx context.Context, stream Stream, minTime int64) (last Record, err error) {
	times := model.TimeRange{Start: minTime, End: model.AllTime.End}
	err = s.scan(ctx, stream, query.ScanRequest{Times: times, Limit: 1, Descending: true}, func(record Record) {
		last = record
	})
	return last, err
}

// scan calls visit, in no particular order, with the records of stream that request selects by time.
func (s *Store) scan(ctx context.Context, stream Stream, request query.ScanRequest, visit func(Record)) error {
	snapshot, err := s.Snapshots.ResolveSnapshot(ctx, stream.Tenant, "")
	if err != nil {
		return err
	}
	request.Signal, request.Columns = model.Logs, []string{block.ColumnBody}
	request.Filter = []query.Filter{{Field: "service", Op: query.OpEqual, Value: stream.Name}}
	return s.Queries.Scan(ctx, snapshot, request, func(rows *block.Block) error {
		for row := range rows.RowCount {
			reader := wire.NewReader(rows.FindColumn(block.ColumnBody, block.Bytes).GetRowBytes(row))
			version := reader.ReadUvarint()
			cursor := Cursor{rows.GetTimes()[row], reader.ReadUvarint(), reader.ReadUvarint()}
			body, err := s2.Decode(nil, reader.Remaining())
			if err != nil || version != formatVersion {
				return model.Errorf(model.CodeCorrupt, "stream=%s has a malformed record at time=%s", stream.Name,
					model.Time(cursor.Time))
			}
			visit(Record{cursor, body})
		}
		return nil
	})
}
