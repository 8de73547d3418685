package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

func checkAlternative(t *testing.T, result *report.Result, text string, isExpected bool) {
	t.Helper()
	if strings.Contains(result.Summary, text) != isExpected {
		t.Errorf("summary=%q, expected contains(%q)=%t", result.Summary, text, isExpected)
	}
}

func TestAnalyzeStatesThatOnlyTheTimeLinksAFaultToARelease(t *testing.T) {
	t.Parallel()
	for _, updatedCount := range []int{2, 4} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-900, 0, 3) {
			hop := data.drawHop("payments", 4, 0)
			if hop.index < updatedCount && seconds > -200 {
				hop.version, hop.status = "v2", selectValue(seconds > -180 && data.Float64() < 0.3, 500, 200)
			}
			data.addRequest(seconds, hop)
		}
		result := data.analyze(t, Request{})
		checkCauses(t, result, "payments release map[service.version:v2]")
		checkAlternative(t, result, "Only the time links", updatedCount == 4)
	}
}

func TestAnalyzeDistinguishesDeletedDataFromWrongRequests(t *testing.T) {
	for _, test := range []struct {
		// getPath returns the path of a request for product, or nil.
		getPath  func(product int, isRejected bool) any
		expected string
	}{
		{func(product int, _ bool) any { return fmt.Sprint("/products/", product) }, "catalog service map[]"},
		{func(product int, isRejected bool) any {
			return fmt.Sprint("/products/", selectValue(isRejected, -product, product))
		}, "web service map[]"},
		{func(int, bool) any { return "/products" }, "web service map[]"},
		{func(int, bool) any { return nil }, "web service map[]"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, 0, 3) {
				catalog, product := data.drawHop("catalog", 2, 0), 1+data.IntN(1000)
				catalog.status = selectValue(seconds > -240 && product%3 == 0, 404, 200)
				catalog.attributes = blocktest.Row{"attr.url.path": test.getPath(product, catalog.status == 404)}
				data.addRequest(seconds, data.drawHop("web", 2, 0), catalog)
			}
			result := data.analyze(t, Request{})
			checkCauses(t, result, test.expected)
			checkAlternative(t, result, "or catalog has lost", strings.HasPrefix(test.expected, "web"))
		})
	}
}

func TestAnalyzeStatesThatFailuresAfterAPauseCanBeChronic(t *testing.T) {
	t.Parallel()
	for _, earlierShare := range []float64{0, 0.15} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1380, 0, 3) {
			failureShare := selectValue(seconds < -780, earlierShare, selectValue(seconds < -680, 0, 0.15))
			data.addRequest(seconds, data.drawHop("payments", 1, failureShare))
		}
		result := data.analyze(t, Request{})
		checkCauses(t, result, paymentsCause)
		checkAlternative(t, result, "or chronic with a pause", earlierShare > 0)
	}
}

func TestAnalyzeStatesThatSimultaneousSlowdownsCanShareACause(t *testing.T) {
	t.Parallel()
	for _, slowCount := range []int{1, 3} {
		data := newTelemetry()
		for index := range 3 {
			for seconds := range data.generateTimes(-900, 0, 1) {
				hop := data.drawHop(fmt.Sprint("service-", index), 1, 0)
				hop.ownMillis = selectValue(index < slowCount && seconds > -240, 100.0, 20)
				data.addRequest(seconds, hop)
			}
		}
		checkAlternative(t, data.analyze(t, Request{}), "can share a machine", slowCount > 1)
	}
}
