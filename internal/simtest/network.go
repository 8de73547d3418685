package simtest

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/memnet"
)

// Endpoint is a machine on the network: a *Node, a *Bucket, or Clients.
type Endpoint interface{ getIP() netip.Addr }

type clientEndpoint struct{}

func (clientEndpoint) getIP() netip.Addr { return clientIP }

// Clients is the Endpoint of Cluster.Host.
var Clients Endpoint = clientEndpoint{}

// Cut holds what from sends to to until Heal. See memnet.Network.Cut.
func (c *Cluster) Cut(from, to Endpoint) {
	c.network.Cut(memnet.Link{From: from.getIP(), To: to.getIP()})
}

// Partition separates side from the other nodes in both directions. All still reach the clients and the bucket.
func (c *Cluster) Partition(side ...*Node) {
	for _, other := range c.Nodes {
		for _, member := range side {
			if !slices.Contains(side, other) {
				c.Cut(member, other)
				c.Cut(other, member)
			}
		}
	}
}

// Isolate separates member from the other nodes, the clients and the bucket.
func (c *Cluster) Isolate(member *Node) {
	for _, other := range c.listPeers(member) {
		c.Cut(member, other)
		c.Cut(other, member)
	}
}

// Heal ends all cuts and partitions. Delays stay.
func (c *Cluster) Heal() { c.network.Heal() }

// SetLinkDelay delays what from sends to to. Zero removes the delay.
func (c *Cluster) SetLinkDelay(from, to Endpoint, delay time.Duration) {
	c.network.SetDelay(memnet.Link{From: from.getIP(), To: to.getIP()}, delay)
}

// SetNodeDelay is SetLinkDelay for every link from member.
func (c *Cluster) SetNodeDelay(member *Node, delay time.Duration) {
	for _, other := range c.listPeers(member) {
		c.SetLinkDelay(member, other, delay)
	}
}

func (c *Cluster) listPeers(member *Node) []Endpoint {
	peers := []Endpoint{Clients, c.Bucket}
	for _, other := range c.Nodes {
		if other != member {
			peers = append(peers, other)
		}
	}
	return peers
}

func newTransport(host *memnet.Host) *http.Transport {
	return &http.Transport{
		MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return host.Dial(ctx, network, address)
		},
	}
}
