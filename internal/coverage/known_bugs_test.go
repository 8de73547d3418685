package coverage

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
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
