package ingest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestLimitsSurviveARestartOfAllNodes(t *testing.T) {
	directory := t.TempDir()
	startService := func() *Service {
		return NewService(Options{
			Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, model.Version040, false), Directory: directory,
			GetTenant: func(string) config.Tenant { return config.Tenant{MaxSeries: 1} },
		})
	}
	isAdmitted := func(service *Service, name string) bool {
		refusedRows, _ := service.series.admit(model.StreamKey{Tenant: "tenant"}, func() (_, _ *block.Block) {
			points := blocktest.Build("tenant", model.Metrics, blocktest.Row{"name": name, "value": 1})
			return points, points
		})
		return len(refusedRows) == 0
	}
	service := startService()
	isAdmitted(service, "active")
	service.getWindow(1).bursts.addHistory(&loadHistory{Shard: 1, EstablishedRates: map[string]float64{"tenant": 5}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	service.Run(ctx, slog.Default())

	service = startService()
	if isAdmitted(service, "new") || !isAdmitted(service, "active") {
		t.Error("a new series has displaced the active one")
	}
	if history := service.getWindow(1).bursts.getRecentHistory(); history == nil || history.EstablishedRates["tenant"] != 5 {
		t.Errorf("history=%+v, expected the established rate 5", history)
	}
}
