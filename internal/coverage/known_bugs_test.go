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

func TestFrequentRefusalsOfOtherBatchesDelayCoverageOnlyBriefly(t *testing.T) {
	var refusalSeconds []int
	for second := 1710; second < 2000; second += 15 {
		refusalSeconds = append(refusalSeconds, second)
	}
	var violation error
	if coverage := refuseLogs(t, refusalSeconds, 2000); coverage.CoveredThrough < getTime(1800) {
		violation = fmt.Errorf("coverage=%+v, although the origin has delivered every batch on time", coverage)
	}
	knownbugtest.ExpectFailure(t, "frequent_refusals_delay_investigations", violation)
}
