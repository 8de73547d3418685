package ingest

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestSustainedRowRateRefusesOnlyTheExcess(t *testing.T) {
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(),
		GetSustainedRowRate: func(tenant string) int64 { return map[string]int64{"large": 1}[tenant] },
	})
	admitBatch := func(tenant string) model.Code {
		_, err := service.Admit(t.Context(), tenant, model.Logs, 0)
		return getCode(err)
	}
	firstCode := admitBatch("large")
	for _, tenant := range []string{"large", "small"} {
		service.handleRowUsage(model.Peer{}, wire.Marshal(usageReport{Tenant: tenant, Bytes: signalBytes{model.Logs: 1000}}))
	}
	if large, small := admitBatch("large"), admitBatch("small"); firstCode != "" || large != model.CodeRateLimited || small != "" {
		t.Errorf("codes are first=%q large=%q small=%q, expected only the second to be a refusal", firstCode, large, small)
	}
}

func TestTicketReportsARefusalToGrow(t *testing.T) {
	const memoryBytes = 400 << 20
	var reports []catalog.RefusalKey
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(),
		Admission: admission.NewController(admission.Options{MemoryBytes: memoryBytes}),
		ReportRefusal: func(tenant string, signal model.Signal, _ time.Duration) {
			reports = append(reports, catalog.RefusalKey{Tenant: tenant, Signal: signal})
		},
	})
	var growError error
	for range 2 { // One oversized batch is admitted.
		ticket, err := service.Admit(t.Context(), "tenant", model.Logs, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ticket.Release)
		growError = ticket.Grow(memoryBytes)
	}
	expected := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}
	if getCode(growError) != model.CodeRateLimited || len(reports) != 1 || reports[0] != expected {
		t.Errorf("error=%v reports=%+v, expected a refusal that is reported as %+v", growError, reports, expected)
	}
}
