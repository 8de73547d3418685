package main

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"
)

func TestRefusalsAndWrongAnswersHaveInfiniteLatency(t *testing.T) {
	measurements := make([]measurement, 200)
	for index := range measurements {
		measurements[index].latency = time.Duration(index+1) * time.Millisecond
	}
	for index, value := range []outcome{outcomeRefused, outcomeFailed, outcomeWrong} {
		measurements[index].outcome = value
	}
	summary := summarizeMeasurements(measurements, clusterUsage{})
	if summary.All.P50 != 102 || summary.All.P99 != 200 || !math.IsInf(float64(summary.All.Max), 1) {
		t.Errorf("all=%s, expected p50 102, p99 200 and an infinite maximum", summary.All)
	}
	if !math.IsInf(float64(summary.Correct.P99), 1) || summary.Responses.P99 != 198 {
		t.Errorf("correct=%s and responses=%s, expected p99 of infinity and 198", summary.Correct, summary.Responses)
	}
	if encoded, err := json.Marshal(summary); err != nil || !strings.Contains(string(encoded), `"p99_ms":null`) {
		t.Errorf("json=%.300s and err=%v, expected null for infinity", encoded, err)
	}
}

func TestAnswerWithoutASparseFaultIsNotStrictlyCorrect(t *testing.T) {
	summary := summarizeMeasurements([]measurement{
		{latency: time.Millisecond}, {latency: time.Millisecond, omitsSparseCause: true},
	}, clusterUsage{})
	if summary.Correct.Max != 1 || !math.IsInf(float64(summary.StrictlyCorrect.Max), 1) {
		t.Errorf("correct=%s and strictly_correct=%s, expected maxima of 1 and infinity", summary.Correct,
			summary.StrictlyCorrect)
	}
}

func TestStepsAreSummarizedByNode(t *testing.T) {
	newMeasurement := func(latency time.Duration, headerValues ...string) measurement {
		return measurement{latency: latency, timing: parseServerTiming(headerValues)}
	}
	summary := summarizeMeasurements([]measurement{
		newMeasurement(34*time.Millisecond, "total;dur=30",
			`node;desc="a", method;desc=search, pin;dur=10, store;dur=20`),
		newMeasurement(94*time.Millisecond, "total;dur=90",
			`node;desc="b", method;desc=projection, pin;dur=5, project;dur=40, project;dur=40, store;dur=5`),
		newMeasurement(50*time.Millisecond, "total;dur=48"),
	}, clusterUsage{})
	summary.isSimultaneous = true
	breakdown := summary.formatBreakdown("test")
	for _, expected := range []string{
		"| pin | 2 | 5.0 | 10.0 | 7, 12, 12 |\n| project | 1 | 80.0 | 80.0 | 87, 87, 87 |\n" +
			"| store | 2 | 5.0 | 20.0 | 32, 92, 92 |\n| " + networkStep + " | 3 | 4.0 | 4.0 |",
		"Methods, %: projection 33, search 33.", "Longest steps: project 1. Nodes: b 1.",
	} {
		if !strings.Contains(breakdown, expected) {
			t.Errorf("the breakdown lacks %q:\n%s", expected, breakdown)
		}
	}
}
