package coverage

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

func TestConcurrentBackfillIsIncompleteWithoutItsFirstRequests(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Logs, 1000, 1500).withReceiveTime(9000),
		newRelayed("a", model.Logs, 1501, 1999).withReceiveTime(9001),
		newRelayed("a", model.Logs, 2000, 2500).withReceiveTime(9000),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(9000)))[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v lacks a request that arrives a second later", coverage)
	}
	knownbugtest.ExpectFailure(t, "recording_is_complete_at_once", violation)
}

// The origin has never been late, and its host delivers other signals on time.
func TestWindowIsIncompleteWithoutAFirstLateRecord(t *testing.T) {
	logs := newRelayed("a", model.Logs, 0, 1500).withInterval(300)
	lateRecord := logs.with(func(s *sender) { s.first, s.last = 1950, 1950 }).withReceiveTime(2200)
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Metrics, 0, endOfTests), logs, lateRecord})
	var violation error
	coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2150)), "ledger")[1]
	if coverage.Complete && !coverage.HasLateRecords {
		violation = fmt.Errorf("coverage=%+v lacks a record that arrives 250 s late", coverage)
	}
	knownbugtest.ExpectFailure(t, "first_late_record_is_no_gap", violation)
}

// The sender retries its one record of the window for longer than a Collector does by default.
func TestWindowIsIncompleteDuringLongRefusals(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Metrics, 0, endOfTests), newRelayed("a", model.Logs, 0, 1800).withInterval(300),
		newRelayed("a", model.Logs, 1995, 1995).withReceiveTime(2700),
	})
	snapshot := cluster.sealEpoch(getTime(1990))
	for second := 2000; second <= 2600; second += 10 {
		snapshot = cluster.commitSeal(catalog.SealCommand{
			WallTime: getTime(second), Refusals: []catalog.RefusalKey{{Tenant: "tenant", Signal: model.Logs}},
		})
	}
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], snapshot, "ledger")[1]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v lacks a batch that has been refused for 10 minutes", coverage)
	}
	knownbugtest.ExpectFailure(t, "refusals_hold_only_five_minutes", violation)
}

// The lost batches of the minutes before the recovery can have had records of any age.
func TestWindowOfALostBackfillIsLost(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests)})
	cluster.sealEpoch(getTime(2010))
	cluster.apply(catalog.Command{Recover: &catalog.RecoverCommand{WallTime: getTime(2010), Shards: []catalog.ShardRecovery{{Shard: 3}}}})
	var violation error
	window := model.TimeRange{Start: getTime(-90_000), End: getTime(-80_000)}
	if loss := cluster.services[0].findLoss(cluster.sealEpoch(getTime(2020)), window); loss.StartTime == 0 {
		violation = fmt.Errorf("loss=%+v a day before the recovery", loss)
	}
	knownbugtest.ExpectFailure(t, "lost_backfill_reads_estimated", violation)
}

func TestWindowIsIncompleteWithoutARunningPodThatHasNeverDelivered(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("ledger-0", model.Traces, 0, endOfTests)})
	cluster.insertFacts(newFact("ledger-0", progress.FactRunning, 0), newFact("ledger-1", progress.FactRunning, 0))
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2200)), "ledger")[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v lacks the records of ledger-1", coverage)
	}
	knownbugtest.ExpectFailure(t, "running_pod_without_records_is_unnoticed", violation)
}

// Lost nodes that reach neither the survivors nor the bucket can acknowledge batches for any time.
func TestWindowLongAfterARecoveryHasItsDoubt(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests)})
	cluster.sealEpoch(getTime(2010))
	cluster.apply(catalog.Command{Recover: &catalog.RecoverCommand{WallTime: getTime(2010), Shards: []catalog.ShardRecovery{{Shard: 3}}}})
	var violation error
	if loss := cluster.services[0].findLoss(cluster.sealEpoch(getTime(2020)), model.TimeRange{Start: getTime(6000), End: getTime(6060)}); !loss.IsPossible {
		violation = fmt.Errorf("loss=%+v over an hour after the recovery", loss)
	}
	knownbugtest.ExpectFailure(t, "lost_nodes_acknowledge_after_recovery", violation)
}

func TestCompleteWindowGainsNoRecordOfANewPodOnAHostWithoutWatermarks(t *testing.T) {
	lateHost := newRelayed("b", model.Logs, 0, endOfTests).with(func(s *sender) { s.service = "tax" }).withDelay(60)
	newPod := newRelayed("b", model.Logs, 1980, endOfTests).withDelay(60)
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, endOfTests), lateHost, newPod})
	cluster.sealEpoch(getTime(2020))
	if actual := cluster.readCoverage(model.Logs, 1700, 2000); actual != "estimated" {
		t.Errorf("coverage=%s without the records of host=%s from second=%d", actual, newPod.host, newPod.first)
	}
}
