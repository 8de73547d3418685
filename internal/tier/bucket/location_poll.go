package bucket

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const (
	bucketAddressMethod = "tier.bucket_address"
	findMarkersMethod   = "tier.find_markers"
	pollTimeout         = 3 * time.Second
)

// bucketReport is a node's answer to bucketAddressMethod. The Address is zero without an object store.
type bucketReport struct {
	objstore.Address
	IsConfirmed bool
}

// locationPoll counts the nodes by whether they use this node's location.
type locationPoll struct {
	agreeingCount     int                // Includes this node.
	otherAddresses    []objstore.Address // One for each node with another location.
	unansweredCount   int
	lastError         error // Of an unanswered node.
	downCount         int
	unconfiguredCount int  // The hot and warm nodes without an object store.
	hasConfirmedPeer  bool // An agreeing node has confirmed the location since its start.
}

// checkMajority fails unless the agreeing nodes outnumber those that may use another location. Nodes that are down
// are among those only if some node does.
func (p locationPoll) checkMajority(address objstore.Address) error {
	otherCount := len(p.otherAddresses)
	if otherCount > 0 && p.agreeingCount <= otherCount+p.unansweredCount+p.downCount {
		return model.Errorf(model.CodeMisconfigured, "object_store.url with host=%q and path=%q is the location of "+
			"only node_count=%d, and another has host=%q and path=%q; this node changes no object", address.Hosts,
			address.Paths, p.agreeingCount, p.otherAddresses[0].Hosts, p.otherAddresses[0].Paths)
	}
	if p.agreeingCount <= p.unansweredCount {
		return model.Errorf(model.CodeUnavailable, "node_count=%d have not confirmed the location of the objects: %v",
			p.unansweredCount, p.lastError)
	}
	return nil
}

// checkDownNodes fails if the nodes that are down could have moved the cold tier without the running ones. A move
// stops all nodes, so there has been none since the start of a confirmed peer.
func (p locationPoll) checkDownNodes() error {
	if !p.hasConfirmedPeer && p.agreeingCount <= p.unansweredCount+p.downCount {
		return model.Errorf(model.CodeUnavailable, "a node's first object needs a majority that confirms the bucket, "+
			"but node_count=%d are down; start or remove them", p.downCount)
	}
	return nil
}

// pollLocations needs b.guard.slot.
func (b *Bucket) pollLocations(ctx context.Context) locationPoll {
	poll := locationPoll{agreeingCount: 1}
	writeNodeMarkers := sync.OnceValue(func() error { return b.writeNodeMarkers(ctx) })
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range b.Catalog.State().ListNodes() {
		switch {
		case node.ID == b.NodeID:
		case !node.Up:
			poll.downCount++
		default:
			group.Go(func() {
				report, isShared, err := b.compareLocation(ctx, node.ID, writeNodeMarkers)
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case err != nil:
					poll.unansweredCount, poll.lastError = poll.unansweredCount+1, err
				case isShared:
					poll.agreeingCount++
					poll.hasConfirmedPeer = poll.hasConfirmedPeer || report.IsConfirmed
				case report.Address != objstore.Address{}:
					poll.otherAddresses = append(poll.otherAddresses, report.Address)
				case node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0:
					poll.unconfiguredCount++
				}
			})
		}
	}
	group.Wait()
	return poll
}

// compareLocation returns the report of another node, and whether its address leads to this node's objects.
func (b *Bucket) compareLocation(
	ctx context.Context, id model.NodeID, writeNodeMarkers func() error,
) (report bucketReport, isShared bool, err error) {
	callContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	report, err = member.Invoke[struct{}, bucketReport](callContext, b.Node, id, bucketAddressMethod, struct{}{})
	ownAddress := b.Client.GetAddress()
	if err != nil || report.Address == ownAddress || report.Paths != ownAddress.Paths {
		return report, report.Address == ownAddress, err
	}
	if err := writeNodeMarkers(); err != nil {
		return report, false, err
	}
	callContext, cancel = context.WithTimeout(ctx, b.Client.GetRetryTimeout())
	defer cancel()
	isShared, err = member.Invoke[[]string, bool](callContext, b.Node, id, findMarkersMethod, b.guard.nodeMarkerKeys)
	return report, isShared, err
}

func (b *Bucket) writeNodeMarkers(ctx context.Context) error {
	if b.guard.hasNodeMarkers {
		return nil
	}
	if b.guard.nodeMarkerKeys == nil {
		prefix := b.FormatClusterKey("clusters/%016x/nodes/") + rand.Text() + "-"
		b.guard.nodeMarkerKeys = b.Client.ListMarkerKeys(prefix)
	}
	err := b.Client.PutMarkers(ctx, b.guard.nodeMarkerKeys)
	b.guard.hasNodeMarkers = err == nil
	return err
}

func (b *Bucket) getBucketAddress(context.Context, struct{}) (report bucketReport, _ error) {
	if b.Client != nil {
		report = bucketReport{b.Client.GetAddress(), b.guard.isConfirmed.Load()}
	}
	return report, nil
}

func (b *Bucket) findMarkers(ctx context.Context, keys []string) (bool, error) {
	if b.Client == nil {
		return false, ErrNoObjectStore
	}
	return b.Client.HasKeyPerURL(ctx, keys)
}
