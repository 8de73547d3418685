package rollup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	deliveryMethod  = "rollup.delivery.v1"
	deliveryTimeout = 2 * time.Second
	// deliveryGracePeriod is how long a leader waits for the other nodes once half have answered. Until then, the leader
	// itself can be the slow one.
	deliveryGracePeriod = 40 * time.Millisecond
)

// delivery is the partials that a leader sends to one node before an epoch includes them. The response is the
// partitionSet that the next delivery should have.
type delivery struct {
	Ranges        []model.LogRange  `cbor:"1,keyasint"`
	RecoveryEpoch model.EpochNumber `cbor:"2,keyasint,omitempty"` // A recovery can reuse the indexes of lost entries.
	Partitions    partitionSet      `cbor:"3,keyasint"`
	Compressed    []byte            `cbor:"4,keyasint"` // As in the response to a partialsRequest.
}

// partitionSet is a bitmap.
type partitionSet [PartitionCount / 8]byte

func newPartitionSet(replicas []*replica) (set partitionSet) {
	for _, r := range replicas {
		set[r.partition/8] |= 1 << (r.partition % 8)
	}
	return set
}

func (s *partitionSet) contains(partition Partition) bool {
	return s[partition/8]&(1<<(partition%8)) != 0
}

func (s *partitionSet) containsAll(other *partitionSet) bool {
	for index := range s {
		if other[index]&^s[index] != 0 {
			return false
		}
	}
	return true
}

// deliverer sends the partials of the shards that a node leads to the replicas on all nodes.
type deliverer struct {
	*replicaSet
	source        *summarizer
	subscriptions sync.Map // By model.NodeID, the partitionSet of its last response.
}

// PrepareCuts summarizes ranges, which this node has applied, and delivers the result. A replica that misses it requests
// the partials after the seal, so a failure only costs time.
func (d *deliverer) PrepareCuts(ctx context.Context, ranges []model.LogRange) {
	state, startedAt := d.options.Catalog.State(), time.Now()
	epoch := state.GetNewestEpoch()
	if epoch == nil {
		return
	}
	defer func() { d.metrics.preparationSeconds.Observe(time.Since(startedAt).Seconds()) }()
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	ranges, partials := d.source.preparePartials(ctx, ranges, epoch.RecoveryEpoch)
	if len(ranges) == 0 {
		return
	}
	nodes := slices.DeleteFunc(state.ListNodes(), func(node *catalog.Node) bool {
		return !node.Up || !canHoldReplicas(node)
	})
	finishedCalls := make(chan struct{}, len(nodes))
	for _, node := range nodes {
		message := delivery{Ranges: ranges, RecoveryEpoch: epoch.RecoveryEpoch}
		go func() { // It can outlive this call, so that a slow node still gets its partials.
			d.deliverPartials(ctx, node.Peer, message, partials)
			finishedCalls <- struct{}{}
		}()
	}
	var gracePeriodEnd <-chan time.Time
	for finishedCount := range nodes {
		if finishedCount == (len(nodes)+1)/2 {
			gracePeriodEnd = time.After(deliveryGracePeriod)
		}
		select {
		case <-finishedCalls:
		case <-gracePeriodEnd:
			return
		}
	}
}

func (d *deliverer) deliverPartials(ctx context.Context, node model.Peer, message delivery, partials [][]*logPartials) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	if subscription, exists := d.subscriptions.Load(node.ID); exists {
		message.Partitions = subscription.(partitionSet)
	}
	message.Compressed = compressPartials(partials, slices.DeleteFunc(ListPartitions(), func(partition Partition) bool {
		return !message.Partitions.contains(partition)
	}))
	// On rpc.Bulk, the copies of parts would delay it.
	response, err := d.options.Transport.Call(ctx, node, rpc.Log, deliveryMethod, wire.Marshal(message))
	if err == nil && len(response) == len(partitionSet{}) {
		d.subscriptions.Store(node.ID, partitionSet(response))
	}
}

// deliveryKey identifies the range of a delivery or of a preparation by its start.
type deliveryKey struct {
	start         model.LogPosition
	recoveryEpoch model.EpochNumber
}

func newDeliveryKey(entries model.LogRange, recoveryEpoch model.EpochNumber) deliveryKey {
	return deliveryKey{model.LogPosition{Shard: entries.Shard, Index: entries.After}, recoveryEpoch}
}

// deliveredRange is one of the Ranges of a delivery.
type deliveredRange struct {
	message *delivery
	index   int
}

// deliveredRangeBytes approximates the memory of an entry of follower.inbox without its partials.
const deliveredRangeBytes = 320

func (f *follower) handleDelivery(_ context.Context, _ model.Peer, encodedMessage []byte) ([]byte, error) {
	message := new(delivery)
	if err := wire.Unmarshal(encodedMessage, message); err != nil {
		return nil, err
	}
	f.metrics.receivedBytes.Add(float64(len(message.Compressed)))
	for index, entries := range message.Ranges {
		sizeBytes := int64(len(message.Compressed)/len(message.Ranges) + deliveredRangeBytes)
		f.inbox.Put(newDeliveryKey(entries, message.RecoveryEpoch), deliveredRange{message, index}, sizeBytes)
	}
	subscription := newPartitionSet(f.listReplicas())
	return subscription[:], nil
}

// addDeliveredPartials adds to record the deliveries that continue its PreviousEpoch and have all partitions of group. It
// returns the entries of ranges that remain.
func (f *follower) addDeliveredPartials(record *advance, group []*replica, ranges []epochRange) (remaining []epochRange) {
	partitions, responseIndexes := newPartitionSet(group), map[*delivery]int{}
	for _, next := range ranges {
		for target := record.Positions[next.epochIndex]; next.entries.After < next.entries.Through; {
			delivered, exists := f.inbox.Get(newDeliveryKey(next.entries, target.RecoveryEpoch))
			message := delivered.message
			if !exists || !target.NormalizesPoints || !message.Partitions.containsAll(&partitions) ||
				message.Ranges[delivered.index].Through > next.entries.Through {
				remaining = append(remaining, next)
				break
			}
			if _, isAdded := responseIndexes[message]; !isAdded {
				responseIndexes[message] = len(record.Responses)
				record.Responses = append(record.Responses,
					partialsResponse{slices.Repeat([]int{unusedRange}, len(message.Ranges)), message.Compressed})
			}
			record.Responses[responseIndexes[message]].EpochIndexes[delivered.index] = next.epochIndex
			next.entries.After = message.Ranges[delivered.index].Through
		}
	}
	return remaining
}
