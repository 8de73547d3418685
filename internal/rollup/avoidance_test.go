package rollup

import (
	"testing"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAvoidedOwnerYieldsOnlyToAUsableStandby(t *testing.T) {
	const owner, standby model.NodeID = 1, 2
	testCases := []struct {
		penalty          avoidance.Penalty
		standbyReadiness readiness
		expected         model.NodeID
	}{
		{avoidance.None, replicaReady, owner},
		{avoidance.Slow, replicaReady, standby},
		{avoidance.Slow, replicaLagging, owner},
		{avoidance.Failing, replicaIncomplete, owner},
		{avoidance.Degraded, replicaLagging, standby},
		{avoidance.Degraded, replicaIncomplete, owner},
		{avoidance.Unreachable, replicaIncomplete, standby},
	}
	for _, testCase := range testCases {
		current := assignment{
			ranks:     &[PartitionCount][]model.Peer{{{ID: owner}, {ID: standby}}},
			penalties: map[model.NodeID]avoidance.Penalty{owner: testCase.penalty},
			reports: map[model.NodeID]readinessReport{
				owner: {Levels: []readiness{replicaReady}}, standby: {Levels: []readiness{testCase.standbyReadiness}},
			},
		}
		if actual := current.findOwner(0).ID; actual != testCase.expected {
			t.Errorf("%+v: findOwner returned node=%s", testCase, actual)
		}
	}
}
