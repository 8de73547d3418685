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
