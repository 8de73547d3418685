package control

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
)

// HasOtherRetention reports whether this node's configuration differs from the catalog's retention policy.
func (c *catalogAccess) HasOtherRetention() bool {
	return !c.getConfiguredRetention().Equal(c.state.GetRetention().Current)
}

func (c *catalogAccess) getConfiguredRetention() catalog.RetentionPolicy {
	return c.options.Retention.RestrictToVersion(c.state.GetClusterVersion())
}

// updateRetention makes the catalog retain what any member's configuration does. So a longer period or grace period
// applies with its first node, and a shorter one with the last.
func (l *leader) updateRetention(ctx context.Context) {
	previous := l.replica.state.GetRetention().Current
	policy := l.combineRetentions(previous).RestrictToVersion(l.replica.state.GetClusterVersion())
	if !policy.Equal(previous) && l.propose(ctx, catalog.Command{SetRetention: &policy}) {
		l.replica.client.options.Logger.Info(
			"the retention policy changed; a shorter period applies after the grace period",
			"previous", previous, "current", policy)
	}
}

// combineRetentions counts a member that has not reported another policy for current.
func (l *leader) combineRetentions(current catalog.RetentionPolicy) catalog.RetentionPolicy {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	policy, isConfigured := l.replica.client.options.Retention, current.Default != 0
	for _, node := range l.replica.state.ListNodes() {
		switch reported := l.heartbeats[node.ID].retention; {
		case node.Lost:
		case reported != nil:
			policy = policy.Union(*reported)
		case isConfigured:
			policy = policy.Union(current)
		}
	}
	return policy
}
