package otlp_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

func TestIsUnique(t *testing.T) {
	const (
		host     = `{"key":"host.name","value":{"stringValue":"a"}}`
		process  = `{"key":"process.pid","value":{"intValue":1}}`
		instance = `{"key":"service.instance.id","value":{"stringValue":"i"}}`
		derived  = `{"key":"loki.derived_keys","value":{"stringValue":"host.name,service.instance.id"}}`
		point    = `"dataPoints":[{"timeUnixNano":"1800000000000000000","asInt":1}]`
		gauge    = `{"name":"m","gauge":{` + point + `}}`
		delta    = `{"name":"m","sum":{"aggregationTemporality":1,` + point + `}}`
	)
	formatLogs := func(nanos ...int) string {
		var records []string
		for _, value := range nanos {
			records = append(records, fmt.Sprintf(`{"timeUnixNano":"1800000000%09d"}`, value))
		}
		return strings.Join(records, ",")
	}
	testCases := []struct {
		name                string
		signal              model.Signal
		attributes, records string
		expected            bool
	}{
		{"delta of an unnamed replica", model.Metrics, "", delta, false},
		{"delta of one of a host's workers", model.Metrics, host, delta, false},
		{"delta of process 1 in any container", model.Metrics, process, delta, false},
		{"delta of a process", model.Metrics, host + "," + process, delta, true},
		{"gauge of a host", model.Metrics, host, gauge, true},
		{"millisecond log of a host", model.Logs, host, formatLogs(1e6, 1e6, 1e6, 1e6), false},
		{"millisecond log of an instance", model.Logs, instance, formatLogs(1e6), true},
		{"millisecond log with the Loki label instance", model.Logs, instance + "," + derived, formatLogs(1e6), false},
		{"whole-second log of an instance", model.Logs, instance, formatLogs(0), false},
		{"four millisecond times", model.Logs, "", formatLogs(1e6, 2e6, 3e6, 4e6), true},
		{"microsecond time", model.Logs, "", formatLogs(1e3), true},
		{"observed time", model.Logs, "", `{"timeUnixNano":1.8e18,"observedTimeUnixNano":` + validTime + `}`, true},
	}
	for _, testCase := range testCases {
		request := strings.Replace(fmt.Sprintf(envelopes[testCase.signal], testCase.records),
			`{"scope`, `{"resource":{"attributes":[`+testCase.attributes+`]},"scope`, 1)
		payload := mustSucceed(otlp.ConvertJSON(testCase.signal, []byte(request)))
		batch := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: testCase.signal}))
		if actual := batch.IsUnique(otlp.FormatOTLP); actual != testCase.expected {
			t.Errorf("%s: IsUnique() = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
