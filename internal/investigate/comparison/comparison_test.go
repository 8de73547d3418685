package comparison

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

const (
	testNow         = model.Time(time.Hour)
	testRecordCount = 9000
	errorSelection  = `"selection":{"filter":[{"field":"status","op":"=","value":"error"}]}`
)

type row = blocktest.Row

// generateRows returns the last 15 minutes of a service whose attributes are independent, after edit.
func generateRows(seed uint64, edit func(record row, random *rand.Rand, isRecent bool)) (rows []row) {
	random := rand.New(rand.NewPCG(seed, 1))
	pick := func(values ...string) string { return values[random.IntN(len(values))] }
	for index := range int64(testRecordCount) {
		host, age := fmt.Sprint("host-", random.IntN(15)), 15*time.Minute*time.Duration(index+1)/testRecordCount
		record := row{
			"time": int64(testNow) - int64(age), "service": "checkout", "host": host, "resource.k8s.pod.name": "pod-of-" + host,
			"attr.network": pick("rupay", "visa", "amex"), "attr.os": pick("android", "ios", "web"),
			"attr.merchant": fmt.Sprint("m", random.IntN(5000)), "attr.payment": fmt.Sprint("p", index),
			"attr.amount": random.IntN(100) * 100,
		}
		edit(record, random, age <= 90*time.Second)
		rows = append(rows, record)
	}
	return rows
}

func compareRows(t *testing.T, signal model.Signal, rows []row, blockRowCount int, members string) (*client.Comparison, error) {
	t.Helper()
	var blocks []*block.Block
	for chunk := range slices.Chunk(rows, blockRowCount) {
		blocks = append(blocks, blocktest.Build("tenant", signal, chunk...))
	}
	var body Body
	if err := json.Unmarshal(fmt.Appendf(nil, `{"signal":%q,%s}`, signal, members), &body); err != nil {
		t.Fatal(err)
	}
	request, err := body.Resolve(testNow)
	if err != nil {
		return nil, err
	}
	return Compare(t.Context(), querytest.NewEngine(blocks), catalog.Snapshot{Tenant: "tenant", Epoch: scantest.Epoch}, request)
}

// failIf returns an edit that fails 1% of the spans, and those for which isFaulty holds.
func failIf(isFaulty func(row, *rand.Rand) bool) func(row, *rand.Rand, bool) {
	return func(record row, random *rand.Rand, _ bool) {
		if isFaulty(record, random) || random.IntN(100) == 0 {
			record["status"] = 2
		}
	}
}

func encodeEvent(keysAndValues ...string) []byte {
	event := &tracepb.Span_Event{Name: "event"}
	for pair := range slices.Chunk(keysAndValues, 2) {
		event.Attributes = append(event.Attributes, &commonpb.KeyValue{
			Key: pair[0], Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: pair[1]}},
		})
	}
	data, _ := proto.Marshal(&tracepb.Span{Events: []*tracepb.Span_Event{event}})
	return data
}

func TestCompareRanksTheDifferenceFirst(t *testing.T) {
	testCases := []struct {
		name     string
		signal   model.Signal
		members  string
		edit     func(record row, random *rand.Rand, isRecent bool)
		expected []string // All differences.
	}{
		{"independent failures", model.Traces, errorSelection, failIf(func(_ row, random *rand.Rand) bool { return random.IntN(9) == 0 }), nil},
		{
			"two equal periods", model.Traces, `"selection":{"start":"-90s"},"baseline":{"start":"-15m","end":"-5m"}`,
			func(row, *rand.Rand, bool) {}, nil,
		},
		{
			"pair of attributes", model.Traces, errorSelection + `,"limit":1`,
			failIf(func(r row, _ *rand.Rand) bool { return r["attr.network"] == "rupay" && r["attr.os"] == "android" }),
			[]string{`attr.network = "rupay" and attr.os = "android"`},
		},
		{
			"host and its pod", model.Traces, errorSelection, failIf(func(r row, _ *rand.Rand) bool { return r["host"] == "host-3" }),
			[]string{`resource.host.name = "host-3" (also resource.k8s.pod.name = "pod-of-host-3")`},
		},
		{
			"one of thousands of values", model.Traces, errorSelection, failIf(func(r row, random *rand.Rand) bool {
				if random.IntN(100) == 0 {
					r["attr.merchant"] = "m77"
				}
				return r["attr.merchant"] == "m77"
			}), []string{`attr.merchant = "m77"`},
		},
		{
			"threshold", model.Traces, errorSelection + `,"limit":1`,
			failIf(func(r row, _ *rand.Rand) bool { return r["attr.amount"].(int) >= 9000 }), []string{`attr.amount >= 9000`},
		},
		{
			"missing attribute", model.Traces, errorSelection, failIf(func(r row, random *rand.Rand) bool {
				if random.IntN(10) == 0 {
					delete(r, "attr.os")
				}
				return r["attr.os"] == nil
			}), []string{`attr.os not exists`},
		},
		{
			"feature flag of an event", model.Traces, errorSelection, failIf(func(r row, random *rand.Rand) bool {
				variant := 1 + random.IntN(2)
				r["extra"] = encodeEvent("feature_flag.key", "risk", "feature_flag.result.variant", fmt.Sprint("v", variant))
				return variant == 2 && random.IntN(5) == 0
			}), []string{`feature_flag.risk = "v2"`},
		},
		{
			"new and vanished templates", model.Logs, `"selection":{"start":"-90s"}`, func(r row, random *rand.Rand, isRecent bool) {
				if r["body"] = "payment accepted"; random.IntN(5) == 0 {
					r["body"] = map[bool]string{true: "pool is exhausted", false: "cache was hit"}[isRecent]
				}
			}, []string{`template = "cache was hit"`, `template = "pool is exhausted"`},
		},
		{
			"member of a structured body", model.Logs, `"selection":{"filter":[{"field":"severity","op":">=","value":"error"}]}`,
			func(r row, random *rand.Rand, _ bool) {
				issuer := random.IntN(8)
				if r["body"] = map[string]any{"message": "done", "card": map[string]any{"issuer": issuer}}; issuer == 5 {
					r["severity_text"] = "ERROR"
				}
			}, []string{`body.card.issuer = 5`},
		},
	}
	for seed, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			rows := generateRows(uint64(seed), testCase.edit)
			result, err := compareRows(t, testCase.signal, rows, len(rows), testCase.members)
			if err != nil {
				t.Fatal(err)
			}
			var actual []string
			for _, difference := range result.Differences {
				difference.Filter = slices.SortedFunc(slices.Values(difference.Filter), func(a, b client.Filter) int {
					return strings.Compare(a.Field, b.Field)
				})
				actual = append(actual, difference.FormatConditions())
			}
			if slices.Sort(actual); !slices.Equal(actual, testCase.expected) {
				t.Errorf("differences=%q, expected %q", actual, testCase.expected)
			}
			if other, err := compareRows(t, testCase.signal, rows, 700, testCase.members); !reflect.DeepEqual(other, result) {
				t.Errorf("smaller blocks give result=%+v and error=%v, expected %+v", other, err, result)
			}
		})
	}
}

func TestBaselineExcludesTheSelection(t *testing.T) {
	var expected client.Difference
	var selectionCount, baselineCount int64
	rows := generateRows(1, func(r row, _ *rand.Rand, _ bool) {
		age, matchCount := time.Duration(int64(testNow)-r["time"].(int64)), int64(0)
		if r["attr.os"] == "ios" {
			r["attr.app"], matchCount = "new", 1
		}
		if age <= 10*time.Minute && r["attr.os"] == "ios" {
			selectionCount, expected.SelectionCount = selectionCount+1, expected.SelectionCount+matchCount
		} else if age > 5*time.Minute && r["attr.network"] == "visa" {
			baselineCount, expected.BaselineCount = baselineCount+1, expected.BaselineCount+matchCount
		}
	})
	result, err := compareRows(t, model.Traces, rows, 2000,
		`"start":"-15m","selection":{"start":"-10m","filter":[{"field":"attr.os","op":"=","value":"ios"}]},`+
			`"baseline":{"end":"-5m","filter":[{"field":"attr.network","op":"=","value":"visa"}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if first := result.Differences[0]; result.Selection.Count != selectionCount || result.Baseline.Count != baselineCount ||
		first.SelectionCount != expected.SelectionCount || first.BaselineCount != expected.BaselineCount {
		t.Errorf("result=%+v, expected counts of %d and %d, and %+v", result, selectionCount, baselineCount, expected)
	}
}

func TestRedundantServersCountInOneWay(t *testing.T) {
	var rows []row
	for ageSeconds := 15; ageSeconds <= 600; ageSeconds += 15 {
		for index := range 40 {
			code, replica := []string{"200", "500"}[index/2%2], []string{"a", "b"}[index%2]
			if (code == "200" || ageSeconds <= 300) && (replica == "b" || ageSeconds > 150) { // Server a stops.
				rows = append(rows, row{
					"time": int64(testNow) - int64(ageSeconds)*1e9, "name": "m", "value": 1, "attr.pod": index / 4,
					"attr.code": code, "attr.prometheus_replica": replica,
				})
			}
		}
	}
	result, err := compareRows(t, model.Metrics, rows, 2000,
		`"selection":{"start":"-5m"},"baseline":{"start":"-10m","end":"-5m"}`)
	if err != nil || len(result.Differences) != 1 || result.Selection.Count != 400 ||
		result.Differences[0].SelectionCount != 200 {
		t.Errorf("result=%+v err=%v, expected only the code, with 200 of 400 points", result, err)
	}
	result, err = compareRows(t, model.Metrics, rows, 2000,
		`"start":"-10m","selection":{"filter":[{"field":"attr.prometheus_replica","op":"=","value":"b"}]}`)
	if err != nil || result.Selection.Count != 600 || result.Baseline.Count != 400 {
		t.Errorf("result=%+v err=%v, expected 600 points of b and 400 of a", result, err)
	}
}

func TestInvalidRequestNamesTheCause(t *testing.T) {
	for members, expected := range map[string]string{
		`"start":"-5m"`:                                                        "the selection has every record",
		errorSelection + `,"limit":51`:                                         "limit=51",
		`"selection":{"start":"yesterday-ish"}`:                                "yesterday-ish",
		`"baseline":{"end":"-1h"}`:                                             "the baseline's end",
		`"selection":{"start":"-1m","end":"-2m"}`:                              "the selection's end",
		`"selection":{"filter":[{"field":"stauts","op":"=","value":"error"}]}`: `field="stauts"`,
	} {
		_, err := compareRows(t, model.Traces, nil, 1, members)
		if !model.HasCode(err, model.CodeInvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("request=%s has error=%v, expected one with %q", members, err, expected)
		}
	}
}
