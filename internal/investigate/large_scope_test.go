package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func TestBadHostsOfUnrelatedServicesAreNoZoneAmongHealthyServices(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		faultyCount, healthyCount int
		expected                  string
	}{
		{2, 60, "service-0 host map[host.name:service-0-1]"},
		{4, 0, "attribute map[cloud.availability_zone:zone-1]"},
	} {
		data := newTelemetry()
		data.addHealthyServices(testCase.healthyCount, -900)
		for index := range testCase.faultyCount {
			for seconds := range data.generateTimes(-900, 0, 4) {
				hop := data.drawHop(fmt.Sprint("service-", index), 3, 0)
				hop.resource = blocktest.Row{"resource.cloud.availability_zone": fmt.Sprint("zone-", hop.index)}
				if hop.index == 1 && seconds > -240 {
					hop.ownMillis, hop.status = selectValue(index%2 == 0, 150, 20.0), selectValue(index%2 == 1 && data.IntN(3) == 0, 500, 200)
				}
				data.addRequest(seconds, hop)
			}
		}
		if causes := formatCauses(data.analyze(t, Request{})); !strings.Contains(causes, testCase.expected) {
			t.Errorf("case=%+v: causes=%q, expected %q", testCase, causes, testCase.expected)
		}
	}
}

func TestABurstThatALargeFleetAlwaysHasIsOnlyAGap(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		service, expected string
		slowMillis        float64
	}{
		{"", report.VerdictNoAnomaly, 80}, {"", report.VerdictCauseFound, 400}, {"payments", report.VerdictCauseFound, 80},
	} {
		data := newTelemetry()
		data.addHealthyServices(1000, -60)
		for seconds := range data.generateTimes(-900, 0, 10) {
			hop := data.drawHop("payments", 1, 0)
			hop.ownMillis = selectValue(seconds > -selectValue(testCase.slowMillis > 100, 20, 40.0), testCase.slowMillis, 20.0)
			data.addRequest(seconds, hop)
		}
		result := data.analyze(t, Request{Service: testCase.service})
		if result.Verdict != testCase.expected || !strings.Contains(fmt.Sprint(result.Summary, result.Gaps), "payments is slow") {
			t.Errorf("case=%+v: verdict=%s summary=%q gaps=%q, expected the slowdown", testCase, result.Verdict, result.Summary, result.Gaps)
		}
	}
}

func TestServicesBetweenTwoScrapesAreNotSilent(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 2 * maxDetailedServices {
		for seconds := -1200 + selectValue(index == 0, 59, 12.0); seconds < 0; seconds += 60 {
			data.addRow(model.Metrics, testInstance{service: fmt.Sprint("service-", index)}, seconds,
				blocktest.Row{"name": "up", "value": 1.0})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestErrorLogsThatRecurAreNoCauseAmongManyServices(t *testing.T) {
	t.Parallel()
	for hasRecurred, expected := range map[bool]string{false: "payments service map[]", true: ""} {
		data := newTelemetry()
		data.addHealthyServices(300, -60)
		for seconds := -3600.0; seconds < 0; seconds += 6 {
			hop := data.drawHop("payments", 1, 0)
			if data.addRequest(seconds, hop); seconds > -400 || hasRecurred && seconds > -2900 && seconds < -1900 {
				data.addLog(hop.testInstance, seconds, "reconciliation has failed", true)
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}
