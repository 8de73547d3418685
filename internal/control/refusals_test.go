package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestRefusalOfAnyNodeReachesAnEpoch(t *testing.T) {
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[0].State().GetNewestEpoch() != nil })
	refusedAt := time.Now()
	nodes[2].ReportRefusal("tenant", model.Logs, 0)
	waitUntil(t, "an epoch with the refusal", func() bool {
		_, exists := nodes[0].State().GetNewestEpoch().FindRefusals("tenant", model.Logs)
		return exists
	})
	waitUntil(t, "the end of its reports", func() bool { return len(nodes[2].refusals.listKeys()) == 0 })
	if elapsed := time.Since(refusedAt); elapsed < livenessTimeout {
		t.Errorf("the reports end after elapsed=%s, before a failed leader is replaced", elapsed)
	}
}

func TestOnlyFrequentRefusalsHoldCoverage(t *testing.T) {
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[2].State().GetNewestEpoch() != nil })
	for range 1000 {
		nodes[2].ReportAcceptance("tenant", model.Logs)
	}
	nodes[2].ReportRefusal("tenant", model.Logs, 0)
	isHeld := func() bool {
		_, exists := nodes[0].State().GetNewestEpoch().FindRefusals("tenant", model.Logs)
		return exists
	}
	waitUntil(t, "an epoch with the refusal", func() bool {
		epoch := nodes[0].State().GetNewestEpoch()
		return epoch != nil && epoch.HasRareRefusals("tenant", model.Logs)
	})
	if isHeld() {
		t.Error("1 refusal in 1,001 batches holds the coverage")
	}
	for range 10 {
		nodes[2].ReportRefusal("tenant", model.Logs, 0)
	}
	waitUntil(t, "an epoch that holds the coverage", isHeld)
}

func TestOldBatchesDiluteNoRefusal(t *testing.T) {
	var counter batchCounter
	key, now := catalog.RefusalKey{Tenant: "tenant"}, time.Now()
	for range 1000 {
		counter.addBatch(now, key, false)
	}
	if share := counter.addBatch(now.Add(time.Hour), key, true); share != 1 {
		t.Errorf("share=%g after an hour without batches, expected 1", share)
	}
}

func TestRefusalIsReportedDuringItsRetryAfter(t *testing.T) {
	client := &reporter{catalogAccess: newCatalogAccess(Options{})}
	client.ReportRefusal("tenant", model.Logs, 4*time.Minute)
	client.ReportRefusal("tenant", model.Logs, time.Second)
	client.ReportRefusal("other", model.Logs, time.Second)
	client.refusals.removeKeysBefore(time.Now().Add(time.Minute))
	if keys := client.refusals.listKeys(); len(keys) != 1 || keys[0].Tenant != "tenant" {
		t.Errorf("keys=%+v after a minute, expected only that with retryAfter=4m", keys)
	}
	client.ReportRefusal("tenant", model.Logs, time.Hour)
	if client.refusals.removeKeysBefore(time.Now().Add(maxReportedRetryAfter)); len(client.refusals.listKeys()) > 0 {
		t.Errorf("a refusal with retryAfter=1h is reported for over %s", maxReportedRetryAfter)
	}
}

func TestRefusalsOfManyTenantsCountForNoOther(t *testing.T) {
	const tenantCount = 500
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[0].State().GetNewestEpoch() != nil })
	for index := range tenantCount {
		nodes[index%len(nodes)].ReportRefusal(fmt.Sprint("tenant-", index), model.Logs, 0)
	}
	waitUntil(t, "an epoch with all refusals", func() bool {
		epoch := nodes[0].State().GetNewestEpoch()
		if period, exists := epoch.FindRefusals("other", model.Logs); exists {
			t.Fatalf("a tenant without a refusal has period=%+v", period)
		}
		return len(epoch.Refusals) == tenantCount
	})
}
