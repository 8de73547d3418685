package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/semconv"
)

func TestACalleeIsNamedByTheURLOrAddressOfItsCalls(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ key, format, host string }{
		{"url.full", "https://user@HOST:8443/v1/NUMBER?next=http://other/", "api.acquirer.com"},
		{"http.url", "http://HOST/v1/NUMBER", "api.acquirer.com"},
		{"http.host", "HOST:NUMBER", "api.acquirer.com"},
		{"net.peer.ip", "HOST", "203.0.113.7"},
	} {
		for _, hasFailedCalls := range []bool{true, false} {
			t.Run(fmt.Sprint(testCase.key, " ", hasFailedCalls), func(t *testing.T) {
				t.Parallel()
				data, instance := newTelemetry(), testInstance{service: "payments"}
				for seconds := range data.generateTimes(-900, 0, 3) {
					status := selectValue(seconds > -300 && data.IntN(2) == 0, 503, 200)
					request := data.addSpan(instance, nil, newHTTPSpan("POST /pay", semconv.KindServer, status), seconds, seconds+0.05)
					for index, host := range []string{"tax.example.com", testCase.host} {
						call := newHTTPSpan("POST", semconv.KindClient, selectValue(index == 1 && hasFailedCalls, status, 200))
						call["attr."+testCase.key] = strings.NewReplacer("HOST", host, "NUMBER", fmt.Sprint(1+data.IntN(1000))).Replace(testCase.format)
						start := seconds + 0.02*float64(index)
						data.addSpan(instance, request, call, start+0.001, start+0.02)
					}
				}
				expected := selectValue(hasFailedCalls, testCase.host+" dependency", "payments service")
				if err := compareFirstCause(data.analyze(t, Request{}), expected); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestOneOfManyHostsIsTheDependencyOnlyIfItAloneFails(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"shard-%d.acquirer.com", "203.0.113.%d"} {
		for _, isConfined := range []bool{true, false} {
			t.Run(fmt.Sprint(format, " ", isConfined), func(t *testing.T) {
				t.Parallel()
				data, instance := newTelemetry(), testInstance{service: "payments"}
				for seconds := range data.generateTimes(-900, 0, 3) {
					shard := data.IntN(6)
					status := selectValue(seconds > -300 && (shard == 0 || !isConfined) && data.IntN(4) > 0, 503, 200)
					request := data.addSpan(instance, nil, newHTTPSpan("POST /pay", semconv.KindServer, status), seconds, seconds+0.05)
					call := newHTTPSpan("POST", semconv.KindClient, status)
					call["attr.url.full"] = "https://" + fmt.Sprintf(format, shard) + "/v1"
					data.addSpan(instance, request, call, seconds+0.001, seconds+0.04)
				}
				result := data.analyze(t, Request{})
				if err := compareFirstCause(result, selectValue(isConfined, fmt.Sprintf(format, 0)+" dependency", "payments service")); err != nil {
					t.Error(err)
				}
				if text := fmt.Sprint(result.Causes); !isConfined && strings.Contains(text, strings.Split(format, "%")[0]) {
					t.Errorf("causes=%s name one host", text)
				}
			})
		}
	}
}

// The first host has 88% of the calls, of which 60% fail.
func TestTheBusiestHostIsTheDependencyOnlyIfTheOthersFailLess(t *testing.T) {
	t.Parallel()
	const dependency = "api.acquirer.com dependency"
	for otherShare, expected := range map[float64]string{0: dependency, 0.1: dependency, 0.6: "payments service"} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		for seconds := range data.generateTimes(-900, 0, 5) {
			isBusiest := data.Float64() < 0.88
			host := selectValue(isBusiest, "api.acquirer.com", selectValue(data.IntN(2) == 0, "api.maps.com", "api.texts.com"))
			status := selectValue(seconds > -300 && data.Float64() < selectValue(isBusiest, 0.6, otherShare), 503, 200)
			request := data.addSpan(instance, nil, newHTTPSpan("POST /pay", semconv.KindServer, status), seconds, seconds+0.05)
			call := newHTTPSpan("POST", semconv.KindClient, status)
			call["attr.url.full"] = "https://" + host + "/v1"
			data.addSpan(instance, request, call, seconds+0.001, seconds+0.04)
		}
		if err := compareFirstCause(data.analyze(t, Request{}), expected); err != nil {
			t.Errorf("failure share of the other hosts=%g: %v", otherShare, err)
		}
	}
}
