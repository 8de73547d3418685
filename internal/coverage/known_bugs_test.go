package coverage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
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

// A gateway without X-Source-Id goes on carrying another host of the service. Host a was first carried before cluster
// version 4.
func TestSpreadOriginOfDeclaringGatewaysEndsBesideAnAnonymousOne(t *testing.T) {
	senders := newDeclaringGateways()
	senders[1].isBeforeVersion040 = true
	cluster := newSenderCluster(t, append(senders, newRelayed("b", model.Logs, 0, endOfTests)))
	cluster.transferOrigins(getTime(1950))
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2100)), "ledger")[0]; !coverage.Complete {
		violation = fmt.Errorf("coverage=%+v waits for a host whose gateways both declare watermarks", coverage)
	}
	knownbugtest.ExpectFailure(t, "spread_origins_of_several_gateways_stay_silent", violation)
}

// The scrape arrives before cluster version 4, so its origin does not differ from that of a new process.
func TestScrapeWithoutTrackedSeriesSucceedsNoStalledInstance(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Metrics, 0, 1900), newRelayed("10.0.0.1:9100", model.Metrics, 1800, endOfTests),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v does not wait for the stalled host", coverage)
	}
	knownbugtest.ExpectFailure(t, "new_scrape_replaces_stalled_instance", violation)
}

// The batches are those of a restart.
func TestNewProcessOfItsHostSucceedsNoStalledSession(t *testing.T) {
	newSession := func(session string, first, last int) sender {
		return newDeclaring("a", model.Logs, first, last).with(func(s *sender) { s.session, s.isAnonymous = session, true })
	}
	cluster := newSenderCluster(t, []sender{newSession("stalled", 0, 1900), newSession("new", 1910, endOfTests)})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v does not wait for the stalled session", coverage)
	}
	knownbugtest.ExpectFailure(t, "new_process_replaces_stalled_session", violation)
}

// The origins are those of a host that stalls as the remote write of its metrics begins under another name.
func TestRolloutFromOTLPToRemoteWriteHasASuccessor(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Metrics, 0, 1900),
		newRelayed("b", model.Metrics, 1890, endOfTests).with(func(s *sender) { s.isRemoteWrite = true }),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; !coverage.Complete {
		violation = fmt.Errorf("coverage=%+v waits for the replaced host", coverage)
	}
	knownbugtest.ExpectFailure(t, "change_of_metrics_protocol_stays_silent", violation)
}

func TestStallBesideANewInstanceIsVerifiedAfter15Minutes(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Traces, 0, 1900), newRelayed("b", model.Traces, 1890, endOfTests)})
	var violation error
	coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2900)), "ledger")[0]
	if coverage.Complete && coverage.ReplacedTimes.IsEmpty() {
		violation = fmt.Errorf("coverage=%+v has no stop for an investigation to verify", coverage)
	}
	knownbugtest.ExpectFailure(t, "long_stall_during_scale_out_counts_as_end", violation)
}

// The stream of the gateway began before cluster version 4, which records its hosts.
func TestDeclaringGatewayWithoutTrackedHostsSucceedsNoStalledHost(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Logs, 0, 1900), newDeclaring("gateway", model.Logs, 1915, endOfTests),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v does not wait for the stalled host", coverage)
	}
	knownbugtest.ExpectFailure(t, "new_gateway_replaces_stalled_host", violation)
}

// The gateway has carried host b, but its stream records only that it had several.
func TestHostThatLeavesADeclaringGatewaySucceedsNoStalledHost(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Logs, 0, 1900),
		newDeclaring("gateway", model.Logs, 0, endOfTests).with(func(s *sender) { s.carriedHost = shard.SeveralHosts }),
		newDeclaring("b", model.Logs, 1915, endOfTests).with(func(s *sender) { s.carriedHost = shard.HashHost("b") }),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v does not wait for the stalled host", coverage)
	}
	knownbugtest.ExpectFailure(t, "new_instance_is_no_further_process", violation)
}

func TestStallOfOneOfTwoServersLongBeforeTheUpgradeIsAwaited(t *testing.T) {
	var violation error
	if areMetricsComplete(t,
		newFormerTarget("east", 1700), newFormerTarget("west", 1900), newTarget("a", "west", 1910, endOfTests)) {
		violation = errors.New("the coverage does not wait for the stalled server")
	}
	knownbugtest.ExpectFailure(t, "prometheus_pair_before_finalize_is_one_origin", violation)
}

func TestServerThatIsRenamedDuringTheUpgradeContinuesItsTargets(t *testing.T) {
	var violation error
	if !areMetricsComplete(t, newFormerTarget("east", 1900), newTarget("a", "west", 1910, endOfTests)) {
		violation = errors.New("the coverage waits for the former name of the target")
	}
	knownbugtest.ExpectFailure(t, "target_lags_after_finalize", violation)
}
