package infrastructure

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
)

// newTestTable returns services with podCount pods each, on consecutive nodes. Node n is in zone n%3.
func newTestTable(serviceCount, podCount, nodeCount int, isBad func(service, node int) bool) *Table {
	table := &Table{}
	for service := range serviceCount {
		for pod := range podCount {
			node, current := (service+pod)%nodeCount, changepoint.Sample{Weight: 50}
			if isBad(service, node) {
				current.Sum = 30
			}
			table.AddInstance(fmt.Sprint("service-", service), map[string]string{
				"k8s.pod.name": fmt.Sprint(service, "-", pod), "k8s.node.name": fmt.Sprint("node-", node),
				"cloud.availability_zone": fmt.Sprint("zone-", node%3),
			}, changepoint.Sample{Weight: 50}, current)
		}
	}
	return table
}

func TestFindFaults(t *testing.T) {
	for _, testCase := range []struct {
		name, expected string
		serviceCount   int
		isBad          func(service, node int) bool
	}{
		{"one node", "[node-4]", 12, func(_, node int) bool { return node == 4 }},
		{"two nodes", "[node-1 node-6]", 12, func(_, node int) bool { return node == 1 || node == 6 }},
		{"one zone", "[zone-1]", 12, func(_, node int) bool { return node%3 == 1 }},
		{"one pod", "", 12, func(service, node int) bool { return service == 4 && node == 4 }},
		{"two services", "", 12, func(service, _ int) bool { return service < 2 }},
		{"two pods in one zone", "", 3, func(service, node int) bool { return service != 1 && node%3 == 0 }},
		{"all requests", "", 12, func(_, _ int) bool { return true }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			actual := ""
			if faults := newTestTable(testCase.serviceCount, 3, 9, testCase.isBad).FindFaults(); len(faults) > 0 {
				actual = fmt.Sprint(faults[0].Values)
			}
			if actual != testCase.expected {
				t.Errorf("values=%q, expected %q", actual, testCase.expected)
			}
		})
	}
}

func BenchmarkFindFaults(b *testing.B) {
	for _, size := range [][3]int{{15, 3, 9}, {96, 15, 300}} {
		b.Run(fmt.Sprint("services=", size[0]), func(b *testing.B) {
			table := newTestTable(size[0], size[1], size[2], func(_, node int) bool { return node%3 == 1 })
			for b.Loop() {
				table.FindFaults()
			}
		})
	}
}

func TestFindFaultsBlamesNoLabelOfTheCallersWithoutAControlGroup(t *testing.T) {
	table := &Table{}
	for index := range 6 {
		server, current := fmt.Sprint("server-", index), changepoint.Sample{Sum: float64(index % 2 * 30), Weight: 50}
		g := table.internGroup(Edge{Service: server})
		g.baseline.Weight = 50
		g.addRecords(ends{
			client: table.internInstance(fmt.Sprint("client-", index), map[string]string{"team": fmt.Sprint(index % 2)}),
			server: table.internInstance(server, map[string]string{"team": "2"}),
		}, current)
	}
	if faults := table.FindFaults(); len(faults) > 0 && faults[0].Evidence > 0 {
		t.Errorf("fault=%+v, expected none with positive evidence", faults[0])
	}
}

func TestFindFaultsBlamesNoRegionThatOtherInstancesOnlyOmit(t *testing.T) {
	table := &Table{}
	for index := range 6 {
		attributes, current := map[string]string{"cloud.region": "south"}, changepoint.Sample{Sum: 30, Weight: 50}
		if index == 0 {
			attributes, current.Sum = map[string]string{}, 0
		}
		table.AddInstance(fmt.Sprint("service-", index), attributes, changepoint.Sample{Weight: 50}, current)
	}
	if faults := table.FindFaults(); len(faults) > 0 {
		t.Errorf("fault=%+v, expected none", faults[0])
	}
}
