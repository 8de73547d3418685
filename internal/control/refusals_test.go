package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRefusalOfAnyNodeReachesAnEpoch(t *testing.T) {
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[0].State().GetNewestEpoch() != nil })
	refusedAt := time.Now()
	nodes[2].ReportRefusal("tenant", model.Logs, 0, 0, 0)
	waitUntil(t, "an epoch with the refusal", func() bool {
		_, exists := nodes[0].State().GetNewestEpoch().FindRefusals("tenant", model.Logs)
		return exists
	})
	waitUntil(t, "the end of its reports", func() bool { return len(nodes[2].refusals.listKeys()) == 0 })
	if elapsed := time.Since(refusedAt); elapsed < livenessTimeout {
		t.Errorf("the reports end after elapsed=%s, before a failed leader is replaced", elapsed)
	}
}

func TestSealHasTheAgeOfARefusedBatch(t *testing.T) {
	if !newLeader(nil, nil).retries.isBlind(time.Now()) {
		t.Error("a new leader takes every refusal for the first of its batch")
	}
	nodes := startCatalog(t)
	waitUntil(t, "a seal with the age of a batch", func() bool {
		nodes[2].ReportRefusal("tenant", model.Logs, 1, 0, 0)
		return slices.ContainsFunc(nodes, func(node *testNode) bool {
			current, _ := node.getLocalLeader()
			if current == nil {
				return false
			}
			current.mutex.Lock()
			current.retries.blindAt = time.Time{}
			current.mutex.Unlock()
			seal := current.buildSeal()
			return seal != nil && len(seal.RefusalAges) == 1 && seal.RefusalAges[0].Age > 0
		})
	})
}

func TestRefusalIsReportedDuringItsRetryAfter(t *testing.T) {
	var client Client
	client.ReportRefusal("tenant", model.Logs, 0, 4*time.Minute, 0)
	client.ReportRefusal("tenant", model.Logs, 0, time.Second, 0)
	client.ReportRefusal("other", model.Logs, 0, time.Second, 0)
	client.refusals.removeKeysBefore(time.Now().Add(time.Minute))
	if keys := client.refusals.listKeys(); len(keys) != 1 || keys[0].Tenant != "tenant" {
		t.Errorf("keys=%+v after a minute, expected only that with retryAfter=4m", keys)
	}
	client.ReportRefusal("tenant", model.Logs, 1, time.Hour, time.Hour)
	if !slices.ContainsFunc(client.refusals.listBatches(), func(batch refusedBatch) bool {
		return batch.BurstDuration == maxBurstDuration
	}) {
		t.Errorf("batches=%+v, expected one with burst_duration=%s", client.refusals.listBatches(), maxBurstDuration)
	}
	if client.refusals.removeKeysBefore(time.Now().Add(maxReportedRetryAfter)); len(client.refusals.listKeys()) > 0 {
		t.Errorf("a refusal with retryAfter=1h is reported for over %s", maxReportedRetryAfter)
	}
}

func TestRefusalsOfManyTenantsCountForNoOther(t *testing.T) {
	const tenantCount = 500
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[0].State().GetNewestEpoch() != nil })
	for index := range tenantCount {
		nodes[index%len(nodes)].ReportRefusal(fmt.Sprint("tenant-", index), model.Logs, 1, 0, 0)
	}
	waitUntil(t, "an epoch with all refusals", func() bool {
		epoch := nodes[0].State().GetNewestEpoch()
		if period, exists := epoch.FindRefusals("other", model.Logs); exists {
			t.Fatalf("a tenant without a refusal has period=%+v", period)
		}
		return len(epoch.Refusals) == tenantCount
	})
}

func TestDeliveryReachesTheLeaderOnlyDuringRefusals(t *testing.T) {
	nodes := startCatalog(t)
	waitUntil(t, "the delivery of a refused tenant on the leader", func() bool {
		nodes[2].refusals.addKeys(time.Now(), catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs})
		nodes[2].ReportDelivery("other", model.Logs, time.Minute)
		nodes[2].ReportDelivery("tenant", model.Logs, time.Minute)
		return slices.ContainsFunc(nodes, func(node *testNode) bool {
			current, _ := node.getLocalLeader()
			if current == nil {
				return false
			}
			ages := current.retries.deliveries.listAges(time.Now())
			return len(ages) == 1 && ages[0].Key.Tenant == "tenant" && ages[0].Age >= time.Minute
		})
	})
}
