package ingest

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyTheRefusalsThatTheStoreCausesAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burstDuration = time.Second
		var reportedDurations []time.Duration
		service := &Service{rates: newLimiters(1)[0], options: Options{
			ReportRefusal: func(_ string, _ model.Signal, _ uint64, _, duration time.Duration) {
				reportedDurations = append(reportedDurations, duration)
			},
		}}
		service.metrics = newMetrics(service)
		if err := service.rates.consume("tenant", model.Logs, burstSeconds*testRate); err != nil {
			t.Fatal(err)
		}
		time.Sleep(burstDuration)
		overload := model.Errorf(model.CodeUnavailable, "overloaded")
		for name, testCase := range map[string]struct {
			tenant     string
			err        error
			isReported bool
		}{
			"an overload":         {"tenant", overload, true},
			"an invalid batch":    {"tenant", model.Errorf(model.CodeInvalidArgument, "invalid"), false},
			"a gap in a sequence": {"tenant", &model.Error{Code: model.CodeUnavailable, ExpectedSequence: 2}, false},
			"a closed connection": {"tenant", errors.Join(overload, context.Canceled), false},
			"an internal tenant":  {InternalTenantPrefix + "tenant", overload, false},
		} {
			reportedDurations = nil
			_ = service.refuse(testCase.tenant, model.Logs, 1, testCase.err)
			if (len(reportedDurations) > 0) != testCase.isReported || testCase.isReported && reportedDurations[0] != burstDuration {
				t.Errorf("%s: burst_durations=%v, expected a report: %t", name, reportedDurations, testCase.isReported)
			}
		}
	})
}
