// Package usageapi reports the stored bytes and the retention of a tenant.
package usageapi

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/investigateapi"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/usage"
)

const defaultLimit, maxLimit = 100, 100_000

type handler struct {
	router    *api.Router
	meter     *usage.Meter
	getTenant func(name string) config.Tenant
}

// Register adds the route to router. getTenant returns the retention that is in effect.
func Register(router *api.Router, meter *usage.Meter, getTenant func(name string) config.Tenant) {
	router.Handle("GET /api/v1/usage", api.ScopeRead, api.WriteError, handler{router, meter, getTenant}.serveUsage)
}

func (h handler) serveUsage(writer http.ResponseWriter, request *http.Request) error {
	limit, err := investigateapi.ParseIntegerParameter(request, "limit", defaultLimit)
	if err != nil {
		return err
	} else if limit < 1 || limit > maxLimit {
		return model.Errorf(model.CodeInvalidArgument, "limit=%d must be from 1 to %d", limit, maxLimit)
	}
	if id, err := api.GetSnapshotID(request, ""); id != "" || err != nil {
		return model.Errorf(model.CodeInvalidArgument, "usage is that of the current files, and takes no snapshot")
	}
	snapshot, err := h.router.ResolveSnapshot(request, "")
	if err != nil {
		return err
	}
	measurement, err := h.meter.MeasureTenant(request.Context(), snapshot.Tenant)
	if err != nil {
		return err
	}
	result, signalBytes := describeServices(measurement, request.URL.Query()["service"], limit)
	for signal, period := range h.getTenant(snapshot.Tenant).SignalRetention.ListPeriods() {
		entry := client.SignalUsage{
			Signal: client.Signal(model.Signal(signal).String()), Bytes: roundBytes(signalBytes[signal]),
			RetentionSeconds: int64(period / time.Second),
		}
		if retainedFrom := snapshot.RetainedFrom[signal]; retainedFrom != 0 {
			entry.ExpiredBefore = time.Unix(0, retainedFrom).UTC()
		}
		result.Signals = append(result.Signals, entry)
	}
	return api.WriteJSON(writer, http.StatusOK, result)
}

// describeServices returns a Usage without Signals, and the bytes of all services.
func describeServices(measurement *usage.Measurement, names []string, limit int) (result client.Usage, total usage.SignalBytes) {
	result = client.Usage{
		Services: []client.ServiceUsage{}, ServiceCount: len(measurement.Services), IsSampled: measurement.IsSampled,
		UnattributedBytes: measurement.Unattributed.Sum(),
	}
	total = measurement.Unattributed
	slices.Sort(names)
	for _, service := range measurement.ListServices() {
		sizes := measurement.Services[service]
		for signal, sizeBytes := range sizes {
			total[signal] += sizeBytes
		}
		if _, isNamed := slices.BinarySearch(names, service); (isNamed || len(names) == 0) && len(result.Services) < limit {
			result.Services = append(result.Services, client.ServiceUsage{
				Service: service, Bytes: sizes.Sum(), MetricsBytes: roundBytes(sizes[model.Metrics]),
				TracesBytes: roundBytes(sizes[model.Traces]), LogsBytes: roundBytes(sizes[model.Logs]),
			})
		}
	}
	result.Bytes = total.Sum()
	return result, total
}

func roundBytes(sizeBytes float64) int64 { return int64(math.Round(sizeBytes)) }
