package ruler

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestKnownBugMovedAndDeletedRuleLeavesNoStaleMarker(t *testing.T) {
	now := time.Unix(1e9, 0)
	renamed := parseRuleSet(t, now, "groups:\n- {name: renamed, rules: [{record: moved, expr: vector(1)}]}\n")
	service := &Service{options: Options{
		Control: control.NewClient(control.Options{Transport: rpctest.NewTransport(t, 1)}),
		PromQL:  promquery.NewEngine(querytest.NewEngine(nil), promquery.Options{}),
	}}
	ctx, request := admission.Start(t.Context(), evaluationClass, "tenant")
	defer request.Finish()
	samples, err := (&evaluation{Service: service, group: renamed.groups[0], time: now}).recordSamples(ctx, renamed.groups[0].Rules[0])
	encodedSamples, encodingErr := encodeSamples(samples)
	if err = errors.Join(err, encodingErr); err != nil {
		t.Fatal(err)
	}
	countMarkers := func(set *ruleSet, removed ruleState) int {
		e := &evaluation{Service: service, group: &group{set: set}, time: now}
		if err := e.endRule(ctx, &groupState{}, removed); err != nil {
			t.Fatal(err)
		}
		return len(e.staleMarkers)
	}
	original, deleted := ruleState{Samples: encodedSamples}, newRuleSet(nil, time.Minute)
	if markerCount := countMarkers(deleted, original); markerCount != 1 {
		t.Fatalf("marker_count=%d for a deletion without a move, expected 1", markerCount)
	}
	// The original group ends while the renamed one exists, which is then deleted before it has samples.
	var violation error
	if countMarkers(renamed, original)+countMarkers(deleted, ruleState{}) == 0 {
		violation = errors.New("neither the original nor the renamed group has written a stale marker")
	}
	knownbugtest.ExpectFailure(t, "moved_and_deleted_rule_leaves_series", violation)
}
