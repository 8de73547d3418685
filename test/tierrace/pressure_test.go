package tierrace

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

var holdFlag = flag.Duration("hold", 30*time.Second,
	"how long TestPinOnEveryEpoch holds each pin; the load runs 1.5 times as long")

const readerCount = 2

// heldPin is a snapshot and the first result of each kind of read under it.
type heldPin struct {
	client.Snapshot
	mutex   sync.Mutex // Held during a read and during the release.
	results map[string]string
}

// pinSet holds the pins in creation order.
type pinSet struct {
	mutex           sync.Mutex
	pins            []*heldPin
	comparisonCount map[string]int
}

// TestPinOnEveryEpoch pins every epoch, with disks that cannot hold the superseded parts, and repeats queries and
// investigations under random pins. No read may fail or change, and no disk may exceed its capacity.
// An investigation, an export and a paged query each stay in flight for the whole hold time.
func TestPinOnEveryEpoch(t *testing.T) {
	t.Parallel()
	// Merges supersede about 90 KB per second of the hold time, and two copies of that exceed the five disks.
	capacityBytes := int64(24_000 * holdFlag.Seconds())
	configuration := fmt.Sprintf("tiers: {hot: 1h, warm: 2h, merge_delay: 2s}\ncluster: {flush_interval: 2s}\n"+
		"node: {disk_capacity_bytes: %d}\n", capacityBytes)
	h := startHarness(t, configuration, loadgen.Config{
		Seed: 2, ServiceCount: 4, HostCount: 12, SpansPerSecond: 200, LogsPerSecond: 750, SeriesPerHost: 100,
	})
	long := &longReads{harness: h}
	long.sendColdBaseline(*holdFlag / 4)
	onset := time.Now().Add(*holdFlag / 4)
	incident, err := h.fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: loadgen.ScenarioBadHost, Onset: model.Time(onset.UnixNano()), AffectsAllSignals: true,
	})
	requireSuccess(t, err)
	stopLoad := h.startLoad(incident)
	set := &pinSet{comparisonCount: map[string]int{}}
	endTime := time.Now().Add(*holdFlag * 3 / 2)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		current := client.Window{Start: onset, End: onset.Add(*holdFlag / 5)}
		time.Sleep(time.Until(current.End.Add(*holdFlag / 20)))
		if err := long.compareReads(current, *holdFlag); err != nil {
			t.Errorf("long reads: %v", err)
		}
	})
	for range readerCount {
		group.Go(func() {
			for ; time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
				if pin := set.choosePin(); pin != nil {
					set.compareReads(h, pin)
				}
			}
		})
	}

	var firstEpoch, lastEpoch, pinnedEpochCount uint64
	var maxDiskBytes, maxSupersededBytes int64
	for ; time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		current := h.getStatus()
		maxSupersededBytes = max(maxSupersededBytes, current.SupersededBytes)
		for _, node := range h.cluster.Nodes {
			maxDiskBytes = max(maxDiskBytes, measurePartBytes(node.DataDirectory))
		}
		if current.Epoch == lastEpoch {
			continue
		}
		snapshot, err := h.client.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		if firstEpoch == 0 {
			firstEpoch = snapshot.Epoch
		}
		lastEpoch = snapshot.Epoch
		pinnedEpochCount++
		pin := &heldPin{Snapshot: snapshot, results: map[string]string{}}
		set.mutex.Lock()
		set.pins = append(set.pins, pin)
		set.mutex.Unlock()
		// Each pin is read when it is new and just before its release, and at random in between.
		group.Go(func() {
			set.compareReads(h, pin)
			time.Sleep(min(*holdFlag, time.Until(endTime)+rand.N(*holdFlag/4)))
			set.compareReads(h, pin)
			set.release(h, pin)
		})
	}
	group.Wait()
	stopLoad()
	h.verifyRecordCounts()

	totalCapacityBytes := capacityBytes * int64(len(h.cluster.Nodes))
	t.Logf(
		"pinned_epochs=%d of %d, comparisons=%v, max_disk_bytes=%d of capacity_bytes=%d, max_superseded_bytes=%d, %s",
		pinnedEpochCount, lastEpoch-firstEpoch+1, set.comparisonCount, maxDiskBytes, capacityBytes,
		maxSupersededBytes, h.getStatus())
	if maxDiskBytes >= capacityBytes {
		t.Errorf("a disk held %d bytes, expected less than capacity_bytes=%d", maxDiskBytes, capacityBytes)
	}
	if 2*maxSupersededBytes <= totalCapacityBytes {
		t.Errorf("two copies of max_superseded_bytes=%d fit in total_capacity_bytes=%d, so the test shows nothing",
			maxSupersededBytes, totalCapacityBytes)
	}
	if *holdFlag > quietPeriod {
		h.waitUntilReclaimed()
	}
}

func (s *pinSet) choosePin() *heldPin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pins) == 0 {
		return nil
	}
	return s.pins[rand.IntN(len(s.pins))]
}

func (s *pinSet) release(h *harness, pin *heldPin) {
	s.mutex.Lock()
	s.pins = slices.DeleteFunc(s.pins, func(otherPin *heldPin) bool { return otherPin == pin })
	s.mutex.Unlock()
	pin.mutex.Lock()
	defer pin.mutex.Unlock()
	pin.results = nil
	if err := h.client.ReleaseSnapshot(h.t.Context(), pin.ID); err != nil {
		h.t.Errorf("release of epoch=%d failed: %v", pin.Epoch, err)
	}
}

func (s *pinSet) compareReads(h *harness, pin *heldPin) {
	pin.mutex.Lock()
	defer pin.mutex.Unlock()
	if pin.results == nil {
		return
	}
	for name, read := range map[string]func(client.Snapshot) (string, error){
		"queries": h.readSnapshot, "investigation": h.investigateSnapshot,
	} {
		result, err := read(pin.Snapshot)
		expected, isRepeat := pin.results[name]
		switch {
		case err != nil:
			h.t.Errorf("%s under epoch=%d failed: %v", name, pin.Epoch, err)
		case !isRepeat:
			pin.results[name] = result
		case result != expected:
			h.t.Errorf("%s under epoch=%d returned %s, expected %s", name, pin.Epoch, result, expected)
		default:
			s.mutex.Lock()
			s.comparisonCount[name]++
			s.mutex.Unlock()
		}
	}
}

// investigateSnapshot investigates the snapshot's newest data.
func (h *harness) investigateSnapshot(snapshot client.Snapshot) (string, error) {
	middle := snapshot.SealedAt.Add(-*holdFlag / 2)
	return h.runInvestigation(client.InvestigationRequest{
		Snapshot: snapshot.ID,
		Current:  client.Window{Start: middle, End: snapshot.SealedAt},
		Baseline: client.Window{Start: middle.Add(-*holdFlag), End: middle},
	})
}

// runInvestigation returns the result without its ID.
func (h *harness) runInvestigation(request client.InvestigationRequest) (string, error) {
	result, err := h.readers[rand.IntN(len(h.readers))].Investigate(h.t.Context(), request)
	if err != nil {
		return "", err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(result.Body, &fields); err != nil {
		return "", err
	}
	delete(fields, "id")
	data, err := json.Marshal(fields)
	return string(data), err
}
