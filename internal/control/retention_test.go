package control

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestCatalogRetainsWhatAnyNodeDoes(t *testing.T) {
	shortPolicy := catalog.RetentionPolicy{Default: model.Day}
	longPolicy := catalog.RetentionPolicy{Default: 396 * model.Day, Grace: model.Week}
	nodes := startConfiguredCatalog(t, func(index int, client *Client) {
		client.options.Retention, client.options.ReplacementDelay = shortPolicy, time.Hour
		if index == catalog.MinVoterCount-1 {
			client.options.Retention = longPolicy
		}
	})
	waitUntil(t, "the policy of the last node", func() bool {
		return nodes[0].State().GetRetention().Current.Equal(longPolicy)
	})
	// A new leader has no report of a node that is down.
	leader := newLeader(nodes[0].replica.Load(), nil)
	if policy := leader.combineRetentions(longPolicy); !policy.Equal(longPolicy) || !nodes[0].HasOtherRetention() {
		t.Errorf("policy=%+v without reports, expected %+v and a reported difference", policy, longPolicy)
	}
	for _, node := range nodes {
		leader.heartbeats[node.Self().ID] = receivedHeartbeat{retention: &shortPolicy}
	}
	if policy := leader.combineRetentions(longPolicy); !policy.Equal(shortPolicy) {
		t.Errorf("policy=%+v once all nodes agree, expected %+v", policy, shortPolicy)
	}
}

func TestLeaseOfCenturiesExpiresInTheFuture(t *testing.T) {
	node := startConfiguredCatalog(t, func(_ int, client *Client) {
		client.options.Lease, client.options.GetMaxPins = 290*365*model.Day, func(string) int { return 1 }
	})[1]
	requireSuccess(t, node.WaitForCommits(t.Context(), nil))
	snapshot, err := node.Pin(t.Context(), "tenant", nil)
	if err != nil || snapshot.ExpiresAt < time.Now().UnixNano() {
		t.Errorf("expires_at=%s, error=%v, expected a future time", time.Unix(0, snapshot.ExpiresAt), err)
	}
}
