package ruler

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// parseCyclicGroups returns groups whose matchers show no separation of their series.
func parseCyclicGroups(t *testing.T, groupCount int) *ruleSet {
	var content strings.Builder
	content.WriteString("groups:\n")
	for index := range groupCount {
		fmt.Fprintf(&content, `- name: svc-%[1]d
  rules:
  - {record: "job:errors", expr: 'sum by (job) (errors{job=~".*svc-%[1]d-.*"})'}
  - {alert: Errors, expr: 'job:errors{job=~".*svc-%[1]d-.*"} > 0'}
`, index)
	}
	return parseRuleSet(t, time.Unix(1e9, 0), content.String())
}

func TestGroupAwaitsAnEpochOnlyForSamplesThatItSelects(t *testing.T) {
	const sealedIndex = 10
	set, now := parseCyclicGroups(t, 2), time.Unix(1e9, 0)
	buildSamples := func(job string) []byte {
		samples, err := encodeSamples(promql.Vector{{Metric: labels.FromStrings(nameLabel, "job:errors", jobLabel, job)}})
		if err != nil {
			t.Fatal(err)
		}
		return samples
	}
	other := &groupState{Rules: []ruleState{{Samples: buildSamples("svc-1-a")}}}
	selected := &groupState{Rules: []ruleState{{Samples: buildSamples("svc-1-svc-0-a")}}}
	for _, testCase := range []struct {
		name                 string
		state                *groupState
		previousIndex, index uint64
		isPending, isOver    bool
	}{
		{"other series", other, sealedIndex, sealedIndex + 1, false, true},
		{"selected series", selected, sealedIndex, sealedIndex + 1, false, false},
		{"sealed selected series", selected, sealedIndex - 1, sealedIndex, false, true},
		{"selected stale marker", &groupState{StaleMarkers: selected.Rules[0].Samples}, sealedIndex, sealedIndex + 1, false, false},
		{"two unsealed evaluations", other, sealedIndex + 1, sealedIndex + 2, false, false},
		{"loaded state", nil, 0, sealedIndex + 1, false, false},
		{"pending evaluation", other, sealedIndex - 1, sealedIndex, true, false},
	} {
		current := &progress{
			next: now, advancedAt: now, storedState: testCase.state,
			previousPosition: model.LogPosition{Index: testCase.previousIndex}, position: model.LogPosition{Index: testCase.index},
		}
		if testCase.isPending {
			current.next = now.Add(-time.Second)
		}
		wait := inputWait{group: set.groups[0], time: now, deadline: now}
		result := inputs{snapshot: catalog.Snapshot{Epoch: &catalog.Epoch{Cuts: []uint64{sealedIndex}}}}
		if isOver := wait.checkResults(&result, set.groups[1], current, now); isOver != testCase.isOver {
			t.Errorf("%s: is_over=%t", testCase.name, isOver)
		}
	}
}

func TestGroupIsWokenByTheLastPendingUpstreamGroup(t *testing.T) {
	set, now := parseCyclicGroups(t, 4), time.Unix(1e9, 0)
	runners := &tenantRunners{byKey: map[string]*runner{}}
	service := &Service{tenants: map[string]*tenantRunners{"": runners}}
	for index, offset := range []time.Duration{0, -2 * time.Second, -time.Second, time.Second} {
		running := &runner{Service: service, tenant: runners}
		running.progress.Store(&progress{next: now.Add(offset), advancedAt: now, nextChanged: make(chan struct{})})
		runners.byKey[set.groups[index].key] = running
	}
	wait := inputWait{Service: service, group: set.groups[0], time: now, deadline: now}
	if pending := wait.findPendingUpstream(pendingUpstream{}, now.Add(upstreamTimeout)); pending.source != nil {
		t.Errorf("pending=%+v after upstreamTimeout", pending)
	}
	var pending pendingUpstream
	for _, index := range []int{2, 1} {
		source := runners.byKey[set.groups[index].key]
		if pending = wait.findPendingUpstream(pending, now); pending.progress != source.progress.Load() {
			t.Fatalf("pending=%+v, expected that of index=%d", pending, index)
		}
		for _, delay := range []time.Duration{0, time.Minute} {
			source.updateProgress(func(next *progress) { next.next = next.next.Add(delay) })
			isClosed := false
			select {
			case <-pending.progress.nextChanged:
				isClosed = true
			default:
			}
			if isClosed != (delay > 0) {
				t.Errorf("index=%d delay=%s: is_closed=%t", index, delay, isClosed)
			}
		}
	}
	if pending = wait.findPendingUpstream(pending, now); pending.source != nil {
		t.Errorf("pending=%+v after all earlier evaluations", pending)
	}
}

func TestMemoryOfCyclicGroupsIsBelowOneWordPerPair(t *testing.T) {
	const groupCount = 1000
	measureHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The first one leaves the contents of pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	files := parseCyclicGroups(t, groupCount).files
	initialBytes := measureHeapBytes()
	set := newRuleSet(files, time.Minute)
	if addedBytes := measureHeapBytes() - initialBytes; addedBytes > 8*groupCount*groupCount {
		t.Errorf("added_bytes=%d for group_count=%d", addedBytes, groupCount)
	}
	if first, last := set.groups[0], set.groups[groupCount-1]; last.placementKey != first.key {
		t.Errorf("placement_key=%q, expected %q", last.placementKey, first.key)
	}
}
