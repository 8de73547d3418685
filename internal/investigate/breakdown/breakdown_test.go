package breakdown

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

type testRequest struct {
	issuer, network, customer int
	size                      int64
}

// drawWindows returns counts requests in each window. change edits a request, and returns its probability to be bad.
func drawWindows(counts [2]int, change func(request *testRequest, isCurrent bool, random *rand.Rand) float64) (w Windows) {
	random := rand.New(rand.NewPCG(1, 2))
	for window, count := range counts {
		for range count {
			request := testRequest{random.IntN(8), random.IntN(3), random.IntN(5000), 50 + random.Int64N(50)}
			record := Record{Count: 1}
			if random.Float64() < change(&request, window == 1, random) {
				record.BadCount, record.Conditions = 1, []Condition{{Key: "advice", Value: "call the bank"}}
			}
			record.Conditions = append(record.Conditions, Condition{Key: "issuer", Value: fmt.Sprint(request.issuer)},
				Condition{Key: "network", Value: fmt.Sprint(request.network)},
				Condition{Key: "customer", Value: fmt.Sprint(request.customer)}, Condition{Key: "weight", Value: request.size})
			w[window] = append(w[window], record)
		}
	}
	return w
}

func formatSorted(segments ...Segment) string {
	var texts []string
	for _, segment := range segments {
		texts = append(texts, fmt.Sprint(slices.SortedFunc(slices.Values(segment), compareConditions)))
	}
	slices.Sort(texts)
	return fmt.Sprint(texts)
}

func TestFindSegments(t *testing.T) {
	testCases := map[string]struct {
		isBroken func(request *testRequest, isCurrent bool) bool
		expected string
	}{
		"one value":  {func(r *testRequest, isCurrent bool) bool { return isCurrent && r.issuer == 2 }, "[[issuer=2]]"},
		"two values": {func(r *testRequest, isCurrent bool) bool { return isCurrent && r.issuer < 2 }, "[[issuer=0] [issuer=1]]"},
		"a pair": {
			func(r *testRequest, isCurrent bool) bool { return isCurrent && r.issuer == 2 && r.network == 1 },
			"[[issuer=2 network=1]]",
		},
		"beside a chronic value": {
			func(r *testRequest, isCurrent bool) bool { return r.issuer == 5 || isCurrent && r.issuer == 2 }, "[[issuer=2]]",
		},
		"all values":           {func(_ *testRequest, isCurrent bool) bool { return isCurrent }, "[]"},
		"only a chronic value": {func(r *testRequest, _ bool) bool { return r.issuer == 5 }, "[]"},
	}
	for name, testCase := range testCases {
		w := drawWindows([2]int{2000, 2000}, func(request *testRequest, isCurrent bool, _ *rand.Rand) float64 {
			if testCase.isBroken(request, isCurrent) {
				return 0.8
			}
			return 0.05
		})
		if actual := formatSorted(w.FindSegments([2]float64{})...); actual != testCase.expected {
			t.Errorf("%s: segments=%s, expected %s", name, actual, testCase.expected)
		}
	}
}

func TestComputeMixShare(t *testing.T) {
	w := drawWindows([2]int{2000, 2000}, func(request *testRequest, isCurrent bool, random *rand.Rand) float64 {
		if isCurrent && random.IntN(2) == 0 {
			request.issuer = 5
		}
		return map[bool]float64{true: 0.5, false: 0.05}[request.issuer == 5]
	})
	if segments, share := w.FindSegments([2]float64{}), w.ComputeMixShare(); segments != nil || share < 0.8 {
		t.Errorf("segments=%v mix_share=%v, expected none and about 1", segments, share)
	}
}

func TestFindSender(t *testing.T) {
	for expected, floodShare := range map[string]float64{"[[customer=77]]": 2.0 / 3, "[[]]": 0} {
		w := drawWindows([2]int{1000, 3000}, func(request *testRequest, isCurrent bool, random *rand.Rand) float64 {
			if isCurrent && random.Float64() < floodShare {
				request.customer, request.network = 77, 0
			}
			return 0
		})
		if actual := formatSorted(w.FindSender([2]float64{60, 60})); actual != expected {
			t.Errorf("flood_share=%v: sender=%s, expected %s", floodShare, actual, expected)
		}
	}
}

func TestFindLargerRequestsNeedsASegmentUnderAnUnknownKey(t *testing.T) {
	for expected, issuerCount := range map[string]int{"attr.weight [[issuer=0]]": 1, " [[]]": 8} {
		w := drawWindows([2]int{1000, 1000}, func(request *testRequest, isCurrent bool, _ *rand.Rand) float64 {
			if isCurrent && request.issuer < issuerCount {
				request.size *= 30
			}
			return 0
		})
		if key, segment := w.FindLargerRequests(); key+" "+formatSorted(segment) != expected {
			t.Errorf("issuer_count=%d: key=%q segment=%v, expected %s", issuerCount, key, segment, expected)
		}
	}
}

func TestNewRecordReadsTheFieldsOfALogBody(t *testing.T) {
	for _, body := range []string{
		`charged result=declined bank="First Bank" n=3`, `{"result":"declined","card":{"bank": "First Bank"},"n":3}`,
	} {
		record := NewRecords(blocktest.Build("tenant", model.Logs, blocktest.Row{"time": int64(1), "body": body}))[0]
		if actual, expected := fmt.Sprint(record.Conditions), "[result=declined bank=First Bank n=3]"; actual != expected {
			t.Errorf("body=%s has conditions=%s, expected %s", body, actual, expected)
		}
	}
}

func BenchmarkFindSegments(b *testing.B) {
	w := drawWindows([2]int{4000, 4000}, func(request *testRequest, isCurrent bool, _ *rand.Rand) float64 {
		return map[bool]float64{true: 0.8, false: 0.05}[isCurrent && request.issuer == 2 && request.network == 1]
	})
	for b.Loop() {
		w.FindSegments([2]float64{})
	}
}

func BenchmarkNewRecord(b *testing.B) {
	source := blocktest.Build("tenant", model.Logs, blocktest.Row{
		"time": int64(1), "attr.route": "/pay", "attr.merchant": "m-1",
		"body": "authorization of the order has finished after two attempts result=declined issuer=north amount=1200",
	})
	for b.Loop() {
		NewRecords(source)
	}
}

func TestComputeMixShareIgnoresAnAliasOfTheOutcome(t *testing.T) {
	var w Windows
	for window, badCount := range [...]float64{50, 700} {
		w[window] = []Record{
			{Conditions: []Condition{{Key: "msg", Value: "sorry"}}, Count: badCount, BadCount: badCount},
			{Conditions: []Condition{{Key: "msg", Value: "thanks"}}, Count: 1000 - badCount},
		}
	}
	if share := w.ComputeMixShare(); share != 0 {
		t.Errorf("mix_share=%v, expected 0", share)
	}
}

func TestFindCacheDoesNotGuessAmongSeveral(t *testing.T) {
	var w Windows
	for _, peer := range []string{"first", "second"} {
		w[1] = append(w[1], Record{Conditions: []Condition{{Key: "db.system", Value: "redis"}, {Key: "peer", Value: peer}}, Count: 1})
	}
	if one, both := w.FindCache([]string{"second", "db"}), w.FindCache([]string{"first", "second"}); one != "second" || both != "" {
		t.Errorf("cache=%q among one and %q among two, expected second and none", one, both)
	}
}
