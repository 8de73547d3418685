package component

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestIsNamedBy(t *testing.T) {
	newDatabase := func(name string) Component { return Component{Name: name, Kind: semconv.PeerDatabase} }
	for _, testCase := range []struct {
		component  Component
		key, value string
		expected   bool
	}{
		{newDatabase("Ledger.db.internal."), "host.name", "ledger", true},
		{newDatabase("ledger.db.internal"), "service.name", "ledger", false},
		{newDatabase("ledger-db:5432"), "service.instance.id", "tcp://ledger-db:9187/metrics", true},
		{newDatabase("10.0.0.7"), "host.name", "ip-10-0-0-7.ec2.internal", true},
		{newDatabase("10.0.0.7"), "k8s.pod.ip", "10.0.0.71", false},
		{newDatabase("redis-master.data.svc"), "k8s.pod.name", "redis-0", true},
		{newDatabase("redis-1"), "k8s.pod.name", "redis-0", false},
		{newDatabase("postgresql"), "service.name", "postgres-exporter", true},
		{Component{Name: "api.bank.com", Kind: semconv.PeerAddress}, "host.name", "api", false},
		{Component{Name: "node-1", IsMachine: true}, "service.instance.id", "node-10:9100", false},
	} {
		if actual := testCase.component.isNamedBy(testCase.key, testCase.value); actual != testCase.expected {
			t.Errorf("name=%q: isNamedBy(%q, %q) = %t", testCase.component.Name, testCase.key, testCase.value, actual)
		}
	}
}

func TestListMentions(t *testing.T) {
	for text, expected := range map[string][]string{
		"GET https://pay.bank.xyz/v1 failed":                   {"pay.bank.xyz"},
		"dial rates.prod.svc.cluster.local:80: refused":        {"rates"},
		"timeout provider=northbank order.id=7":                {"northbank"},
		"java.net.SocketTimeoutException at client.py line 12": nil,
	} {
		if actual := listMentions(text, func(name string) bool { return name == "rates" }, false); !slices.Equal(actual, expected) {
			t.Errorf("listMentions(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestSelectChangedSeries(t *testing.T) {
	const minute = int64(time.Minute)
	windows := callgraph.Windows{
		Baseline: model.TimeRange{End: 8 * minute}, Current: model.TimeRange{Start: 8 * minute, End: 12 * minute},
	}
	var rows []query.Row
	for name, values := range map[string][12]float64{
		"steady_counter": {60, 120, 180, 240, 300, 360, 420, 480, 540, 600, 660, 720},
		"faster_counter": {60, 120, 180, 240, 300, 360, 420, 480, 1080, 1680, 2280, 2880},
		"noisy_level":    {1, 9, 2, 8, 1, 2, 9, 1, 8, 9, 8, 9},
		"higher_level":   {4, 4, 4, 4, 4, 4, 4, 4, 12, 12, 12, 12},
	} {
		row := query.Row{Group: []any{"db", name, nil, nil, nil, "sum", "cumulative", nil, nil, nil}}
		for _, value := range values {
			row.Values = append(row.Values, value, value, 1)
		}
		rows = append(rows, row)
	}
	var actual []string
	for _, series := range (Component{}).SelectChangedSeries(ParseSeries(rows, windows), nil) {
		actual = append(actual, fmt.Sprintf("%s %.0f %.0f", series.Name, series.Baseline, series.Current))
	}
	if expected := []string{"faster_counter 1 10", "higher_level 4 12"}; !slices.Equal(actual, expected) {
		t.Errorf("series=%q, expected %q", actual, expected)
	}
}
