package derived

import (
	"context"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/resultstore"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// storeReport returns the document and the entry that a Writer stores for a report about the service checkout.
func storeReport(t *testing.T, rules *redact.Masker, erasureMaskers ...*redact.Masker) (text string) {
	t.Helper()
	store := resultstore.Store{Write: Writer{
		GetRules: func(string) (catalog.Maskers, error) { return catalog.Maskers{Current: rules}, nil },
		AcquireMaskers: func(context.Context, string) ([]*redact.Masker, func(), error) {
			return erasureMaskers, func() {}, nil
		},
		Ingest: func(_ context.Context, request ingest.Request) (ingest.Result, error) {
			var logs logspb.LogsData
			if err := proto.Unmarshal(request.Body, &logs); err != nil {
				return ingest.Result{}, err
			}
			record := logs.GetResourceLogs()[0].GetScopeLogs()[0].GetLogRecords()[0]
			document, err := s2.Decode(nil, record.GetBody().GetBytesValue()[1:])
			text = string(document) + record.GetAttributes()[1].GetValue().GetStringValue()
			return ingest.Result{}, err
		},
	}.Write}
	if _, err := store.Put(t.Context(), "tenant", &report.Result{
		Service: "checkout", Summary: "Requests with user.name=Asha Rao fail.",
		Causes: []report.Cause{{Attributes: map[string]any{"user.name": "Asha Rao"}}},
	}, ""); err != nil {
		t.Fatal(err)
	}
	return text
}

func TestReportIsStoredUnderTheRulesAndTheErasuresOfItsServices(t *testing.T) {
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "user.name"}}, []byte("key"))
	const maskedSummary, plainSummary = "Requests with user.name=[REDACTED] fail.",
		"Requests with user.name=Asha Rao fail."
	for name, testCase := range map[string]struct{ text, expectedSummary string }{
		"no rule": {storeReport(t, nil), plainSummary},
		"rule":    {storeReport(t, masker), maskedSummary},
		"erasure": {storeReport(t, nil, masker.WithScope(redact.Scope{Services: []string{"checkout"}})),
			maskedSummary},
		"other service": {storeReport(t, nil, masker.WithScope(redact.Scope{Services: []string{"ledger"}})),
			plainSummary},
	} {
		if strings.Count(testCase.text, testCase.expectedSummary) != 2 ||
			strings.Contains(testCase.text, "Rao") != (testCase.expectedSummary == plainSummary) {
			t.Errorf("case=%q has text=%s, expected summary=%q", name, testCase.text, testCase.expectedSummary)
		}
	}
}

func TestIndentedBodyOfAnAuditRecordIsMaskedWhole(t *testing.T) {
	const text = "/api/v1/query\n\n{\n \"value\": \"asha\",\n \"field\": \"attr.user.name\"\n}"
	masker, _ := redact.Compile([]redact.Rule{{Attribute: "user.name"}}, []byte("key"))
	rows := blocktest.Build(ingest.InternalTenantPrefix+"audit", model.Logs,
		blocktest.Row{"time": 1, "body": text, "attr.tenant": "tenant"},
		blocktest.Row{"time": 2, "body": text, "attr.tenant": "other"})
	rows, _, err := MaskRows(&catalog.Erasure{Selector: catalog.Selector{Tenant: "tenant"}}, masker, rows)
	for row, expected := range []string{strings.Replace(text, "asha", redact.Mask, 1), text} {
		if body, _ := rows.FindValue(block.ColumnBody, row); err != nil || body.String() != expected {
			t.Errorf("row=%d has body=%q and error=%v, expected %q", row, body, err, expected)
		}
	}
}
