package control

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRefusalAgeIsThatOfTheOldestRetriedBatch(t *testing.T) {
	const lastSecond, unknownAge = 200, -1
	key := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}
	retried := refusedBatch{Key: key, Fingerprint: 1}
	testCases := map[string]struct {
		batches     map[int]refusedBatch // By second. Another batch is refused once every 10 s.
		blindSecond int
		expectedAge int
	}{
		"each batch is refused once": {expectedAge: 10},
		"one batch is retried": {
			batches:     map[int]refusedBatch{61: retried, 68: retried, 79: retried, 104: retried, 153: retried},
			expectedAge: 140, // It can have been queued behind the batch of second 60.
		},
		"unseen attempts have lengthened its backoff": {
			batches: map[int]refusedBatch{61: retried, 106: retried, 151: retried, 196: retried}, expectedAge: 140,
		},
		"its last retry has succeeded": {
			batches: map[int]refusedBatch{61: retried, 68: retried, 79: retried, 104: retried}, expectedAge: 10,
		},
		"a batch has no fingerprint":       {batches: map[int]refusedBatch{155: {Key: key}}, expectedAge: unknownAge},
		"a later batch can be its retry":   {batches: map[int]refusedBatch{125: {Key: key}}, expectedAge: unknownAge},
		"its retries have ended":           {batches: map[int]refusedBatch{85: {Key: key}}, expectedAge: 10},
		"too many tenants have refusals":   {batches: map[int]refusedBatch{155: {Fingerprint: 1}}, expectedAge: unknownAge},
		"a retry can predate the election": {blindSecond: 125, expectedAge: unknownAge},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			getTime := func(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }
			epoch := &catalog.Epoch{Refusals: []catalog.Refusals{{Key: key}}}
			var tracker retryTracker
			var ages []catalog.RefusalAge
			for second := range lastSecond + 1 {
				if second > 0 && second == testCase.blindSecond {
					tracker = retryTracker{blindAt: getTime(second)}
				}
				if batch, exists := testCase.batches[second]; exists {
					tracker.addBatches(getTime(second), []refusedBatch{batch})
				} else if second%10 == 0 {
					tracker.addBatches(getTime(second), []refusedBatch{{Key: key, Fingerprint: uint64(1000 + second)}})
				}
				ages = tracker.listAges(getTime(second), epoch)
			}
			actualAge := unknownAge
			if len(ages) > 0 && ages[0].Age <= lastSecond*time.Second {
				actualAge = int(ages[0].Age / time.Second)
			}
			if actualAge != testCase.expectedAge {
				t.Errorf("ages=%+v, expected age_seconds=%d", ages, testCase.expectedAge)
			}
		})
	}
}

func TestRefusalsBeyondTheLimitOfAHeartbeatHaveNoFingerprint(t *testing.T) {
	var client Client
	for fingerprint := range uint64(2 * maxReportedBatches) {
		client.ReportRefusal("tenant", model.Logs, fingerprint+1, 0, 0)
	}
	unidentified := refusedBatch{Key: catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}}
	if _, exists := client.refusals.batchTimes[unidentified]; !exists ||
		len(client.refusals.listBatches()) != maxReportedBatches+1 {
		t.Errorf("batches=%+v, expected %d and one without a fingerprint", client.refusals.listBatches(), maxReportedBatches)
	}
}

func TestRefusalAgeIncludesTheWaitInTheQueueOfASender(t *testing.T) {
	const lastSecond = 200
	key := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}
	testCases := map[string]struct {
		intervalSeconds int   // Between the first refusals of two batches.
		refusalSeconds  []int // Of each batch, since its first.
		burstDuration   time.Duration
		expectedAge     int
	}{
		"one consumer on a slow link":           {20, []int{0}, 12 * time.Second, lastSecond},
		"the burst has refilled in between":     {20, []int{0}, 2 * time.Second, 20},
		"several consumers":                     {1, []int{0}, 0, lastSecond},
		"one consumer with the longest backoff": {8, []int{0}, 0, lastSecond},
		"one consumer with two retries":         {20, []int{0, 7}, 0, lastSecond},
		"the sender has been idle in between":   {10, []int{0}, 0, 20},
	}
	for name, testCase := range testCases {
		startTime, epoch := time.Unix(1_800_000_000, 0), &catalog.Epoch{Refusals: []catalog.Refusals{{Key: key}}}
		var tracker retryTracker
		var ages []catalog.RefusalAge
		for second := range lastSecond + 1 {
			now := startTime.Add(time.Duration(second) * time.Second)
			if second%testCase.intervalSeconds == 0 { // The sender's queue was filled at startTime.
				tracker.deliveries.addAges(now, catalog.RefusalAge{Key: key, Age: now.Sub(startTime)})
			}
			for first := 0; first <= second; first += testCase.intervalSeconds {
				for _, offset := range testCase.refusalSeconds {
					if age := time.Duration(second-first-offset) * time.Second; age >= 0 && age <= livenessTimeout {
						tracker.addBatches(now, []refusedBatch{{key, uint64(first + 1), testCase.burstDuration}})
					}
				}
			}
			ages = tracker.listAges(now, epoch)
		}
		if len(ages) != 1 || ages[0].Age != time.Duration(testCase.expectedAge)*time.Second {
			t.Errorf("%s: ages=%+v, expected age_seconds=%d", name, ages, testCase.expectedAge)
		}
	}
}

// Another batch is refused every 5 s. At each second, a sender delivers records that are 5 s old.
func TestDenseRefusalsAreABacklogOnlyIfOldRecordsArrive(t *testing.T) {
	const lastSecond = 200
	key, startTime := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}, time.Unix(1_800_000_000, 0)
	for name, testCase := range map[string]struct {
		isBacklogDelivered             func(second int) bool
		lastRefusalSecond, expectedAge int
	}{
		"no backlog":                       {func(int) bool { return false }, lastSecond, 25},
		"a backlog is being delivered":     {func(int) bool { return true }, lastSecond, lastSecond},
		"its sender is in backoff":         {func(second int) bool { return second <= 185 }, 185, lastSecond},
		"its delivery is reported late":    {func(second int) bool { return second == 186 }, 185, lastSecond},
		"it is delivered between refusals": {func(second int) bool { return second == 199 }, 185, lastSecond},
		"it has been delivered":            {func(second int) bool { return second <= 100 }, lastSecond, 25},
	} {
		var tracker retryTracker
		var ages []catalog.RefusalAge
		for second := range lastSecond + 1 {
			now := startTime.Add(time.Duration(second) * time.Second)
			tracker.deliveries.addAges(now, catalog.RefusalAge{Key: key, Age: 5 * time.Second})
			if testCase.isBacklogDelivered(second) {
				tracker.deliveries.addAges(now, catalog.RefusalAge{Key: key, Age: now.Sub(startTime)})
			}
			if second%5 == 0 && second <= testCase.lastRefusalSecond {
				tracker.addBatches(now, []refusedBatch{{Key: key, Fingerprint: uint64(second + 1)}})
			}
			ages = tracker.listAges(now, &catalog.Epoch{Refusals: []catalog.Refusals{{Key: key}}})
		}
		if actualAge := int(ages[0].Age / time.Second); actualAge < testCase.expectedAge || actualAge > testCase.expectedAge+5 {
			t.Errorf("%s: age_seconds=%d, expected %d", name, actualAge, testCase.expectedAge)
		}
	}
}

func TestAgesAreUnknownUntilTheRetriesOfAnOutageHaveEnded(t *testing.T) {
	key, startTime := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}, time.Unix(1_800_000_000, 0)
	epoch := &catalog.Epoch{Refusals: []catalog.Refusals{{Key: key}}, Outage: catalog.Outage{End: 1}}
	var tracker retryTracker
	for _, second := range []time.Duration{0, 50, 51} {
		if ages := tracker.listAges(startTime.Add(second*time.Second), epoch); (len(ages) > 0) != (second > 50) {
			t.Errorf("second=%d after the recovery has ages=%+v", second, ages)
		}
		epoch.Outage = catalog.Outage{}
	}
}

func TestBatchBehindADroppedOneInheritsItsAge(t *testing.T) {
	const dropSecond, lastSecond = 100, 200
	key, startTime := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}, time.Unix(1_800_000_000, 0)
	var tracker retryTracker
	var ages []catalog.RefusalAge
	for second := 0; second <= lastSecond; second += 5 {
		now, fingerprint := startTime.Add(time.Duration(second)*time.Second), uint64(1+min(second/dropSecond, 1))
		tracker.addBatches(now, []refusedBatch{{Key: key, Fingerprint: fingerprint}})
		ages = tracker.listAges(now, &catalog.Epoch{Refusals: []catalog.Refusals{{Key: key}}})
	}
	if ages[0].Age != lastSecond*time.Second {
		t.Errorf("age=%s, expected %d s", ages[0].Age, lastSecond)
	}
}

func TestRefusalsOfOneTenantDisplaceNoFingerprintOfAnother(t *testing.T) {
	busyKey := catalog.RefusalKey{Tenant: "busy", Signal: model.Logs}
	key := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}
	now, client, tracker := time.Unix(1_800_000_000, 0), Client{}, retryTracker{}
	for fingerprint := range uint64(2 * maxTrackedBatches) {
		client.ReportRefusal(busyKey.Tenant, model.Logs, fingerprint+1, 0, 0)
		tracker.addBatches(now, []refusedBatch{{Key: busyKey, Fingerprint: fingerprint + 1}})
	}
	client.ReportRefusal(key.Tenant, model.Logs, 1, 0, 0)
	tracker.addBatches(now, client.refusals.listBatches())
	ages := tracker.listAges(now.Add(time.Second), &catalog.Epoch{Refusals: []catalog.Refusals{{Key: busyKey}, {Key: key}}})
	if len(ages) != 2 || ages[0].Age < time.Hour || ages[1].Age != time.Second || len(tracker.batches) > maxTrackedBatches+2 {
		t.Errorf("ages=%+v and batch_count=%d, expected an unknown age and 1s", ages, len(tracker.batches))
	}
	client.refusals.removeKeysBefore(time.Now().Add(time.Hour))
	tracker.listAges(now.Add(time.Hour), nil)
	if len(client.refusals.batchCounts)+len(tracker.batchCounts) > 0 {
		t.Errorf("batch_counts=%v and %v without batches", client.refusals.batchCounts, tracker.batchCounts)
	}
}
