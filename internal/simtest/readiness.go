package simtest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	readyTimeout  = 3 * time.Minute
	statusTimeout = 10 * time.Second
	// stableDuration is how long a cluster must be healthy, because the catalog notices a fault only after a second.
	stableDuration = 1500 * time.Millisecond
)

// WaitUntilReady returns once every running node is ready and sees a leader of every shard.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, readyTimeout, func() error { return c.checkStatuses(hasLeaders) })
}

// WaitUntilHealthy is WaitUntilReady until all members have also been up, with full replication, for stableDuration.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	lastFailureTime := time.Now()
	waittest.WaitForSuccess(c.t, readyTimeout, func() error {
		if err := c.checkStatuses(isHealthy); err != nil {
			lastFailureTime = time.Now()
			return err
		}
		if duration := time.Since(lastFailureTime); duration < stableDuration {
			return fmt.Errorf("the cluster has been healthy only for duration=%s", duration)
		}
		return nil
	})
}

func hasLeaders(status client.Status) bool {
	return len(status.Shards) > 0 &&
		!slices.ContainsFunc(status.Shards, func(shard client.ShardStatus) bool { return shard.Leader == "" })
}

func isHealthy(status client.Status) bool {
	return hasLeaders(status) && status.UnderReplicated == 0 &&
		!slices.ContainsFunc(status.Nodes, func(member client.NodeStatus) bool { return !member.Up })
}

func (c *Cluster) checkStatuses(isExpected func(client.Status) bool) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
	defer cancel()
	for _, member := range c.Nodes {
		if !member.IsRunning() {
			continue
		}
		connection := c.NewClient(client.Options{URLs: []string{member.URL}, RetryTimeout: -1})
		if err := connection.CheckReady(ctx); err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
		if status, err := connection.GetStatus(ctx); err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		} else if !isExpected(status) {
			return fmt.Errorf("%s has status=%s", member.Name, status.Body)
		}
	}
	return nil
}
