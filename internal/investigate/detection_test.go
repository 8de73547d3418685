package investigate

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/semconv"
)

func TestAnalyzeFindsADependencyWhoseDelayTheRequestsDilute(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-600, 0, 5) {
		callSeconds := selectValue(seconds > -150, 0.05, 0.02) * math.Exp(0.4*data.NormFloat64()) * float64(data.IntN(2))
		request := data.addSpan(instance, nil, newHTTPSpan("POST /pay", semconv.KindServer, 200), seconds, seconds+callSeconds+0.006)
		if callSeconds > 0 {
			call := newHTTPSpan("POST", semconv.KindClient, 200)
			call["attr.peer.service"] = "mail-relay"
			data.addSpan(instance, request, call, seconds, seconds+callSeconds)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "mail-relay dependency map[]")
}
