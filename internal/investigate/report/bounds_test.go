package report

import (
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

func TestDescribeLimits(t *testing.T) {
	newResult := func(service string, failureShare, latencyRatio, lostShare float64) *bounds.Result {
		return &bounds.Result{Service: service, Limits: [...]bounds.Limit{
			{Measured: 0.0011, Detectable: failureShare}, {Measured: 1.01, Detectable: latencyRatio},
			{Measured: 0.041, Detectable: lostShare},
		}}
	}
	analysis := Analysis{
		Scope: &localize.Scope{Root: "web", Services: map[string]*detect.Findings{"cron": {}, "refunds": {}, "web": {}}},
		Bounds: []*bounds.Result{
			{Service: "cron"}, newResult("refunds", 0.0051, 2.91, 0.491), newResult("web", 0.0111, 1.31, 0.331),
		},
	}
	const expected = " web had at most 0.2 points more failures, 1.1 times the latency and 5% fewer requests. " +
		"The smallest detectable change was 1.2 points more failures, 1.4 times the latency or 34% fewer requests there, " +
		"and at most 1.2 points more failures, 3.0 times the latency or 50% fewer requests in 2 of the 3 services. " +
		"Those limits are for the sum of all requests in the whole window."
	if actual := analysis.describeLimits(); actual != expected {
		t.Errorf("text=%q, expected %q", actual, expected)
	}
	analysis.Bounds = analysis.Bounds[:1]
	if actual, expected := analysis.describeLimits(), " The smallest detectable change is unknown."; actual != expected {
		t.Errorf("text=%q without a known limit, expected %q", actual, expected)
	}
}
