package localize

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestNotableServicesFollowEditsAndRemovals(t *testing.T) {
	var scope Scope
	scope.SetFleet([]*detect.Findings{
		{Service: "cart", MinScore: 1, Peers: []summary.Peer{{Name: "tax"}}}, {Service: "idle"}, {Service: "mail"}, {Service: "tax"},
	})
	assertNames := func(subject string, actual []string, expected ...string) {
		t.Helper()
		if !slices.Equal(actual, expected) {
			t.Errorf("%s=%q, expected %q", subject, actual, expected)
		}
	}
	assertNames("notable", scope.SelectNotable(func(*detect.Findings) bool { return true }), "cart")
	scope.AddSymptom(detect.Symptom{Service: "tax"})
	scope.EditFindings("mail").HasDetails = true
	assertNames("examined", scope.ListExamined(), "mail", "tax")
	scope.RemoveServices(func(name string, _ *detect.Findings) bool { return name != "tax" })
	assertNames("remaining", scope.ListExamined(), "tax")
	assertNames("callees", scope.Graph.ListCallees("cart"), "tax")
}
