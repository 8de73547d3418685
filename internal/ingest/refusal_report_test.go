package ingest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyTheRefusalsThatTheStoreCausesAreReported(t *testing.T) {
	var isReported bool
	service := &Service{options: Options{ReportRefusal: func(string, model.Signal, time.Duration) { isReported = true }}}
	service.metrics = newMetrics(service)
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
		isReported = false
		if _ = service.refuse(testCase.tenant, model.Logs, testCase.err); isReported != testCase.isReported {
			t.Errorf("%s: is_reported=%t, expected %t", name, isReported, testCase.isReported)
		}
	}
}
