package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// testContainer has a use and a limit before and after -600 s. A negative limit has no series.
type testContainer struct {
	name         string
	hosts        []int // Nil selects three.
	uses, limits [2]float64
}

func (c testContainer) listHosts() []int { return selectValue(c.hosts == nil, []int{0, 1, 2}, c.hosts) }

// addContainerMemory adds the memory of containers in MB, with their names in field.
func (d *testTelemetry) addContainerMemory(field string, containers []testContainer) {
	for _, container := range containers {
		for _, index := range container.listHosts() {
			instance := testInstance{service: "payments", index: index}
			if container.name != "" {
				instance.resource = blocktest.Row{field: container.name}
			}
			for seconds := -3600.0; seconds < 0; seconds += 15 {
				phase := selectValue(seconds > -600, 1, 0)
				d.addRow(model.Metrics, instance, seconds, blocktest.Row{
					"name": "container_memory_working_set_bytes", "value": 1e6 * container.uses[phase] * (1 + 0.005*d.Float64()),
				})
				if limit := container.limits[phase]; limit >= 0 {
					d.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "container_spec_memory_limit_bytes", "value": 1e6 * limit})
				}
			}
		}
	}
}

func TestMemoryIsPairedWithTheLimitOfItsContainer(t *testing.T) {
	t.Parallel()
	newContainer := func(name string, oldUse, newUse, oldLimit, newLimit float64, hosts ...int) testContainer {
		return testContainer{name, hosts, [2]float64{oldUse, newUse}, [2]float64{oldLimit, newLimit}}
	}
	server, proxy := newContainer("server", 600, 600, 4000, 4000), newContainer("proxy", 50, 50, 250, 250)
	fullProxy := newContainer("proxy", 50, 245, 250, 250)
	for name, testCase := range map[string]struct {
		containers   []testContainer
		expectedText string // Empty for no cause.
	}{
		"limit of zero":        {[]testContainer{newContainer("server", 600, 690, 0, 0), proxy}, ""},
		"no series of a limit": {[]testContainer{newContainer("server", 150, 240, -1, -1), proxy}, ""},
		"raised limit":         {[]testContainer{newContainer("server", 300, 490, 500, 2000), proxy}, ""},
		"full sidecar":         {[]testContainer{server, fullProxy}, "=proxy} rose from"},
		"sums of pods": {[]testContainer{
			server, fullProxy, newContainer("POD", 1, 1, 0, 0), newContainer("", 651, 846, 4250, 4250),
		}, "=proxy} rose from"},
		"lowered limit": {[]testContainer{newContainer("server", 490, 490, 2000, 500)}, "limit_bytes fell from 2000000000 to 500000000"},
		"full small host": {[]testContainer{
			newContainer("server", 600, 600, 4000, 4000, 0, 1), newContainer("server", 300, 980, 1000, 1000, 2),
		}, "on host payments-2"},
		"growing large host": {[]testContainer{
			newContainer("server", 600, 980, 4000, 4000, 0, 1), newContainer("server", 300, 300, 1000, 1000, 2),
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for field, serviceCount := range map[string]int{"attr.container": 0, "resource.k8s.container.name": 70} {
				data := newTelemetry()
				data.addContainerMemory(field, testCase.containers)
				data.addHealthyServices(serviceCount, -900)
				result := data.analyze(t, Request{})
				expected := selectValue(testCase.expectedText == "", "", "payments resource map[]")
				if strings.HasPrefix(testCase.expectedText, "on host") {
					expected = "payments host map[host.name:payments-2]"
				}
				checkCauses(t, result, expected)
				if len(result.Causes) > 0 && !strings.Contains(result.Causes[0].Summary, testCase.expectedText) {
					t.Errorf("field=%s: summary=%q, expected %q in it", field, result.Causes[0].Summary, testCase.expectedText)
				}
			}
		})
	}
}

func TestCPUTimeIsPairedWithTheLimitOfItsContainer(t *testing.T) {
	t.Parallel()
	for sidecarLimit, expected := range map[float64]string{0.5: "payments resource map[]", 2: ""} {
		data := newTelemetry()
		for container, limit := range []float64{4, sidecarLimit} {
			name, instance := []string{"server", "proxy"}[container], testInstance{service: "payments"}
			data.addCounter(instance, -3600, blocktest.Row{"name": "container_cpu_usage_seconds_total", "attr.container": name},
				func(seconds float64) float64 {
					return selectValue(container == 0, 12.0, selectValue(seconds > -600, 5.0, 1))
				})
			for seconds := -3600.0; seconds < 0; seconds += 30 {
				data.addRow(model.Metrics, instance, seconds, blocktest.Row{
					"name": "kube_pod_container_resource_limits", "attr.resource": "cpu", "attr.container": name, "value": limit,
				})
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

// testPod uses memory from start to end, with a point every 15 s. It has a series of its limit until limitEnd.
type testPod struct {
	start, end, limitEnd float64
	uses                 [2]float64 // Before and after -600 s.
	limit                float64
}

func analyzePods(t *testing.T, useName, limitName string, isOneProcess bool, pods ...testPod) *report.Result {
	t.Helper()
	data := newTelemetry()
	data.addPods(useName, limitName, isOneProcess, pods...)
	return data.analyze(t, Request{})
}

// addPods gives each of pods its own host, unless isOneProcess reports all of them.
func (d *testTelemetry) addPods(useName, limitName string, isOneProcess bool, pods ...testPod) {
	for index, pod := range pods {
		instance := testInstance{service: "payments", index: selectValue(isOneProcess, 0, index)}
		instance.resource = blocktest.Row{"attr.pod": fmt.Sprint("pod-", index)}
		for seconds := pod.start; seconds < pod.end; seconds += 15 {
			use := pod.uses[selectValue(seconds > -600, 1, 0)] * (1 + 0.005*d.Float64())
			if d.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": useName, "value": 1e6 * use}); seconds < pod.limitEnd {
				d.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": limitName, "value": 1e6 * pod.limit})
			}
		}
	}
}

const containerUseName, containerLimitName = "container_memory_working_set_bytes", "container_spec_memory_limit_bytes"

func TestALimitEndsWithItsSeries(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		pods     []testPod
		expected string
	}{
		"removed in place": {[]testPod{{-3600, 0, -900, [2]float64{350, 520}, 500}}, ""},
		"removed by a rollout": {[]testPod{
			{-3600, -330, 0, [2]float64{350, 350}, 500}, {-330, 0, -3600, [2]float64{520, 520}, 0},
		}, ""},
		"new pod without one": {[]testPod{
			{-3600, 0, 0, [2]float64{300, 300}, 500}, {-600, 0, -3600, [2]float64{600, 600}, 0},
		}, ""},
		"late by two minutes": {[]testPod{{-3600, 0, -120, [2]float64{200, 490}, 500}}, "payments resource map[]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCauses(t, analyzePods(t, containerUseName, containerLimitName, false, testCase.pods...), testCase.expected)
		})
	}
}

func TestScrapePhasesDoNotChangeTheShareOfALimit(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{containerUseName, containerLimitName}, {"jvm_memory_used_bytes", "jvm_memory_max_bytes"}} {
		for phase := 1.0; phase < 30; phase += 4 {
			t.Run(fmt.Sprint(names[0], " ", phase), func(t *testing.T) {
				t.Parallel()
				first := testPod{-3600 + phase, 0, 0, [2]float64{400, 400}, 2000}
				second := testPod{-3593 + phase, 0, 0, [2]float64{485, 485}, 500}
				checkCauses(t, analyzePods(t, names[0], names[1], false, first, second), "")
				second.uses[0] = 200
				if result := analyzePods(t, names[0], names[1], false, first, second); len(result.Causes) != 1 && names[0] == containerUseName {
					t.Errorf("a full pod with a lower limit has summary=%q, expected one cause", result.Summary)
				}
				first.uses, first.limit = [2]float64{200, 200}, 500
				if result := analyzePods(t, names[0], names[1], true, first, second); len(result.Causes) != 1 {
					t.Errorf("a full pod with an equal limit has summary=%q, expected one cause", result.Summary)
				}
			})
		}
	}
}

func TestAFirstLimitThatIsFilledIsACause(t *testing.T) {
	t.Parallel()
	for use, expected := range map[float64]string{490: "payments resource map[]", 400: ""} {
		for _, serviceCount := range []int{0, 70} {
			for name, addPods := range map[string]func(*testTelemetry){
				"after a limit of zero": func(data *testTelemetry) {
					data.addContainerMemory("attr.container", []testContainer{{name: "server", uses: [2]float64{use, use}, limits: [2]float64{0, 500}}})
				},
				"after pods without a series": func(data *testTelemetry) {
					data.addPods(containerUseName, containerLimitName, false,
						testPod{-3600, -600, -3600, [2]float64{use, use}, 0}, testPod{-600, 0, 0, [2]float64{use, use}, 500})
				},
			} {
				t.Run(fmt.Sprint(name, " ", use, " ", serviceCount), func(t *testing.T) {
					t.Parallel()
					data := newTelemetry()
					addPods(data)
					data.addHealthyServices(serviceCount, -900)
					result := data.analyze(t, Request{})
					if checkCauses(t, result, expected); len(result.Causes) > 0 && !strings.Contains(result.Causes[0].Summary, containerLimitName) {
						t.Errorf("summary=%q, expected the limit in it", result.Causes[0].Summary)
					}
				})
			}
		}
	}
}

func TestANewExporterOfLimitsIsNoCause(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addContainerMemory("attr.container", []testContainer{{name: "server", uses: [2]float64{490, 490}, limits: [2]float64{-1, 500}}})
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestTheFigureOfAFullPodIsItsOwn(t *testing.T) {
	t.Parallel()
	for _, isOneProcess := range []bool{false, true} {
		result := analyzePods(t, containerUseName, containerLimitName, isOneProcess,
			testPod{-3600, 0, 0, [2]float64{600, 600}, 4000}, testPod{-3600, 0, 0, [2]float64{200, 492}, 500})
		if !strings.Contains(result.Summary, " on pod-1 rose from 20") || !strings.Contains(result.Summary, " to 49") {
			t.Errorf("is_one_process=%t: summary=%q, expected the use of pod-1", isOneProcess, result.Summary)
		}
	}
}

func TestLimitsThatOneNodeExportsArePairedByPod(t *testing.T) {
	t.Parallel()
	for laterUse, expectedCauseCount := range map[float64]int{492: 1, 300: 0} {
		data := newTelemetry()
		for index := range 3 {
			pod := blocktest.Row{"resource.k8s.pod.name": fmt.Sprint("pod-", index)}
			for seconds := -3600.0; seconds < 0; seconds += 15 {
				use := selectValue(index > 0 && seconds > -600, laterUse, 200) * (1 + 0.005*data.Float64())
				data.addRow(model.Metrics, testInstance{service: "payments", index: index, resource: pod}, seconds,
					blocktest.Row{"name": containerUseName, "value": 1e6 * use})
				data.addRow(model.Metrics, testInstance{service: "payments", resource: pod}, seconds,
					blocktest.Row{"name": containerLimitName, "value": 5e8})
			}
		}
		if result := data.analyze(t, Request{}); len(result.Causes) != expectedCauseCount {
			t.Errorf("later_use=%g: summary=%q, expected cause_count=%d", laterUse, result.Summary, expectedCauseCount)
		}
	}
}

func TestAContainerWithoutASeriesOfItsLimitHidesNoOther(t *testing.T) {
	t.Parallel()
	for laterUse, expected := range map[float64]string{492: "payments resource map[]", 300: ""} {
		for _, serviceCount := range []int{0, 70} {
			data := newTelemetry()
			data.addContainerMemory("attr.container", []testContainer{
				{name: "server", uses: [2]float64{250, laterUse}, limits: [2]float64{500, 500}},
				{name: "proxy", uses: [2]float64{600, 600}, limits: [2]float64{-1, -1}},
			})
			data.addHealthyServices(serviceCount, -900)
			checkCauses(t, data.analyze(t, Request{}), expected)
		}
	}
}

func TestAPoolIsComparedWithTheLimitOfItsProcess(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"hikaricp_connections_active", "hikaricp_connections_max"}, {"jvm_memory_used_bytes", "jvm_memory_max_bytes"}} {
		for laterUse, expectedCauseCount := range map[float64]int{49.5: 1, 25: 0} {
			result := analyzePods(t, names[0], names[1], false,
				testPod{-3600, 0, 0, [2]float64{15, laterUse}, 50}, testPod{-3593, 0, 0, [2]float64{60, 60}, 200})
			if len(result.Causes) != expectedCauseCount {
				t.Errorf("name=%s later_use=%g: summary=%q, expected cause_count=%d", names[0], laterUse, result.Summary, expectedCauseCount)
			}
		}
	}
}

func TestOneFullPodIsFoundAtAnyPhaseOfSlowScrapes(t *testing.T) {
	t.Parallel()
	for _, podCount := range []int{2, 6} {
		for phase := 0.0; phase < 60; phase += 10 {
			for laterUse, expectedCauseCount := range map[float64]int{492: 1, 300: 0} {
				data := newTelemetry()
				for index := range podCount {
					instance := testInstance{service: "payments", index: index}
					for seconds := -3600 + phase + float64(index*23%60); seconds < 0; seconds += 60 {
						use := selectValue(index == 0 && seconds > -900, laterUse, 250+10*float64(index)) * (1 + 0.005*data.Float64())
						data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": containerUseName, "value": 1e6 * use})
						data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": containerLimitName, "value": 5e8})
					}
				}
				if result := data.analyzeAt(t, 0, Request{Service: "payments"}); len(result.Causes) != expectedCauseCount {
					t.Errorf("pod_count=%d phase=%g later_use=%g: summary=%q, expected cause_count=%d",
						podCount, phase, laterUse, result.Summary, expectedCauseCount)
				}
			}
		}
	}
}

func TestOnePodAtItsCPULimitIsFound(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		hostCount int
		oldLimit  float64 // Of the pods that end at -400 s, if not 0.
	}{"among those of one exporter": {1, 0}, "after a rollout has lowered the limit": {12, 2}} {
		for laterRate, expectedCauseCount := range map[float64]int{0.49: 1, 0.3: 0} {
			data := newTelemetry()
			for pod := range selectValue(testCase.oldLimit == 0, 6, 12) {
				start, end, limit := selectValue(testCase.oldLimit == 0, -3600.0, -400), 0.0, 0.5
				if pod >= 6 {
					start, end, limit = -3600, -400, testCase.oldLimit
				}
				instance := testInstance{service: "payments", index: pod % testCase.hostCount, resource: blocktest.Row{"attr.pod": fmt.Sprint(pod)}}
				for total, seconds := 0.0, start; seconds < end; seconds += 15 {
					total += 15 * limit * selectValue(pod == 0 && seconds > -400, 2*laterRate, 0.5)
					data.addRow(model.Metrics, instance, seconds, blocktest.Row{
						"name": "container_cpu_usage_seconds_total", "kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": total,
					})
					data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "kube_pod_container_resource_limits", "attr.resource": "cpu", "value": limit})
				}
			}
			if result := data.analyzeAt(t, 0, Request{}); len(result.Causes) != expectedCauseCount {
				t.Errorf("%s, later_rate=%g: summary=%q, expected cause_count=%d", name, laterRate, result.Summary, expectedCauseCount)
			}
		}
	}
}

// analyzeLoweredCPULimit replaces 3 pods by ones with a quarter of their limit, of which the last reaches that. Each series has
// a point every minute, from usePhase or limitPhase seconds after the start of its pod.
func analyzeLoweredCPULimit(t *testing.T, usePhase, limitPhase float64) *report.Result {
	t.Helper()
	data := newTelemetry()
	for pod := range 6 {
		start, end, limit := -3600.0, -500+20*float64(pod%3), 2.0
		if pod >= 3 {
			start, end, limit = end-15, 0, 0.5
		}
		instance := testInstance{service: "payments", index: pod, resource: blocktest.Row{"attr.pod": fmt.Sprint(pod)}}
		for total, seconds := 0.0, start+usePhase; seconds < end; seconds += 60 {
			total += 60 * limit * selectValue(pod == 5 && seconds > -400, 0.985, 0.5)
			data.addRow(model.Metrics, instance, seconds, blocktest.Row{
				"name": "container_cpu_usage_seconds_total", "kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": total,
			})
		}
		for seconds := start + limitPhase; seconds < min(end+30, 0); seconds += 60 {
			data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "kube_pod_container_resource_limits", "attr.resource": "cpu", "value": limit})
		}
	}
	return data.analyzeAt(t, 0, Request{})
}

func TestOnePodAtALoweredCPULimitIsFoundAtAnyPhase(t *testing.T) {
	t.Parallel()
	for _, usePhase := range []float64{0, 10, 30, 50} {
		for _, limitPhase := range []float64{0, 25, 45} {
			checkCauses(t, analyzeLoweredCPULimit(t, usePhase, limitPhase), "payments resource map[]")
		}
	}
}

func TestTheUseBeforeAFirstLimitHidesNoFullPod(t *testing.T) {
	t.Parallel()
	for laterShare, expected := range map[float64]string{0.985: "payments host map[host.name:payments-3]", 0.6: ""} {
		data := newTelemetry()
		for pod := range 4 {
			start, end, instance := -3600.0, -1200+20*float64(pod%2), testInstance{service: "payments", index: pod}
			if pod >= 2 {
				start, end = end-15, 0
			}
			for seconds := start + 25; seconds < end; seconds += 60 {
				use := selectValue(pod < 2, 0.6, 0.5*selectValue(pod == 3 && seconds > -200, laterShare, 0.5))
				data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "container.cpu.usage", "unit": "{cpu}", "value": use})
			}
			for seconds := start; pod >= 2 && seconds < end; seconds += 10 {
				data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "k8s.container.cpu_limit", "unit": "{cpu}", "value": 0.5})
			}
		}
		checkCauses(t, data.analyzeAt(t, 0, Request{Service: "payments"}), expected)
	}
}

// analyzeFirstMemoryLimit replaces 3 pods with oldUseBytes and no limit by ones with a limit, which the last reaches at faultStart.
func analyzeFirstMemoryLimit(t *testing.T, oldUseBytes, faultStart float64) *report.Result {
	t.Helper()
	data := newTelemetry()
	for pod := range 6 {
		start, end, instance := -3600.0, -500+20*float64(pod%3), testInstance{service: "payments", index: pod}
		if pod >= 3 {
			start, end = end-15, 0
		}
		for seconds := start + 7; seconds < end; seconds += 60 {
			use := selectValue(pod < 3, oldUseBytes, selectValue(pod == 5 && seconds > faultStart, 4.92e8+1e4*(faultStart-seconds), 2.6e8))
			if data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": containerUseName, "value": use}); pod >= 3 {
				data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": containerLimitName, "value": 5e8})
			}
		}
	}
	return data.analyzeAt(t, 0, Request{})
}

func TestTheFullPodIsBlamedIfItsUseHasFallenToAFirstLimit(t *testing.T) {
	t.Parallel()
	for _, faultStart := range []float64{-400, -300, -200} {
		checkCauses(t, analyzeFirstMemoryLimit(t, 7e8, faultStart), "payments host map[host.name:payments-5]")
	}
}

func TestAFullPodIsFoundIfItsUseEqualsThatBeforeAFirstLimit(t *testing.T) {
	t.Parallel()
	for oldUseBytes := 5.2e8; oldUseBytes <= 5.4e8; oldUseBytes += 2e6 {
		if result := analyzeFirstMemoryLimit(t, oldUseBytes, -400); len(result.Causes) != 1 {
			t.Errorf("old_use_bytes=%g: summary=%q, expected one cause", oldUseBytes, result.Summary)
		}
	}
}

// At second -1200, 6 pods with a limit replace those without. The kubelets report on them, and 3 have had an old pod.
func TestThePodsThatANodeHadAreNoBaselineOfItsNewOnes(t *testing.T) {
	t.Parallel()
	for firstFullPod, expected := range map[int]string{6: "payments resource map[]", 11: "payments host map[host.name:payments-8]"} {
		data := newTelemetry()
		for pod := range 12 {
			start, end, node := -3600.0, -1200+20*float64(pod%6), testInstance{service: "payments", index: pod}
			if pod >= 6 {
				start, end, node.index = end-15, 0, pod-3
			}
			for seconds := start + 7; seconds < end; seconds += 30 {
				use := selectValue(pod < 6, 7e8, selectValue(pod >= firstFullPod && seconds > -200, 4.92e8, 2.6e8))
				podName := fmt.Sprint("payments-pod-", pod)
				if data.addRow(model.Metrics, node, seconds, blocktest.Row{"name": containerUseName, "attr.pod": podName, "value": use}); pod >= 6 {
					data.addRow(model.Metrics, node, seconds, blocktest.Row{"name": containerLimitName, "attr.pod": podName, "value": 5e8})
				}
			}
		}
		checkCauses(t, data.analyzeAt(t, 0, Request{}), expected)
	}
}
