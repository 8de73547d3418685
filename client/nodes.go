package client

import (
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

// updateAffinity records the node that acknowledged a batch of source, or the one that it forwarded the batch to.
// A preferred URL that is not among Options.URLs is ignored, so that the key goes to no other address.
func (c *Client) updateAffinity(source string, nodeIndex int, header http.Header) {
	if source == "" {
		return
	}
	if url := header.Get("X-Preferred-Node-Url"); url != "" {
		if index := slices.IndexFunc(c.nodes, func(candidate *node) bool { return candidate.url == url }); index >= 0 {
			nodeIndex = index
		}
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
