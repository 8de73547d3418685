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
