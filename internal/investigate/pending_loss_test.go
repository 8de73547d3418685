package investigate

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// At onset, payments loses three quarters of its requests, or half of them fail. The stream of another service ends at watermark.
func TestLossIsNoCauseWhileALateStreamCanRefuteIt(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		onset, watermark                          float64
		hasStoppedHosts, isFailure, expectedCause bool
	}{
		"recent move":                 {onset: -100, watermark: -100, hasStoppedHosts: true},
		"recent scale-up":             {onset: -100, watermark: -100},
		"old move":                    {onset: -300, watermark: -300, hasStoppedHosts: true},
		"old loss on all hosts":       {onset: -300, watermark: -400, expectedCause: true},
		"loss before the watermark":   {onset: -300, watermark: -100, hasStoppedHosts: true, expectedCause: true},
		"loss without a late stream":  {onset: -100, hasStoppedHosts: true, expectedCause: true},
		"failures are not an absence": {onset: -100, watermark: -100, isFailure: true, expectedCause: true},
	} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1500, 0, 8) {
			hop := data.drawHop("payments", 4, selectValue(testCase.isFailure && seconds > testCase.onset, 0.5, 0))
			if seconds < testCase.onset || testCase.isFailure || selectValue(testCase.hasStoppedHosts, hop.index, data.IntN(4)) == 0 {
				data.addRequest(seconds, hop)
			}
		}
		engine := data.newEngine()
		getOwnCoverage := engine.GetCoverage
		engine.GetCoverage = func(ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange) ([]coverage.Coverage, error) {
			entries, err := getOwnCoverage(ctx, snapshot, services, window)
			if watermark := convertSeconds(testCase.watermark); testCase.watermark != 0 && watermark < window.End {
				for index := range entries {
					entries[index].LateStream = coverage.SourceProgress{Source: "late-host", Watermark: watermark}
				}
			}
			return entries, err
		}
		t.Run(name, func(t *testing.T) {
			for _, service := range []string{"payments", ""} {
				result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{Service: service})
				if err != nil {
					t.Fatal(err)
				}
				isNamed := slices.ContainsFunc(result.Gaps, func(gap string) bool { return strings.Contains(gap, "late-host") })
				if len(result.Causes) > 0 != testCase.expectedCause || isNamed == testCase.expectedCause {
					t.Errorf("service=%q: summary=%q gaps=%q, expected has_cause=%t", service, result.Summary, result.Gaps, testCase.expectedCause)
				}
				if !testCase.expectedCause {
					checkInconclusive(t, result)
				}
			}
		})
	}
}

// Three of four pods are replaced at second -300. No record of the new pods has arrived, and no stream is awaited.
func TestKnownBugMoveBeyondTheLatenessBoundsIsALoss(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		if hop := data.drawHop("payments", 4, 0); seconds < -300 || hop.index == 0 {
			data.addRequest(seconds, hop)
		}
	}
	knownbugtest.ExpectFailure(t, "move_beyond_lateness_bounds_is_a_loss", compareCauses(data.analyze(t, Request{Service: "payments"}), ""))
}
