// Package derived masks the values of an erasure in the records that the store writes itself: reports, incidents, the
// state of rules and the audit log.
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

// maskValue masks a value of a record of an internal tenant.
func maskValue(masker *redact.Masker, tenant, column string, value []byte) (_ []byte, isChanged bool, _ error) {
	switch kind, _, _ := strings.Cut(strings.TrimPrefix(tenant, ingest.InternalTenantPrefix), "/"); {
	case kind == reportKind:
		return resultstore.MaskValue(masker, column, value)
	case column != block.ColumnBody:
		return value, false, nil
	case kind == ruleKind:
		return recordlog.RewriteBody(value, func(body []byte) ([]byte, bool, error) { return ruler.MaskState(masker, body) })
	case kind == incidentKind:
		return recordlog.RewriteBody(value, func(body []byte) ([]byte, bool, error) {
			body, isChanged := masker.MaskJSON(body)
			return body, isChanged, nil
		})
	default:
		lines := strings.Split(string(value), "\n") // They are the fields of an audit record, which no match may join.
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
	rows, changedRowCount = redact.RewriteValues(rows, func(column string, row int, value []byte) ([]byte, bool) {
		if isShared && string(owners.GetRowBytes(row)) != erasure.Selector.Tenant {
			return value, false
		}
		value, isChanged, valueErr := maskValue(masker, rows.Tenant, column, value)
		err = cmp.Or(err, valueErr)
		return value, isChanged
	})
	return rows, changedRowCount, err
}

// Writer masks the records that the store writes during an erasure, which can come from earlier rows or from memory.
type Writer struct {
	// Ingest is ingest.Service.Write, and AcquireMaskers is ingest.Options.AcquireErasureMaskers.
	Ingest         func(context.Context, ingest.Request) (ingest.Result, error)
	AcquireMaskers func(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error)
}

// Write is Ingest. The body of a request to an internal tenant must be uncompressed OTLP logs.
func (w Writer) Write(ctx context.Context, request ingest.Request) (ingest.Result, error) {
	if owner := catalog.GetOwningTenant(request.Tenant); owner != request.Tenant {
		maskers, release, err := w.AcquireMaskers(ctx, owner)
		if err != nil {
			return ingest.Result{}, err
		}
		defer release()
		for _, masker := range maskers {
			if request.Body, err = maskRequest(masker, request.Tenant, request.Body); err != nil {
				return ingest.Result{}, err
			}
		}
	}
	return w.Ingest(ctx, request)
}

func maskRequest(masker *redact.Masker, tenant string, body []byte) (_ []byte, err error) {
	var request logspb.LogsData
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	maskField := func(column string, field *commonpb.AnyValue) {
		var valueErr error
		switch value := field.GetValue().(type) {
		case *commonpb.AnyValue_BytesValue:
			value.BytesValue, _, valueErr = maskValue(masker, tenant, column, value.BytesValue)
		case *commonpb.AnyValue_StringValue:
			var text []byte
			text, _, valueErr = maskValue(masker, tenant, column, []byte(value.StringValue))
			value.StringValue = string(text)
		}
		err = cmp.Or(err, valueErr)
	}
	for _, resource := range request.GetResourceLogs() {
		for _, scope := range resource.GetScopeLogs() {
			for _, record := range scope.GetLogRecords() {
				maskField(block.ColumnBody, record.GetBody())
				for _, attribute := range record.GetAttributes() {
					maskField(block.AttributePrefix+attribute.GetKey(), attribute.GetValue())
				}
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&request)
}
