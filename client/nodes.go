package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

const probeInterval = time.Second

// node is one URL. After a connection failure or a timeout it gets no requests until a readiness probe succeeds, so
// that a paused or partitioned node delays each caller at most once.
type node struct {
	url            string
	isDown         atomic.Bool
	lastProbeNanos atomic.Int64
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

func (c *Client) startProbe(target *node) {
	nowNanos, lastNanos := time.Now().UnixNano(), target.lastProbeNanos.Load()
	if time.Duration(nowNanos-lastNanos).Abs() < probeInterval || !target.lastProbeNanos.CompareAndSwap(lastNanos, nowNanos) {
		return
	}
	go func() {
		request := httpRequest{method: http.MethodGet, path: "/ready", header: c.baseHeaders, attemptTimeout: dialTimeout}
		if _, err := c.sendOnce(context.Background(), target, request); err == nil {
			target.isDown.Store(false)
		}
	}()
}
