package investigate

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeNamesASilentConsumerOnlyIfItsMessagesRemainUnprocessed(t *testing.T) {
	for name, test := range map[string]struct {
		isLate, isPublishing bool
		successor, expected  string
	}{
		"stopped":  {isPublishing: true, expected: "mailer service map[]"},
		"late":     {isPublishing: true, isLate: true},
		"idle":     {},
		"replaced": {isPublishing: true, successor: "notifier"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, -1, 2) {
				request := data.addRequest(seconds, data.drawHop("orders", 1, 0))
				if seconds > -240 && !test.isPublishing {
					continue
				}
				producer := data.addSpan(testInstance{service: "orders"}, request,
					blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, seconds, seconds+0.002)
				for _, consumer := range []string{"audit", selectValue(seconds < -240, "mailer", test.successor)} {
					if consumer != "" {
						data.addSpan(testInstance{service: consumer}, producer,
							blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds+0.05, seconds+0.07)
					}
				}
			}
			data.getDelay = func(_ model.Signal, service, _ string) float64 {
				return selectValue(test.isLate && service == "mailer", 240.0, 0)
			}
			if result := data.analyze(t, Request{}); test.expected == "" {
				checkInconclusive(t, result)
			} else {
				checkCauses(t, result, test.expected)
			}
		})
	}
}

func TestAnalyzeAddsAConsumerThatWentSilentInTheCurrentWindowToTheScope(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-600, -1, 30) {
		producer := data.addSpan(testInstance{service: "orders"}, data.addRequest(seconds, data.drawHop("orders", 1, 0)),
			blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, seconds, seconds+0.002)
		if seconds > -200 { // Neither the sample of the baseline nor that of the current window has a message of it.
			data.addSpan(testInstance{service: "mailer"}, producer,
				blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds+0.05, seconds+0.07)
		}
	}
	data.getDelay = func(_ model.Signal, service, _ string) float64 { return selectValue(service == "mailer", 130.0, 0) }
	engine := data.newEngine()
	getCoverage := engine.GetCoverage
	engine.GetCoverage = func(
		ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
	) ([]coverage.Coverage, error) {
		entries, err := getCoverage(ctx, snapshot, services, window)
		for index := range entries {
			entries[index].Status = selectValue(entries[index].Complete, entries[index].Status, coverage.StatusUnaccounted)
			entries[index].LastStopTime, entries[index].TimelyCount = entries[index].DeliveredThrough, 0
		}
		return entries, err
	}
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{Service: "orders"})
	if err != nil || result.ScopeServiceCount != 2 {
		t.Errorf("result=%+v error=%v, expected scope_service_count=2", result, err)
	}
}
