package investigate

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/semconv"
)

// newDatabaseCaller returns requests that take ownMillis and call a cache. From -240 s on, the share of them that also
// call a database, and the duration of that call, change from the first element to the second. A further otherShare of
// the requests are of an operation that always calls it.
func newDatabaseCaller(ownMillis, otherShare float64, callShares, callMillis [2]float64) *testTelemetry {
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for start := range data.generateTimes(-900, -1, 6) {
		window, seconds := selectValue(start > -240, 1, 0), 0.0
		name := selectValue(data.Float64() < otherShare, "GET /balance", "POST /pay")
		if name != "POST /pay" || data.Float64() < callShares[window] {
			seconds = callMillis[window] / 1000 * math.Exp(0.2*data.NormFloat64())
		}
		end := start + 0.001 + seconds + ownMillis/1000*math.Exp(0.2*data.NormFloat64())
		request := data.addSpan(instance, nil, newHTTPSpan(name, semconv.KindServer, 200), start, end)
		addCall := func(system, address string, start, end float64) {
			data.addSpan(instance, request, blocktest.Row{
				"name": system, "kind": semconv.KindClient, "attr.db.system": system, "attr.server.address": address,
			}, start, end)
		}
		if addCall("redis", "cache", start, start+0.001); seconds > 0 {
			addCall("mysql", "ledger-db", start+0.001, start+0.001+seconds)
		}
	}
	return data
}

func TestABriefCallThatTakesManyTimesAsLongIsACause(t *testing.T) {
	t.Parallel()
	for callMillis, expected := range map[float64]string{12: "ledger-db dependency map[]", 4: ""} {
		data := newDatabaseCaller(60, 0, [...]float64{0.2, 0.2}, [...]float64{1.5, callMillis})
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func TestADependencyThatIsOnlyCalledMoreOftenIsNotSlow(t *testing.T) {
	t.Parallel()
	checkInconclusive(t, newDatabaseCaller(3, 0.8, [...]float64{0.03, 0.9}, [...]float64{60, 60}).analyze(t, Request{}))
	checkCauses(t, newDatabaseCaller(3, 0.8, [...]float64{0.9, 0.9}, [...]float64{10, 60}).analyze(t, Request{}),
		"ledger-db dependency map[]")
}
