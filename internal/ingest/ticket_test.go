package ingest

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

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
