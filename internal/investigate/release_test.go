package investigate

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func isReleaseRuledOut(result *report.Result) bool {
	return slices.ContainsFunc(result.RuledOut, func(entry report.RuledOut) bool { return entry.Kind == "release" })
}

// drawGateway returns one of 10 hosts, of which three get v2 at -600 s, -390 s and -180 s.
func (d *testTelemetry) drawGateway(seconds float64) testHop {
	hop := d.drawHop("gateway", 10, 0)
	hop.version = selectValue(hop.index < 3 && seconds > -600+210*float64(hop.index), "v2", "v1")
	return hop
}

func TestAnalyzeDoesNotBlameAReleaseForAFaultBeforeAScaleOut(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 4) {
		hop := data.drawHop("payments", selectValue(seconds > -120, 7, 6), selectValue(seconds > -180, 0.3, 0.001))
		hop.version = selectValue(seconds > -660, "v2", "v1")
		data.addRequest(seconds, hop)
	}
	result := data.analyze(t, Request{Current: newTestWindow(-900, 0), Baseline: newTestWindow(-1800, -900)})
	if checkCauses(t, result, "payments service map[]"); !isReleaseRuledOut(result) {
		t.Errorf("ruled_out=%v, expected the release", result.RuledOut)
	}
}

func TestAnalyzeBlamesACallersReleaseOnlyIfItAloneIsRejected(t *testing.T) {
	t.Parallel()
	for isConfined, expected := range map[bool]string{
		false: "auth service map[]", true: "gateway release map[service.version:v2]",
	} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1200, 0, 4) {
			gateway, auth := data.drawGateway(seconds), data.drawHop("auth", 4, 0)
			if seconds > -240 && data.Float64() < 0.6 && (!isConfined || gateway.version == "v2") {
				auth.status = 401
			}
			data.addRequest(seconds, gateway, auth)
		}
		checkCauses(t, data.analyze(t, Request{Service: "gateway"}), expected)
	}
}

func TestAnalyzeDoesNotBlameAPartialRolloutForTheLostThroughputOfAllVersions(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 5) {
		if hop := data.drawGateway(seconds); seconds < -240 || data.Float64() < 0.2 {
			data.addRequest(seconds, hop)
			data.addLog(hop.testInstance, seconds, "request handled", false)
		}
	}
	result := data.analyze(t, Request{Service: "gateway"})
	checkCauses(t, result, "gateway traffic map[]")
	if len(result.Observations) != 1 || !strings.Contains(result.Observations[0].Summary, "Version v2") {
		t.Errorf("observations=%v, expected the release", result.Observations)
	}
}

func TestAnalyzeComparesVersionsThatAreImageTags(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 5) {
		instance := data.drawHop("gateway", 10, 0).testInstance
		instance.resource = blocktest.Row{
			"version": nil, "resource.container.image.tag": selectValue(instance.index == 0 &&
				seconds > -250, "v2", "v1"),
		}
		data.addLog(instance, seconds, "request handled", false)
		if seconds > -240 && data.Float64() < 0.3 {
			data.addLog(instance, seconds, "cannot reach the key store", true)
		}
	}
	result := data.analyze(t, Request{Service: "gateway"})
	if checkCauses(t, result, "gateway service map[]"); !isReleaseRuledOut(result) {
		t.Errorf("ruled_out=%v, expected the release", result.RuledOut)
	}
}

func TestAnalyzeBlamesACanaryOnlyIfItAloneRepeatsItsCalls(t *testing.T) {
	t.Parallel()
	for isConfined, expected := range map[bool]string{
		false: "orders traffic map[]", true: "orders release map[service.version:v2]",
	} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-900, 0, 2) {
			instance := data.drawHop("orders", 4, 0).testInstance
			instance.version = selectValue(instance.index < 2 && seconds > -240, "v2", "v1")
			callCount := selectValue(seconds > -240 && (!isConfined || instance.version == "v2"), 12, 1)
			request := data.addSpan(instance, nil, newHTTPSpan("GET /orders", semconv.KindServer, 200), seconds,
				seconds+0.005+0.02*float64(callCount))
			for index := range callCount {
				start := seconds + 0.001 + 0.02*float64(index)
				call := blocktest.Row{"name": "SELECT", "kind": semconv.KindClient, "attr.db.system": "mysql"}
				data.addSpan(instance, request, call, start, start+0.019)
			}
		}
		checkCauses(t, data.analyze(t, Request{Service: "orders"}), expected)
	}
}

func TestAnalyzeDatesAnOldOnsetBeforeItJudgesARelease(t *testing.T) {
	t.Parallel()
	const release = -4*3600 - 1030 // 30 s after a full hour.
	for delay, expected := range map[float64]string{
		0: "payments release map[service.version:v2]", 2400: "payments service map[]",
	} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-8*3600, 0, 0.5) {
			hop := data.drawHop("payments", 4, selectValue(seconds > release+delay, 0.6, 0.001))
			hop.version = selectValue(seconds > release, "v2", "v1")
			data.addRequest(seconds, hop)
		}
		for _, request := range []Request{
			{}, {Current: newTestWindow(-7*3600, 0)},
			{Current: newTestWindow(-600, 0), Baseline: newTestWindow(-7*3600, -6*3600)},
		} {
			result := data.analyze(t, request)
			checkCauses(t, result, expected)
			for _, cause := range result.Causes {
				if offset := cause.Onset.UnixNano() - convertSeconds(release+delay); !cause.AlreadyPresent &&
					max(offset, -offset) > 30*second {
					t.Errorf("request=%v: onset=%s is offset_ns=%d from the fault", request, cause.Onset, offset)
				}
			}
		}
	}
}

func TestAnalyzeBlamesAReleaseWhoseRequestsHangUntilATimeout(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, -60, 5) {
		hop := data.drawHop("payments", 4, selectValue(seconds > -600, 0.4, 0))
		hop.version = selectValue(seconds > -600, "v2", "v1")
		data.addSpan(hop.testInstance, nil, newHTTPSpan("POST /pay", semconv.KindServer, hop.status), seconds,
			seconds+selectValue(hop.status == 200, 0.02, 60))
	}
	checkCauses(t, data.analyze(t, Request{}), "payments release map[service.version:v2]")
}

func TestAnalyzeFindsAReleaseThatFailsDuringAnotherIncident(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{1, 5} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1800, 0, 4) {
			gateway := data.drawHop("gateway", 10, 0)
			if gateway.index < hostCount && seconds > -200 {
				gateway.version, gateway.status = "v2", 500
			}
			data.addRequest(seconds, gateway, data.drawHop("ledger", 3, selectValue(seconds > -900, 0.3, 0.001)))
		}
		for _, request := range []Request{
			{Service: "gateway"}, {Current: newTestWindow(-900, 0), Baseline: newTestWindow(-1800, -900)},
		} {
			checkCauses(t, data.analyze(t, request), "gateway release map[service.version:v2]; ledger service map[]")
		}
	}
}

func TestAnalyzeDoesNotClearAReleaseThatWasRolledBack(t *testing.T) {
	t.Parallel()
	for _, end := range []float64{-200, -600} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-2400, 0, 2) {
			isNew := end-240 < seconds && seconds < end
			data.addLog(testInstance{service: "payments", version: selectValue(isNew, "v2", "v1")}, seconds,
				selectValue(isNew, "payment failed", "payment done"), isNew)
		}
		if result := data.analyze(t, Request{}); len(result.Causes) > 0 || isReleaseRuledOut(result) {
			t.Errorf("end=%g: causes=%q ruled_out=%v, expected neither", end, formatCauses(result), result.RuledOut)
		}
	}
}

func TestAnalyzeDescribesErrorLogsByNoChanceFailuresOfAnotherTime(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3000, 0, 2) {
		hop := data.drawHop("payments", 6, 0)
		hop.version = selectValue(seconds > -1200, "v2", "v1")
		hop.status = selectValue(seconds > -200 && len(data.rows[model.Traces])%60 == 0 ||
			len(data.rows[model.Traces])%500 == 0, 500, 200)
		data.addRequest(seconds, hop)
		isLost := hop.version == "v2" && data.Float64() < 0.4
		data.addLog(hop.testInstance, seconds, selectValue(isLost, "payment lost", "payment done"), isLost)
	}
	checkCauses(t, data.analyze(t, Request{}), "payments release map[service.version:v2]")
}

func TestAnalyzeTracesRequestsThatHangForLongerThanASample(t *testing.T) {
	t.Parallel()
	for isRelease, expected := range map[bool]string{
		true: "payments release map[service.version:v2]", false: "payments attribute map[country:BR]",
	} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-600, 0, 40) {
			hop, country := data.drawHop("payments", 4, 0), selectValue(data.IntN(3) == 0, "BR", "IN")
			hop.version = selectValue(isRelease && seconds > -400, "v2", "v1")
			isHung := seconds > -400 && selectValue(isRelease, data.IntN(3) == 0, country == "BR")
			span := newHTTPSpan("POST /pay", semconv.KindServer, selectValue(isHung, 500, 200))
			if end := seconds + selectValue(isHung, 120, 0.02); end < 0 {
				span["attr.country"] = country
				data.addSpan(hop.testInstance, nil, span, seconds, end)
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

// The first point of a process dates the rollout, but only its second point has an increase.
func TestAnalyzeBlamesAReleaseWhoseCountersHaveAPointEveryMinute(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 4 {
		instance := testInstance{service: "payments", index: index, version: selectValue(index < 2, "v1", "v2")}
		start, end := selectValue(index < 2, -3000.0, -395), selectValue(index < 2, -400.0, 0)
		for status, increase := range map[string]float64{"200": 100, "500": selectValue(index < 2, 0.0, 25)} {
			for total, seconds := 0.0, start+float64(index); seconds < end; total, seconds = total+increase, seconds+60 {
				data.addRow(model.Metrics, instance, seconds, blocktest.Row{
					"name": "http_requests_total", "attr.code": status, "value": total,
					"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true,
				})
			}
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "payments release map[service.version:v2]")
}
