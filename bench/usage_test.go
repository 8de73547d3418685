package main

import (
	"fmt"
	"testing"
	"time"
)

// newNodeSample returns the counters of a machine whose node has used userSeconds of it.
func newNodeSample(host string, seconds int64, userSeconds, busySeconds, idleSeconds float64) nodeSample {
	return nodeSample{host, time.Unix(seconds, 0), parseMetrics(fmt.Appendf(nil, `# TYPE %[1]s counter
%[1]s{mode="user"} %[3]g
# TYPE %[2]s counter
%[2]s{mode="busy"} %[4]g
%[2]s{mode="idle"} %[5]g
# TYPE %[6]s counter
%[6]s{direction="write"} %[7]d
`, processCPUMetric, machineCPUMetric, userSeconds, busySeconds, idleSeconds, machineDiskMetric, 100*seconds))}
}

func TestNodesOfOneHostShareItsMachine(t *testing.T) {
	before := clusterSample{newNodeSample("a", 0, 0, 0, 0), newNodeSample("a", 0, 0, 0, 0),
		newNodeSample("b", 0, 0, 0, 0)}
	after := clusterSample{newNodeSample("a", 1, 1, 3, 1), newNodeSample("a", 1, 1, 3, 1),
		newNodeSample("b", 1, 1, 1, 3)}
	expected := coreUsage{
		Total: coreSeconds{User: 3, Busy: 4, Idle: 4}, Busiest: coreSeconds{User: 2, Busy: 3, Idle: 1},
		BusiestHost: "a",
	}
	if actual := computeUsage(before, after); actual.Cores != expected || actual.DiskWrittenBytes != 200 {
		t.Errorf("usage=%+v, expected cores=%+v and 200 written bytes", actual, expected)
	}
}

func TestAddedCPUTimeExcludesTheRateBeforeTheRound(t *testing.T) {
	actual := computeAddedCPUSeconds(clusterSample{newNodeSample("a", 0, 10, 0, 0), {}},
		clusterSample{newNodeSample("a", 4, 16, 0, 0), newNodeSample("b", 4, 1, 0, 0)},
		clusterSample{newNodeSample("a", 6, 24, 0, 0), newNodeSample("b", 6, 9, 0, 0)})
	if actual != 5 {
		t.Errorf("added_cpu_seconds=%g, expected 5", actual)
	}
}
