package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAnalyzeDistinguishesALogLevelChangeFromASkippedStep(t *testing.T) {
	for name, test := range map[string]struct {
		// changedHostCount of 4 hosts stop the first stoppedCount of 3 statements with severity.
		severity                       string
		changedHostCount, stoppedCount int
		expected                       string
	}{
		"debug level off":                  {"DEBUG", 4, 3, ""},
		"debug level off on half of hosts": {"DEBUG", 2, 3, ""},
		"trace level off":                  {"TRACE", 4, 3, ""},
		"skipped debug statement":          {"DEBUG", 4, 1, paymentsCause},
		"skipped info statements":          {"INFO", 4, 3, paymentsCause},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1200, 0, 4) {
				hop := data.drawHop("payments", 4, 0)
				data.addRequest(seconds, hop)
				data.addLog(hop.testInstance, seconds, "request received", false)
				for index, body := range []string{"ledger entry written", "token parsed", "connection taken from the pool"} {
					if seconds < -240 || hop.index >= test.changedHostCount || index >= test.stoppedCount {
						data.addRow(model.Logs, hop.testInstance, seconds,
							blocktest.Row{"body": body, "severity_text": test.severity})
					}
				}
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeFindsASkippedLoopThatWroteMostDebugRecords(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-1200, 0, 3) {
		data.addRequest(seconds, testHop{testInstance: instance})
		data.addLog(instance, seconds, "request received", false)
		for index := range selectValue(seconds < -240, 6, 1) {
			data.addRow(model.Logs, instance, seconds, blocktest.Row{
				"body": selectValue(index == 0, "token parsed", "ledger entry written"), "severity_text": "DEBUG",
			})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeReportsNoCauseLongAfterACacheHalvedAStatement(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-3600, 0, 3) {
		data.addRequest(seconds, testHop{testInstance: instance})
		if data.addLog(instance, seconds, "request received", false); seconds < -1200 || data.IntN(2) == 0 {
			data.addLog(instance, seconds, "loading exchange rates", false)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}
