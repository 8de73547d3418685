// Package resultstore keeps the results of investigations in the shard logs, where any node can read them.
package resultstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// A result is one log record of an internal tenant. docs/formats/investigation-record.md describes it.
const (
	storeTenantPrefix = ingest.InternalTenantPrefix + "investigations/"
	recordVersion     = 1
	keyAttribute      = "key"
	entryAttribute    = "entry"
	entryField        = block.AttributePrefix + entryAttribute
	keyBytes          = 16
	// commitTimeout bounds the retries of a write, and the wait for an epoch that includes a record.
	commitTimeout = 10 * time.Second
	// DefaultListLimit is the number of entries that List returns for a limit of zero.
	DefaultListLimit = 100
	maxListLimit     = 1000
)

// Snapshots is the part of control.Client that a Store uses.
type Snapshots interface {
	ResolveSnapshot(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	WaitForCommits(ctx context.Context, positions []model.LogPosition) error
}

// Store is safe for concurrent use.
type Store struct {
	Snapshots Snapshots
	Queries   *query.Engine
	Clock     *model.ClusterClock // Optional.
	// Write is Writer.Write.
	Write func(ctx context.Context, request ingest.Request) (ingest.Result, error)
}

// emptyIDPrefix starts the JSON of a Result without an ID.
const emptyIDPrefix = `{"id":""`

func insertID(data []byte, id string) json.RawMessage {
	return append([]byte(`{"id":"`+id+`"`), data[len(emptyIDPrefix):]...)
}

// Put commits result to a shard log and returns its JSON. The ID is the record's key, which starts with its
// time, and the commit token, so that any node can wait for the record and read it without a search.
// snapshotID replaces result.Snapshot, also in the queries of the evidence.
func (s *Store) Put(ctx context.Context, tenant string, result *report.Result, snapshotID string) (json.RawMessage, error) {
	data, err := json.Marshal(result)
	if err != nil {
		return nil, fmt.Errorf("encode the result: %w", err)
	}
	if snapshotID != result.Snapshot {
		const prefix = `"snapshot":"` // No string can contain it, because JSON escapes its quotes.
		data = bytes.ReplaceAll(data, []byte(prefix+result.Snapshot+`"`), []byte(prefix+snapshotID+`"`))
	}
	createdAt := s.Clock.GetTime().UnixNano()
	var keyBuffer [keyBytes]byte
	binary.BigEndian.PutUint64(keyBuffer[:], uint64(createdAt))
	rand.Read(keyBuffer[8:])
	key := hex.EncodeToString(keyBuffer[:])
	entry, err := json.Marshal(report.ListEntry{
		ID: key, CreatedAt: model.Time(createdAt), Service: result.Service, Current: result.Current,
		Verdict: result.Verdict, Summary: result.Summary,
	})
	if err != nil {
		return nil, fmt.Errorf("encode the list entry: %w", err)
	}
	newAttribute := func(key, value string) *commonpb.KeyValue {
		return &commonpb.KeyValue{
			Key: key, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: value}},
		}
	}
	logRecords := []*logspb.LogRecord{{
		TimeUnixNano: uint64(createdAt),
		Body: &commonpb.AnyValue{Value: &commonpb.AnyValue_BytesValue{BytesValue: append([]byte{recordVersion},
			s2.Encode(nil, data)...)}},
		Attributes: []*commonpb.KeyValue{
			newAttribute(keyAttribute, key), newAttribute(entryAttribute, string(entry)),
		},
	}}
	body, err := proto.Marshal(&logspb.LogsData{
		ResourceLogs: []*logspb.ResourceLogs{{ScopeLogs: []*logspb.ScopeLogs{{LogRecords: logRecords}}}},
	})
	if err != nil {
		return nil, fmt.Errorf("encode the record: %w", err)
	}
	writeResult, err := s.Write(ctx, ingest.Request{
		Tenant: storeTenantPrefix + tenant, Signal: model.Logs, Body: body, BatchID: key,
	})
	if err != nil {
		return nil, fmt.Errorf("store the result: %w", err)
	}
	return insertID(data, key+"-"+model.FormatCommitToken(writeResult.Position)), nil
}

// getStoreSnapshot returns the newest epoch for the internal tenant that holds the results of tenant.
func (s *Store) getStoreSnapshot(ctx context.Context, tenant string) (catalog.Snapshot, error) {
	return s.Snapshots.ResolveSnapshot(ctx, storeTenantPrefix+tenant, "")
}

// Get returns the JSON of a stored Result. id is that of the Result or of its ListEntry.
func (s *Store) Get(ctx context.Context, tenant, id string) (json.RawMessage, error) {
	key, token, hasToken := strings.Cut(id, "-")
	keyBuffer, err := hex.DecodeString(key)
	if err != nil || len(keyBuffer) != keyBytes {
		return nil, newNotFoundError(id)
	}
	position, err := model.ParseCommitToken(token)
	if hasToken && err != nil {
		return nil, newNotFoundError(id)
	}
	snapshot, err := s.getStoreSnapshot(ctx, tenant)
	if err != nil {
		return nil, err
	}
	createdAt, epoch := int64(binary.BigEndian.Uint64(keyBuffer)), snapshot.Epoch
	encodedMessage, err := s.readRecord(ctx, snapshot, id, createdAt)
	isPending := hasToken && epoch.Cuts.GetIndex(position.Shard) < position.Index
	if !isPending || !model.HasCode(err, model.CodeNotFound) {
		return encodedMessage, err
	}
	waitContext, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	waitErr := s.Snapshots.WaitForCommits(waitContext, []model.LogPosition{position})
	if model.HasCode(waitErr, model.CodeInvalidArgument) { // This cluster has no such shard.
		return nil, err
	}
	snapshot, err = s.getStoreSnapshot(ctx, tenant)
	if err != nil {
		return nil, err
	}
	// An ID is issued after its commit. If the shard still reports a lower index long after this request began, the
	// token belongs to another log, such as that of the cluster before a restore.
	hasReported := int(position.Shard) < len(snapshot.Epoch.Cuts) &&
		time.Duration(snapshot.Epoch.ReportedAt[position.Shard]-epoch.SealedAt) > commitTimeout/2
	if waitErr != nil && !hasReported {
		return nil, waitErr
	}
	return s.readRecord(ctx, snapshot, id, createdAt)
}

func newNotFoundError(id string) error {
	return model.Errorf(model.CodeNotFound, "investigation id=%q does not exist", id)
}

func (s *Store) readRecord(
	ctx context.Context, snapshot catalog.Snapshot, id string, createdAt int64,
) (json.RawMessage, error) {
	key, _, _ := strings.Cut(id, "-")
	var blocks []*block.Block
	err := s.Queries.Scan(ctx, snapshot, query.ScanRequest{
		Signal: model.Logs, Times: model.TimeRange{Start: createdAt, End: createdAt + 1},
		Filter:  []query.Filter{{Field: block.AttributePrefix + keyAttribute, Op: query.OpEqual, Value: key}},
		Columns: []string{block.ColumnBody},
	}, func(scannedBlock *block.Block) error {
		if scannedBlock.RowCount > 0 {
			blocks = append(blocks, scannedBlock)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, newNotFoundError(id)
	}
	record := blocks[0].FindColumn(block.ColumnBody, block.Bytes).GetRowBytes(0)
	if len(record) == 0 || record[0] != recordVersion {
		return nil, model.Errorf(model.CodeCorrupt, "investigation id=%q does not have record_version=%d", id,
			recordVersion)
	}
	data, err := s2.Decode(nil, record[1:])
	if err != nil || !strings.HasPrefix(string(data), emptyIDPrefix) {
		return nil, model.Errorf(model.CodeCorrupt, "investigation id=%q has a malformed record", id)
	}
	return insertID(data, id), nil
}

// searchTermPattern matches a quoted phrase, the ID of a result with the key that its entry has, or a word.
var searchTermPattern = regexp.MustCompile(`"([^"]+)"|([[:xdigit:]]{32})-\S+|\S+`)

// List returns the newest stored investigations that were created before the given time, the newest first.
// Each word or "phrase" of search must occur, in any case, in a value of the entry.
func (s *Store) List(
	ctx context.Context, tenant, search string, before model.Time, limit int,
) ([]report.ListEntry, error) {
	if limit < 1 || limit > maxListLimit {
		return nil, model.Errorf(model.CodeInvalidArgument, "limit=%d must be in [1, %d]", limit, maxListLimit)
	}
	snapshot, err := s.getStoreSnapshot(ctx, tenant)
	if err != nil {
		return nil, err
	}
	const valuePrefixPattern = `(?i)":"(?:[^"\\]|\\.)*`
	var filters []query.Filter
	for _, match := range searchTermPattern.FindAllStringSubmatch(search, -1) {
		quotedText, _ := json.Marshal(cmp.Or(match[1], match[2], match[0])) // Every string has an encoding.
		pattern := valuePrefixPattern + regexp.QuoteMeta(string(quotedText[1:len(quotedText)-1]))
		filters = append(filters, query.Filter{Field: entryField, Op: query.OpRegex, Value: pattern})
	}
	request := query.Request{
		Signal: model.Logs, End: before, Filter: filters, Fields: []string{entryField},
		Order: query.OrderDescending, Limit: limit,
	}
	for ; ; request.Limit *= 2 {
		result, err := s.Queries.Execute(ctx, snapshot, request)
		if err != nil {
			return nil, err
		}
		entries, err := decodeEntries(result.Rows)
		if err != nil || len(entries) >= limit || len(result.Rows) < request.Limit {
			return entries[:min(len(entries), limit)], err
		}
	}
}

// decodeEntries returns the entry of each distinct key in rows.
func decodeEntries(rows []query.Row) ([]report.ListEntry, error) {
	entries, isListed := make([]report.ListEntry, 0, len(rows)), map[string]bool{}
	for _, row := range rows {
		var fields map[string]string
		var entry report.ListEntry
		if json.Unmarshal(row.JSON, &fields) != nil || json.Unmarshal([]byte(fields[entryField]), &entry) != nil {
			return nil, model.Errorf(model.CodeCorrupt,
				"the investigation created at time=%s has a malformed list entry", row.Time)
		}
		if !isListed[entry.ID] {
			entries, isListed[entry.ID] = append(entries, entry), true
		}
	}
	return entries, nil
}
