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

// A pod of ledger has started on host b, whose backlog has its first records.
func TestWindowIsIncompleteBesideALaggingSourceOfAnotherService(t *testing.T) {
	lagging := newDeclaring("b", model.Logs, 0, endOfTests).withDelay(40)
	cluster := newSenderCluster(t, []sender{
		newDeclaring("a", model.Logs, 0, endOfTests), lagging.with(func(s *sender) { s.service = "tax" }),
		lagging.with(func(s *sender) { s.first = 1985 }),
	})
	cluster.sealEpoch(getTime(2010))
	var violation error
	if coverage := cluster.readCoverage(model.Logs, 1700, 2000); isCovered(coverage) {
		violation = fmt.Errorf("coverage=%s lacks the records of host b", coverage)
	}
	knownbugtest.ExpectFailure(t, "complete_window_ignores_lagging_source", violation)
}

func TestLateSourceLagsAfterAnEmptyBatch(t *testing.T) {
	records := newDeclaring("a", model.Logs, 0, 1950).withDelay(45)
	cluster := newSenderCluster(t, []sender{records, records.with(func(s *sender) { s.first, s.last, s.isHeartbeat = 1960, 1960, true })})
	cluster.sealEpoch(getTime(2010))
	var violation error
	if page := listOrigins(t, cluster.services[0]); page.Counts["lagging"] != 1 {
		violation = fmt.Errorf("counts=%v, expected one lagging origin", page.Counts)
	}
	knownbugtest.ExpectFailure(t, "late_source_is_current_after_empty_batch", violation)
}

func TestWindowsAfterAnEndAreCovered(t *testing.T) {
	newProcess := func(process string, first, last int) sender {
		return newRelayed("ledger-0", model.Traces, first, last).with(func(s *sender) { s.process = process })
	}
	for bugName, testCase := range map[string]struct {
		senders []sender
		facts   []progress.Fact
	}{
		"pod_deleted_during_failed_scrapes_never_ends": {[]sender{newProcess("", 0, 1900)}, []progress.Fact{
			newFact("ledger-0"+"target-1", progress.FactUnlisted, 1850), newScrape("target-1", 2190),
		}},
		"fact_before_first_batch_ends_no_stream": {
			[]sender{newDeclaring("ledger-0", model.Traces, 1890, 1900).withReceiveTime(1910)},
			[]progress.Fact{newFact("ledger-0", progress.FactEnded, 1900)},
		},
		"reused_name_makes_former_instance_late": {
			[]sender{newProcess("/old", 0, 1900), newProcess("/new", 1920, 2050)},
			[]progress.Fact{newFact("ledger-0", progress.FactEnded, 1900), newFact("ledger-0", progress.FactEnded, 2050)},
		},
	} {
		cluster := newSenderCluster(t, testCase.senders)
		cluster.insertFacts(testCase.facts...)
		cluster.sealEpoch(getTime(2300))
		var violation error
		if coverage := cluster.readCoverage(model.Traces, 1950, 2000); !isCovered(coverage) {
			violation = fmt.Errorf("coverage=%s waits for an instance that has ended", coverage)
		}
		knownbugtest.ExpectFailure(t, bugName, violation)
	}
}

func TestStallOfASessionBesideItsSuccessorIsNotCovered(t *testing.T) {
	successor := newDeclaring("a", model.Logs, 1860, endOfTests).with(func(s *sender) { s.session = "new" })
	cluster := newSenderCluster(t, []sender{newDeclaring("a", model.Logs, 0, 1900), successor})
	cluster.sealEpoch(getTime(2200))
	var violation error
	if coverage := cluster.readCoverage(model.Logs, 1950, 2000); isCovered(coverage) {
		violation = fmt.Errorf("coverage=%s lacks the records of the earlier session", coverage)
	}
	knownbugtest.ExpectFailure(t, "overlapping_session_hides_stall", violation)
}

func TestFactAboutAPodOfAnotherNamespaceEndsNothing(t *testing.T) {
	stalled := newRelayed("node", model.Traces, 0, 1900).with(func(s *sender) { s.process = "/production/ledger-0" })
	cluster := newSenderCluster(t, []sender{stalled})
	cluster.insertFacts(newFact("ledger-0", progress.FactObservedEnded, 1905)) // A fact cannot name its namespace.
	cluster.sealEpoch(getTime(2200))
	var violation error
	if coverage := cluster.readCoverage(model.Traces, 1700, 2000); isCovered(coverage) {
		violation = fmt.Errorf("coverage=%s lacks the records of the stalled pod", coverage)
	}
	knownbugtest.ExpectFailure(t, "facts_ignore_namespace", violation)
}
