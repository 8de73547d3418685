package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestRefusalOfAnyNodeReachesAnEpoch(t *testing.T) {
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[0].State().GetNewestEpoch() != nil })
	nodes[2].ReportRefusal("tenant", model.Logs)
	waitUntil(t, "an epoch with the refusal", func() bool {
		_, exists := nodes[0].State().GetNewestEpoch().FindRefusals("tenant", model.Logs)
		return exists
	})
	waitUntil(t, "the end of its reports", func() bool { return len(nodes[2].refusals.listKeys()) == 0 })
}
