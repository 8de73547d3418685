package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/redact"
)

// Tenant holds the records of the whole cluster. No API key or token can name it.
const Tenant = ingest.InternalTenantPrefix + "audit"

const (
	// sourceCount spreads the batches over the shards, so that a retry can avoid one that is down.
	sourceCount  = 16
	writeTimeout = 5 * time.Second
	// The limits of a page.
	defaultLimit, maxLimit = 100, 1000
)

// Store writes and reads the records in the cluster. It is safe for concurrent use.
type Store struct {
	Catalog         *catalog.State
	ResolveSnapshot func(ctx context.Context, tenant, id string) (catalog.Snapshot, error)
	Queries         *query.Engine
	// Ingest is ingest.Service.Write.
	Ingest func(ctx context.Context, request ingest.Request) (ingest.Result, error)
	// CheckCatalog returns nil once Catalog has every acknowledged redaction rule and erasure.
	CheckCatalog func(context.Context) error
	// ProcessStartTime is on the clock of the records. An earlier one can be from a member that was declared lost.
	ProcessStartTime time.Time
	// IsRemoved reports whether this node has left the cluster, so that no erasure waits for its spool.
	IsRemoved func() bool
	// AcquireMaskers is erasure.Service.AcquireMaskers.
	AcquireMaskers func(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error)
}

// listAttributes returns the address of each field of record that is stored as an attribute, by key.
func listAttributes(record *client.AuditRecord) (texts map[string]*string, numbers map[string]*int64) {
	return map[string]*string{
			"id": &record.ID, "node": &record.Node, "outcome": &record.Outcome, "kind": &record.Kind,
			"principal": &record.Principal, "subject": &record.Subject, "tenant": &record.Tenant, "route": &record.Route,
			"remote_address": &record.RemoteAddress, "forwarded_for": &record.ForwardedFor, "snapshot": &record.Snapshot,
		}, map[string]*int64{
			"status": &record.Status, "response_bytes": &record.ResponseBytes, "duration_ms": &record.DurationMillis,
			"omitted_count": &record.OmittedCount,
		}
}

func newTextValue(text string) *commonpb.AnyValue {
	return &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: strings.ToValidUTF8(text, "\ufffd")}}
}

// encodeRecord puts the text that can have a tenant's values into the body, which is all that an erasure changes.
func encodeRecord(record *client.AuditRecord) *logspb.LogRecord {
	result := &logspb.LogRecord{
		TimeUnixNano: uint64(record.Time.UnixNano()),
		Body: newTextValue(strings.ReplaceAll(record.URL, "\n", " ") + "\n" + strings.ReplaceAll(record.Error, "\n", " ") +
			"\n" + record.Body),
	}
	texts, numbers := listAttributes(record)
	for key, text := range texts {
		if *text != "" || key == "tenant" { // An erasure selects rows by that column.
			result.Attributes = append(result.Attributes, &commonpb.KeyValue{Key: key, Value: newTextValue(*text)})
		}
	}
	for key, number := range numbers {
		value := &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: *number}}
		result.Attributes = append(result.Attributes, &commonpb.KeyValue{Key: key, Value: value})
	}
	slices.SortFunc(result.Attributes, func(a, b *commonpb.KeyValue) int { return strings.Compare(a.GetKey(), b.GetKey()) })
	return result
}

// Write stores records as one batch, without the values of running erasures and of the rules that Append has lacked.
// After an error they can have been stored.
func (s *Store) Write(ctx context.Context, records []client.AuditRecord) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout) // It also ends a write whose node is paused after CheckCatalog.
	defer cancel()
	if err := s.CheckCatalog(ctx); err != nil {
		return err
	}
	logRecords, maskersByTenant := make([]*logspb.LogRecord, len(records)), map[string][]*redact.Masker{}
	for index, record := range records {
		if _, isAcquired := maskersByTenant[record.Tenant]; !isAcquired {
			maskers, release, err := s.AcquireMaskers(ctx, record.Tenant)
			if err != nil {
				return err
			}
			defer release() // An erasure must wait for the batch.
			maskersByTenant[record.Tenant] = append(maskers, s.Catalog.GetMasker(record.Tenant))
		}
		if s.precedesCompleteErasure(&record) { // The rules of that erasure are deleted.
			record.URL, record.Body, record.Error = "", "", ""
		}
		for _, masker := range maskersByTenant[record.Tenant] {
			record.URL, record.Body, record.Error = masker.MaskProse(record.URL), masker.MaskProse(record.Body), masker.MaskProse(record.Error)
		}
		logRecords[index] = encodeRecord(&record)
	}
	body, err := proto.Marshal(&logspb.LogsData{
		ResourceLogs: []*logspb.ResourceLogs{{ScopeLogs: []*logspb.ScopeLogs{{LogRecords: logRecords}}}},
	})
	if err != nil {
		return err
	}
	// The shard rejects only records that are older than their retention.
	_, err = s.Ingest(ctx, ingest.Request{
		Tenant: Tenant, Signal: model.Logs, Body: body, BatchID: rand.Text(),
		Source: fmt.Sprint("audit-", mathrand.IntN(sourceCount)), IsDerived: true,
	})
	return err
}

// precedesCompleteErasure reports whether an erasure has ended without waiting for record. It waits for the queues of
// the members, but neither for a former member nor for a request that outlasts it.
func (s *Store) precedesCompleteErasure(record *client.AuditRecord) bool {
	startTime := record.Time
	if !s.IsRemoved() && !startTime.Before(s.ProcessStartTime) { // The requests of a member's last moments keep their text.
		startTime = startTime.Add(writeTimeout)
	}
	return slices.ContainsFunc(s.Catalog.ListErasures(), func(erasure catalog.Erasure) bool {
		return erasure.Selector.Tenant == record.Tenant && erasure.Phase == catalog.ErasureComplete &&
			startTime.UnixNano() <= erasure.EndedAt
	})
}

func decodeRow(row query.Row) client.AuditRecord {
	record := client.AuditRecord{Time: row.Time.UTC()}
	texts, numbers := listAttributes(&record)
	for field, value := range gjson.ParseBytes(row.JSON).ForEach {
		switch key, isAttribute := strings.CutPrefix(field.Str, block.AttributePrefix); {
		case isAttribute && texts[key] != nil:
			*texts[key] = value.Str
		case isAttribute && numbers[key] != nil:
			*numbers[key] = value.Int()
		case key == "body":
			record.URL, record.Error, _ = strings.Cut(value.Str, "\n")
			record.Error, record.Body, _ = strings.Cut(record.Error, "\n")
		}
	}
	return record
}

// buildFilters returns alternatives, since a principal is a name or a subject.
func buildFilters(request *client.AuditRequest) [][]query.Filter {
	var filters []query.Filter
	addFilter := func(isSet bool, field, operator string, value any) {
		if isSet {
			filters = append(filters, query.Filter{Field: field, Op: operator, Value: value})
		}
	}
	const prefix = block.AttributePrefix
	addFilter(request.Tenant != "", prefix+"tenant", query.OpEqual, request.Tenant)
	addFilter(request.Route != "", prefix+"route", query.OpContains, request.Route)
	addFilter(request.Search != "", "body", query.OpContains, request.Search)
	addFilter(request.MinStatus != 0, prefix+"status", query.OpGreaterOrEqual, int64(request.MinStatus))
	addFilter(request.MinResponseBytes != 0, prefix+"response_bytes", query.OpGreaterOrEqual, request.MinResponseBytes)
	if request.Principal == "" {
		return [][]query.Filter{filters}
	}
	return [][]query.Filter{
		append(slices.Clip(filters), query.Filter{Field: prefix + "principal", Op: query.OpEqual, Value: request.Principal}),
		append(slices.Clip(filters), query.Filter{Field: prefix + "subject", Op: query.OpEqual, Value: request.Principal}),
	}
}

// List returns the newest records that request selects. The copies of a record have one time, so a page that never
// ends within a time has all of them.
func (s *Store) List(ctx context.Context, request client.AuditRequest) (page client.AuditPage, _ error) {
	limit := cmp.Or(request.Limit, defaultLimit)
	if limit < 1 || limit > maxLimit {
		return page, model.Errorf(model.CodeInvalidArgument, "limit=%d must be in [1, %d]", limit, maxLimit)
	}
	snapshot, err := s.ResolveSnapshot(ctx, Tenant, "")
	if err != nil {
		return page, err
	}
	rowRequest := query.Request{Signal: model.Logs, End: math.MaxInt64, Order: query.OrderDescending}
	if !request.Start.IsZero() {
		rowRequest.Start = model.Time(request.Start.UnixNano())
	}
	if !request.End.IsZero() {
		rowRequest.End = model.Time(request.End.UnixNano())
	}
	var records []client.AuditRecord
	for _, rowRequest.Filter = range buildFilters(&request) {
		found, err := s.readRecords(ctx, snapshot, rowRequest, limit)
		if err != nil {
			return page, err
		}
		records = append(records, found...)
	}
	slices.SortFunc(records, func(a, b client.AuditRecord) int { return cmp.Or(b.Time.Compare(a.Time), strings.Compare(a.ID, b.ID)) })
	page.Records = removeSuperseded(records)
	for index := limit; index < len(page.Records); index++ {
		if lastTime := page.Records[index-1].Time; page.Records[index].Time.Before(lastTime) {
			page.Records, page.NextEnd = page.Records[:index], lastTime
		}
	}
	return page, nil
}

// readRecords returns all rows of request, or at least the newest whose times have more than limit distinct values.
func (s *Store) readRecords(
	ctx context.Context, snapshot catalog.Snapshot, request query.Request, limit int,
) (records []client.AuditRecord, _ error) {
	request.Limit = limit + limit/4 + 1
	for times := map[model.Time]bool{}; ; {
		result, err := s.Queries.Execute(ctx, snapshot, request)
		if err != nil {
			return nil, err
		}
		for _, row := range result.Rows {
			records, times[row.Time] = append(records, decodeRow(row)), true
		}
		if request.Cursor = result.NextCursor; request.Cursor == "" || len(times) > limit {
			return records, nil
		}
	}
}
