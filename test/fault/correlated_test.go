//go:build linux

package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

// fillTime lets the workload put rows into the logs, flushed parts and merged parts.
const fillTime = 8 * time.Second

// listZone returns the nodes in the zone of member.
func (c *cluster) listZone(member *node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(other *node) bool { return other.zone != member.zone })
}

// deleteStampFiles makes the next start of stopped nodes one after a reboot.
func (c *cluster) deleteStampFiles(nodes ...*node) {
	for _, member := range nodes {
		var identity struct {
			NodeID uint64 `json:"node_id,string"`
		}
		content, err := os.ReadFile(filepath.Join(member.DataDirectory, "identity.json"))
		c.require(errors.Join(err, json.Unmarshal(content, &identity)))
		c.require(os.Remove(fmt.Sprintf("/dev/shm/epochstore-%016x", identity.NodeID)))
	}
}

// waitUntilServing returns once an epoch has a new report of every shard, which a majority of its voters has confirmed.
func (c *cluster) waitUntilServing(observer *node) {
	c.t.Helper()
	var firstShards []client.ShardStatus
	c.waitUntil("every shard reports", 1, func(ctx context.Context) error {
		status, err := c.getStatus(ctx, observer)
		if firstShards == nil {
			firstShards = status.Shards
		}
		if slices.ContainsFunc(status.Shards, func(shard client.ShardStatus) bool {
			return shard.ReportedAt.Sub(firstShards[shard.ID].ReportedAt) < time.Second
		}) {
			return fmt.Errorf("status=%s", status.Body)
		}
		return err
	})
}

// destroyNodes replaces the disks of nodes, once the cluster has served without them.
func (c *cluster) destroyNodes(observer *node, nodes ...*node) {
	c.restart(func() {
		for _, member := range nodes {
			c.require(os.RemoveAll(member.DataDirectory))
		}
		c.waitUntilServing(observer)
		c.t.Logf("%.1fs: the other nodes serve", c.recorder.GetElapsed().Seconds())
	}, nodes...)
	c.waitUntilHealthy()
	c.t.Logf("%.1fs: the cluster is repaired", c.recorder.GetElapsed().Seconds())
}

func TestTwoMachinesDestroyedTogetherLoseNothing(t *testing.T) {
	runSingleFault(t, defaultLayout, func(c *cluster, nodes []*node) {
		for first := range 3 {
			time.Sleep(fillTime)
			c.destroyNodes(nodes[first+2], nodes[first:first+2]...)
		}
	})
}

func TestDestroyedZonesLoseNothing(t *testing.T) {
	runSingleFault(t, sevenNodeLayout, func(c *cluster, nodes []*node) {
		for zone := range 2 {
			time.Sleep(fillTime)
			c.destroyNodes(nodes[2], c.listZone(nodes[zone])...)
		}
	})
}

// unrepairedZoneLayout leaves the two voters of the first zone in every group throughout its outage.
var unrepairedZoneLayout = layout{nodeCount: 5, zoneCount: 3, shardVoters: 5, replacementDelay: time.Hour}

func TestRebootsDuringAZoneOutageNeedNoOperator(t *testing.T) {
	runSingleFault(t, unrepairedZoneLayout, func(c *cluster, nodes []*node) {
		failedZone := c.listZone(nodes[0])
		c.restart(func() {
			c.deleteStampFiles(failedZone...)
			for _, rebooted := range nodes[1:3] {
				c.waitUntilServing(rebooted)
				time.Sleep(fillTime)
				c.restart(func() { c.deleteStampFiles(rebooted) }, rebooted)
			}
			c.waitUntilServing(nodes[2])
		}, failedZone...)
	})
}

// The copy of the disk has a suspension of the first zone, with which the node has committed batches since.
func TestOldDiskDuringAZoneOutageLosesNothing(t *testing.T) {
	runSingleFault(t, unrepairedZoneLayout, func(c *cluster, nodes []*node) {
		failedZone, lagging, rolledBack := c.listZone(nodes[0]), c.listZone(nodes[1]), nodes[2]
		oldCopy := rolledBack.DataDirectory + ".copy"
		c.restart(func() {
			time.Sleep(fillTime)
			c.restart(func() { c.require(os.CopyFS(oldCopy, os.DirFS(rolledBack.DataDirectory))) }, rolledBack)
		}, failedZone...)
		c.waitUntilHealthy()
		c.restart(func() {
			c.waitUntilServing(rolledBack)
			for _, member := range append(failedZone, rolledBack) {
				member.Kill()
			}
		}, lagging...)
		c.require(errors.Join(os.RemoveAll(rolledBack.DataDirectory), os.Rename(oldCopy, rolledBack.DataDirectory)))
		c.deleteStampFiles(rolledBack)
		c.require(rolledBack.Start())
		time.Sleep(2 * fillTime)
		for _, member := range failedZone {
			c.require(member.Start())
		}
	})
}

func TestFaultsOfThreeOfFiveVotersLoseNothing(t *testing.T) {
	runSingleFault(t, defaultLayout, func(c *cluster, nodes []*node) {
		time.Sleep(fillTime)
		c.restart(c.holdFault, nodes[:3]...)
		c.waitUntilHealthy()
		c.cutLinks(nodes[:2], nodes[2:], true)
		time.Sleep(fillTime / 2) // The majority suspends the other two voters, and then divides too.
		c.partition(nodes[2:3], nodes[3:], true)
	})
}

// Slow fsyncs widen the time in which a crash finds an entry or a file on only some of its nodes.
func TestCrashesOnSlowDisksLoseNothing(t *testing.T) {
	runSingleFault(t, defaultLayout, func(c *cluster, nodes []*node) {
		for _, member := range nodes {
			c.setSystemFaults(member, systemFaults{syncDelay: 200 * time.Millisecond})
			defer c.setSystemFaults(member, systemFaults{})
		}
		time.Sleep(fillTime)
		c.restart(c.holdFault, nodes[:3]...)
		c.waitUntilHealthy()
		c.destroyNodes(nodes[0], nodes[3:]...)
	})
}
