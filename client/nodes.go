package client

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	probeInterval          = time.Second
	maxAffinitySourceCount = 200_000
)

// node is one URL. After a connection failure or a timeout it gets no requests until a readiness probe succeeds, so
// that a paused or partitioned node delays each caller at most once.
type node struct {
	url            string
	isDown         atomic.Bool
	lastProbeNanos atomic.Int64
	// lastResponseNanos counts from Client.createdAt, so that it is monotonic.
	lastResponseNanos atomic.Int64
	probes            singleflight.Group
}

// selectNode returns the first node at or after startIndex that is not down, or that of startIndex if all are down.
func (c *Client) selectNode(startIndex int) int {
	for offset := range c.nodes {
		index := (startIndex + offset) % len(c.nodes)
		if !c.nodes[index].isDown.Load() {
			return index
		}
		c.startProbe(c.nodes[index])
	}
	return startIndex % len(c.nodes)
}

// avoidDownNode returns startIndex if that node is up, or all are down. Otherwise it returns a random node that is up, because
// the next one in Options.URLs would get the requests of a whole zone.
func (c *Client) avoidDownNode(startIndex int) int {
	if !c.nodes[startIndex].isDown.Load() {
		return startIndex
	}
	var upIndexes []int
	for index, candidate := range c.nodes {
		if candidate.isDown.Load() {
			c.startProbe(candidate)
		} else {
			upIndexes = append(upIndexes, index)
		}
	}
	if len(upIndexes) == 0 {
		return startIndex
	}
	return upIndexes[rand.IntN(len(upIndexes))]
}

// startProbe runs probeNode in the background, at most once per probeInterval.
func (c *Client) startProbe(target *node) {
	nowNanos, lastNanos := time.Now().UnixNano(), target.lastProbeNanos.Load()
	if time.Duration(nowNanos-lastNanos).Abs() < probeInterval ||
		!target.lastProbeNanos.CompareAndSwap(lastNanos, nowNanos) {
		return
	}
	go func() { _ = c.probeNode(target) }() // After a failure, target stays down.
}

// affinityTable maps a source to the index of the node that leads its shard. It is emptied when it is full.
type affinityTable struct {
	mutex       sync.RWMutex
	nodeIndexes map[string]int
}

func (t *affinityTable) getNode(source string) (nodeIndex int, isFound bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	nodeIndex, isFound = t.nodeIndexes[source]
	return nodeIndex, isFound
}

// findPreferredNode returns the index of the node to which a batch was forwarded, or -1. A preferred URL that is not among
// Options.URLs is ignored, so that the key goes to no other address.
func (c *Client) findPreferredNode(header http.Header) int {
	url := header.Get("X-Preferred-Node-Url")
	return slices.IndexFunc(c.nodes, func(candidate *node) bool { return candidate.url == url })
}

// updateAffinity records the node that acknowledged a batch of source, or the one that it forwarded the batch to.
func (c *Client) updateAffinity(source string, nodeIndex int, header http.Header) {
	if source == "" {
		return
	}
	if index := c.findPreferredNode(header); index >= 0 {
		nodeIndex = index
	}
	if previousIndex, isFound := c.affinity.getNode(source); isFound && previousIndex == nodeIndex {
		return
	}
	c.affinity.mutex.Lock()
	defer c.affinity.mutex.Unlock()
	if c.affinity.nodeIndexes == nil || len(c.affinity.nodeIndexes) >= maxAffinitySourceCount {
		c.affinity.nodeIndexes = map[string]int{}
	}
	c.affinity.nodeIndexes[source] = nodeIndex
}
