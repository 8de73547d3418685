package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	announcementInterval = 500 * time.Millisecond
	// announcementLifetime is short, because an announcement overrides the catalog. It is renewed while it is needed.
	announcementLifetime = 5 * time.Second
	announcementTimeout  = 2 * time.Second
)

// addressBook holds the addresses that nodes have announced through the seeds. The catalog records
// addresses too, but it cannot elect a leader to update them once those of two of its replicas have changed.
type addressBook struct {
	mutex   sync.RWMutex
	entries map[model.NodeID]announcement
}

type announcement struct {
	Peer model.Peer
	Name string // Empty for a duplicate.
	// AwaitedName is a voter that the node's replica of the catalog waits for after a restart.
	AwaitedName string        `cbor:",omitempty"`
	Age         time.Duration // When it was sent.

	announcedAt time.Time
}

// addAnnouncements keeps the newest announcement of each node.
func (b *addressBook) addAnnouncements(announcements ...announcement) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	for _, newEntry := range announcements {
		newEntry.announcedAt = now.Add(-newEntry.Age)
		if newEntry.announcedAt.After(b.entries[newEntry.Peer.ID].announcedAt) {
			b.entries[newEntry.Peer.ID] = newEntry
		}
	}
	maps.DeleteFunc(b.entries, func(_ model.NodeID, entry announcement) bool {
		return now.Sub(entry.announcedAt) > announcementLifetime
	})
}

func (b *addressBook) listAnnouncements() (announcements []announcement) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, entry := range b.entries {
		entry.Age = time.Since(entry.announcedAt)
		announcements = append(announcements, entry)
	}
	return announcements
}

// findAddress returns "" if the node has not announced an address recently.
func (b *addressBook) findAddress(id model.NodeID) string {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if entry, exists := b.entries[id]; exists && time.Since(entry.announcedAt) <= announcementLifetime {
		return entry.Peer.Address
	}
	return ""
}

// ResolveAddress returns the current RPC address of a node, or "" if it is unknown.
func (c *catalogAccess) ResolveAddress(id model.NodeID) string {
	if address := c.addresses.findAddress(id); address != "" {
		return address
	}
	if node := c.state.GetNode(id); node != nil {
		return node.Address
	}
	return ""
}

// listSeedAddresses omits the catalog's former addresses, at which the original of a copied cluster can be running.
func (c *catalogAccess) listSeedAddresses() []string {
	return slices.Concat(c.options.SeedAddresses, *c.savedAddresses.Load())
}

func (c *membership) createAnnouncement() announcement {
	ownAnnouncement := announcement{Peer: c.Self(), AwaitedName: c.findAwaitedName()}
	if !c.isDuplicate.Load() {
		ownAnnouncement.Name = c.options.Node.Name
	}
	return ownAnnouncement
}

func (c *membership) receiveAnnouncement(_ context.Context, peerAnnouncement announcement) ([]announcement, error) {
	c.addresses.addAnnouncements(peerAnnouncement, c.createAnnouncement())
	return c.addresses.listAnnouncements(), nil
}

// announceAddress exchanges announcements with the seeds while the catalog is unreachable or lacks this node.
// The leader also does so while a member is down, which may know only a seed without a replica of the catalog.
func (c *membership) announceAddress(ctx context.Context) {
	runPeriodically(ctx, announcementInterval, func() {
		isDown := func(node *catalog.Node) bool { return !node.Up }
		if c.IsRegistered() && c.isFollowing() && (!c.IsLeader() || !slices.ContainsFunc(c.state.ListNodes(), isDown)) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
		defer cancel()
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, address := range c.listSeedAddresses() {
			calls.Go(func() {
				// An unreachable seed leaves peerAnnouncements empty.
				peerAnnouncements, _ := rpc.Invoke[announcement, []announcement](
					ctx, c.options.Transport, model.Peer{Address: address}, rpc.Control, methodAnnounce,
					c.createAnnouncement())
				c.addresses.addAnnouncements(peerAnnouncements...)
			})
		}
	})
}
