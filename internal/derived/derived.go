// Package derived applies redaction rules and erasures to the records that the store writes itself: reports, incidents,
// the state of rules and the audit log.
package derived

import (
	"cmp"
	"context"
	"strings"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/resultstore"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler"
)

// The kinds of internal tenants, as in "\x00<kind>/<tenant>".
const reportKind, incidentKind, ruleKind = "investigations", "incidents", "rules"

// recordMasker masks the records of one internal tenant.
type recordMasker struct {
	masker *redact.Masker
	tenant string
	// isErasure is false for the tenant's rules, which leave the text of its rule files alone.
	isErasure bool
}

// maskValue masks a value of the record with recordBody.
func (r recordMasker) maskValue(column string, value, recordBody []byte) (_ []byte, isChanged bool, _ error) {
	masker := r.masker
	switch kind, _, _ := strings.Cut(strings.TrimPrefix(r.tenant, ingest.InternalTenantPrefix), "/"); {
	case kind == reportKind:
		return resultstore.MaskValue(masker, column, value, recordBody)
	case column != block.ColumnBody:
		return value, false, nil
	case kind == ruleKind:
		return recordlog.RewriteBody(value, func(body []byte) ([]byte, bool, error) {
			return ruler.MaskState(masker, body, r.isErasure)
		})
	case kind == incidentKind:
		return recordlog.RewriteBody(value, func(body []byte) ([]byte, bool, error) {
			body, isChanged := masker.MaskJSON(body)
			return body, isChanged, nil
		})
	default:
		const fieldCount = 3 // Of an audit record. No match may join them, and only the last has line breaks.
		lines := strings.SplitN(string(value), "\n", fieldCount)
		for index, line := range lines {
			lines[index] = masker.MaskProse(line)
		}
		text := strings.Join(lines, "\n")
		return []byte(text), text != string(value), nil
	}
}

// MaskRows is erasure.Options.MaskInternalRows. In the tenant of the audit log, it masks only the requests to the
// tenant of erasure.
func MaskRows(erasure *catalog.Erasure, masker *redact.Masker, rows *block.Block) (_ *block.Block, changedRowCount int, err error) {
	isShared := catalog.GetOwningTenant(rows.Tenant) == rows.Tenant
	owners := rows.FindColumn(block.AttributePrefix+"tenant", block.String)
	records, bodies := recordMasker{masker, rows.Tenant, true}, rows.FindColumn(block.ColumnBody, block.Bytes)
	rows, changedRowCount = redact.RewriteValues(rows, func(column string, row int, value []byte) ([]byte, bool) {
		if isShared && string(owners.GetRowBytes(row)) != erasure.Selector.Tenant {
			return value, false
		}
		value, isChanged, valueErr := records.maskValue(column, value, bodies.GetRowBytes(row))
		err = cmp.Or(err, valueErr)
		return value, isChanged
	})
	return rows, changedRowCount, err
}

// Writer masks the records that the store writes, which can come from earlier rows, from memory or from a request.
type Writer struct {
	// Ingest is ingest.Service.Write, and AcquireMaskers is ingest.Options.AcquireErasureMaskers.
	Ingest         func(context.Context, ingest.Request) (ingest.Result, error)
	AcquireMaskers func(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error)
	GetRules       func(tenant string) (catalog.Maskers, error)
}

// Write is Ingest. The body of a request to an internal tenant must be uncompressed OTLP logs.
func (w Writer) Write(ctx context.Context, request ingest.Request) (ingest.Result, error) {
	owner := catalog.GetOwningTenant(request.Tenant)
	if owner == request.Tenant {
		return w.Ingest(ctx, request)
	}
	rules, err := w.GetRules(owner)
	if err != nil {
		return ingest.Result{}, err
	}
	maskers, release, err := w.AcquireMaskers(ctx, owner)
	if err != nil {
		return ingest.Result{}, err
	}
	defer release()
	for index, masker := range append([]*redact.Masker{rules.Current}, maskers...) {
		if request.Body, err = (recordMasker{masker, request.Tenant, index > 0}).maskRequest(request.Body); err != nil {
			return ingest.Result{}, err
		}
	}
	return w.Ingest(ctx, request)
}

func (r recordMasker) maskRequest(body []byte) (_ []byte, err error) {
	if r.masker == nil {
		return body, nil
	}
	var request logspb.LogsData
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	maskField := func(column string, field *commonpb.AnyValue, recordBody []byte) {
		var valueErr error
		switch value := field.GetValue().(type) {
		case *commonpb.AnyValue_BytesValue:
			value.BytesValue, _, valueErr = r.maskValue(column, value.BytesValue, recordBody)
		case *commonpb.AnyValue_StringValue:
			var text []byte
			text, _, valueErr = r.maskValue(column, []byte(value.StringValue), recordBody)
			value.StringValue = string(text)
		}
		err = cmp.Or(err, valueErr)
	}
	for _, resource := range request.GetResourceLogs() {
		for _, scope := range resource.GetScopeLogs() {
			for _, record := range scope.GetLogRecords() {
				recordBody := record.GetBody().GetBytesValue()
				maskField(block.ColumnBody, record.GetBody(), recordBody)
				for _, attribute := range record.GetAttributes() {
					maskField(block.AttributePrefix+attribute.GetKey(), attribute.GetValue(), recordBody)
				}
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&request)
}
