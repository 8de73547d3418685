package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestHasShiftedTraffic(t *testing.T) {
	newInstance := func(host string, requestCounts ...int64) summary.Instance {
		instance := summary.Instance{Host: host, EndCell: len(requestCounts)}
		for _, count := range requestCounts {
			instance.Cells = append(instance.Cells, summary.InstanceCell{RequestCount: count})
		}
		return instance
	}
	stoppedInstance := newInstance("stopped", 100, 100, 100, 100, 100, 50)
	loadedInstance := newInstance("peer", 100, 100, 100, 100, 100, 150, 200, 200, 200, 200)
	steady := newInstance("peer", 100, 100, 100, 100, 100, 100, 100, 100, 100, 100)
	noisy := newInstance("peer", 5000, 5400, 4600, 5200, 4800, 5000, 5300, 4700, 5200, 4800)
	testCases := []struct {
		name, silentHost string
		peer             summary.Instance
		endTime          int64
		expected         bool
	}{
		{"scale-down", "stopped", loadedInstance, 10 * minute, true},
		{"host cut off", "stopped", steady, 10 * minute, false},
		{"host cut off for hours", "stopped", steady, 5 * hour, false},
		{"recent fall within the noise", "stopped", noisy, 10 * minute, false},
		{"old fall within the noise", "stopped", noisy, 5 * hour, true},
		{"one signal of a running host is silent", "peer", loadedInstance, 10 * minute, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			stops := instanceStops{Hosts: []string{testCase.silentHost}, EndTime: testCase.endTime}
			instances := []summary.Instance{stoppedInstance, testCase.peer}
			actual := stops.hasShiftedTraffic(instances, model.TimeRange{End: 10 * minute}, minute)
			if actual != testCase.expected {
				t.Errorf("hasShiftedTraffic() = %t, expected %t", actual, testCase.expected)
			}
			stops.IsStrict = true
			actual = stops.hasShiftedTraffic(instances, model.TimeRange{End: 10 * minute}, minute)
			if expected := testCase.expected && testCase.endTime < longSilenceNanos; actual != expected {
				t.Errorf("hasShiftedTraffic() = %t with IsStrict, expected %t", actual, expected)
			}
		})
	}
}
