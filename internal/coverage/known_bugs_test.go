package coverage

import (
	"fmt"
	"testing"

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

// A gateway without X-Source-Id goes on carrying another host of the service.
func TestSpreadOriginOfDeclaringGatewaysEndsBesideAnAnonymousOne(t *testing.T) {
	cluster := newSenderCluster(t, append(newDeclaringGateways(), newRelayed("b", model.Logs, 0, endOfTests)))
	cluster.transferOrigins(getTime(1950))
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2100)), "ledger")[0]; !coverage.Complete {
		violation = fmt.Errorf("coverage=%+v waits for a host whose gateways both declare watermarks", coverage)
	}
	knownbugtest.ExpectFailure(t, "spread_origins_of_several_gateways_stay_silent", violation)
}

// The scrape arrives by OTLP, or before cluster version 4, so its origin does not differ from that of a new process.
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

// The gateway has never sent without watermarks, so it does not differ from the agent of a host's replacement.
func TestNewDeclaringGatewaySucceedsNoStalledHost(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a", model.Logs, 0, 1900), newDeclaring("gateway", model.Logs, 1915, endOfTests),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; coverage.Complete {
		violation = fmt.Errorf("coverage=%+v does not wait for the stalled host", coverage)
	}
	knownbugtest.ExpectFailure(t, "new_gateway_replaces_stalled_host", violation)
}

// The former target ended before cluster version 4, which records the protocol.
func TestTargetThatWasReplacedBeforeTheUpgradeKeepsItsSuccessor(t *testing.T) {
	cluster := newSenderCluster(t, []sender{
		newRelayed("a:9100", model.Metrics, 0, 1900),
		newRelayed("b:9100", model.Metrics, 1890, endOfTests).with(func(s *sender) { s.isRemoteWrite = true }),
	})
	var violation error
	if coverage := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")[0]; !coverage.Complete {
		violation = fmt.Errorf("coverage=%+v waits for the replaced target", coverage)
	}
	knownbugtest.ExpectFailure(t, "finalize_revives_replaced_targets", violation)
}

// The source has carried only its own new process without a watermark.
func TestNewInstanceWithALateFirstWatermarkIsASuccessor(t *testing.T) {
	carried := sender{
		host: "b", process: "/7", signal: model.Logs, first: 1880, last: 1880, interval: 5, gateway: "new", source: "new",
	}
	declaring := newDeclaring("new", model.Logs, 1885, endOfTests).with(func(s *sender) { s.session = "declared" })
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 1900), carried, declaring})
	var violation error
	coverages := getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2130)), "ledger")
	if !coverages[0].Complete {
		violation = fmt.Errorf("coverage=%+v waits for the replaced host", coverages[0])
	}
	knownbugtest.ExpectFailure(t, "late_first_watermark_is_no_successor", violation)
}
