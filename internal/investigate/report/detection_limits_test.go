package report

import (
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

func TestDescribeDetectionLimits(t *testing.T) {
	scope := &localize.Scope{Root: "web", Services: map[string]*detect.Findings{
		"web":     {Service: "web", MinDetectable: detect.DetectionLimits{FailureShare: 0.012, LatencyRatio: 1.4}},
		"refunds": {Service: "refunds", MinDetectable: detect.DetectionLimits{LatencyRatio: 3}},
		"cron":    {},
	}}
	const expected = " The smallest detectable change was 1.2 points more failures or 1.4 times the latency in web, " +
		"and 3.0 times the latency in refunds, the least sensitive. It is unknown for 1 of the services."
	if actual := describeDetectionLimits(scope); actual != expected {
		t.Errorf("text=%q, expected %q", actual, expected)
	}
}
