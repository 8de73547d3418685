package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// The catalog's own group can be the one that waits for a lost node, so nothing in this file needs a catalog leader
// except the final commit of DeclareLost.

const (
	// declarationLifetime is how long a node counts as lost without a commit of its retirement.
	declarationLifetime = 30 * time.Second
	// broadcastTimeout bounds a call to nodes that may be unreachable.
	broadcastTimeout = time.Second
	// verificationTimeout is how long DeclareLost waits for restarted nodes to read their stamps in the bucket.
	verificationTimeout = time.Minute
)

// AwaitedNode is an unreachable node without which restarted replicas cannot rule out that they have lost entries.
type AwaitedNode struct {
	ID            model.NodeID    `cbor:"1,keyasint" json:"-"`
	Name          string          `cbor:"2,keyasint" json:"name"`
	BlocksCatalog bool            `cbor:"3,keyasint" json:"blocks_catalog"`
	BlockedShards []model.ShardID `cbor:"4,keyasint" json:"blocked_shards"`
	// IsAwaitedByOldDisk means that a waiting replica is on a disk that is known to be an old copy.
	IsAwaitedByOldDisk bool `cbor:"5,keyasint,omitempty" json:"-"`
	// IsAwaitedByUnverifiedDisk means that the bucket can still show that. See consensus.Host.IsUnverified.
	IsAwaitedByUnverifiedDisk bool `cbor:"6,keyasint,omitempty" json:"-"`
}

// lossTracker knows which nodes are lost, and which ones the replicas wait for.
type lossTracker struct {
	*membership
	lossDeclarations sync.Map // By model.NodeID, the time.Time of the last.
}

// getNewestState returns State or, if that is behind as after a restart without a leader, the local replica's state.
func (c *catalogAccess) getNewestState() *catalog.State {
	if local := c.replica.Load(); local != nil && local.state.GetIndex() > c.state.GetIndex() {
		return local.state
	}
	return c.state
}

// ListPeers returns the members of the cluster.
func (c *catalogAccess) ListPeers() (peers []model.Peer) {
	for _, node := range c.getNewestState().ListNodes() {
		peers = append(peers, node.Peer)
	}
	return peers
}

// ListZonePeers returns the other members in the zone of this node.
func (c *catalogAccess) ListZonePeers() (peers []model.Peer) {
	for _, node := range c.getNewestState().ListNodes() {
		if node.Zone == c.options.Node.Zone && node.ID != c.Self().ID {
			peers = append(peers, node.Peer)
		}
	}
	return peers
}

// IsNodeRetired reports whether the catalog has replaced or removed id, or declared it lost.
func (c *catalogAccess) IsNodeRetired(id model.NodeID) bool {
	return c.getNewestState().GetRetirementReason(id) != catalog.NotRetired
}

// IsNodeFenced reports whether a recovery has given up id.
func (c *lossTracker) IsNodeFenced(id model.NodeID) bool {
	return c.getNewestState().GetRetirementReason(id) == catalog.Fenced
}

// IsNodeLost reports whether id is retired, was just declared lost, or has a successor: another data directory that
// runs under its name, and is neither retired nor a known duplicate.
func (c *lossTracker) IsNodeLost(id model.NodeID) bool {
	state := c.getNewestState()
	if declaredAt, exists := c.lossDeclarations.Load(id); exists &&
		time.Since(declaredAt.(time.Time)) < declarationLifetime {
		return true
	}
	node := state.GetNode(id)
	if node == nil {
		return state.GetRetirementReason(id) != catalog.NotRetired
	}
	return slices.ContainsFunc(c.addresses.listAnnouncements(), func(peerAnnouncement announcement) bool {
		return peerAnnouncement.Name == node.Name && peerAnnouncement.Peer.ID != id &&
			peerAnnouncement.Age <= announcementLifetime &&
			state.GetRetirementReason(peerAnnouncement.Peer.ID) == catalog.NotRetired
	})
}

func (c *lossTracker) receiveLossDeclaration(_ context.Context, id model.NodeID) (struct{}, error) {
	c.lossDeclarations.Store(id, time.Now())
	return struct{}{}, nil
}

// listLocallyAwaitedNodes returns one element for each local replica and voter that it waits for.
func (c *lossTracker) listLocallyAwaitedNodes(context.Context, struct{}) (nodes []AwaitedNode, _ error) {
	for _, group := range c.listGroups() {
		for _, voter := range group.Status().AwaitedVoters {
			awaitedNode := AwaitedNode{ID: voter.ID, BlocksCatalog: group.ID() == CatalogGroup}
			awaitedNode.IsAwaitedByUnverifiedDisk = c.host.Load().IsUnverified()
			awaitedNode.IsAwaitedByOldDisk = c.host.Load().IsRolledBack()
			if node := c.getNewestState().GetNode(voter.ID); node != nil {
				awaitedNode.Name = node.Name
			}
			if !awaitedNode.BlocksCatalog {
				awaitedNode.BlockedShards = []model.ShardID{getGroupShard(group.ID())}
			}
			nodes = append(nodes, awaitedNode)
		}
	}
	return nodes, nil
}

// ListRejoiningReplicas returns the local replicas that have restarted and cannot vote yet.
func (c *lossTracker) ListRejoiningReplicas() (hasCatalog bool, shards []model.ShardID) {
	for _, group := range c.listGroups() {
		switch {
		case !group.Status().IsRejoining:
		case group.ID() == CatalogGroup:
			hasCatalog = true
		default:
			shards = append(shards, getGroupShard(group.ID()))
		}
	}
	return hasCatalog, shards
}

// ListCommitIndexes returns the index through which each local replica of a shard can serve reads by itself.
func (c *lossTracker) ListCommitIndexes() map[model.ShardID]uint64 {
	indexes := map[model.ShardID]uint64{}
	for _, group := range c.listGroups() {
		if group.ID() == CatalogGroup {
			continue
		}
		var flushedIndex uint64
		if shard := c.state.GetShard(getGroupShard(group.ID())); shard != nil {
			flushedIndex = shard.FlushedIndex
		}
		indexes[getGroupShard(group.ID())] = group.GetReadableIndex(flushedIndex)
	}
	return indexes
}

// listGroups returns the local replicas, or none before Run.
func (c *lossTracker) listGroups() []*consensus.Group {
	if host := c.host.Load(); host != nil {
		return host.ListGroups()
	}
	return nil
}

// findAwaitedName returns a voter that the local replica of the catalog waits for, or "".
func (c *catalogAccess) findAwaitedName() string {
	if local := c.replica.Load(); local != nil {
		for _, voter := range local.group.Status().AwaitedVoters {
			if node := c.getNewestState().GetNode(voter.ID); node != nil {
				return node.Name
			}
		}
	}
	return ""
}

// describeAwaitedNode says which voter a replica of the catalog waits for. It makes no call, and returns "" for none.
func (c *catalogAccess) describeAwaitedNode() string {
	name := c.findAwaitedName()
	for _, peerAnnouncement := range c.addresses.listAnnouncements() {
		if peerAnnouncement.Age <= announcementLifetime {
			name = cmp.Or(name, peerAnnouncement.AwaitedName)
		}
	}
	if name == "" {
		return ""
	}
	return DescribeWait(name)
}

// DescribeWait says that the catalog waits for the named nodes, and what ends the wait.
func DescribeWait(names ...string) string {
	if len(names) > 1 {
		return fmt.Sprintf("the catalog waits for several nodes; start one or, if all are permanently lost, run "+
			"`epochstore admin recover %s`", strings.Join(names, " "))
	}
	return fmt.Sprintf("the catalog waits for node name=%q after a restart; start that node, or make its "+
		"disk writable if it runs; if its disk is permanently lost, run `epochstore admin declare-lost %[1]s`", names[0])
}

// invokeAll returns the responses of the reachable nodes. A node with several known addresses is called at each.
func invokeAll[Request, Response any](ctx context.Context, c *catalogAccess, method string, request Request) []Response {
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	addresses, hasLeader := []string{c.Self().Address}, c.HasReadLease()
	for _, node := range c.getNewestState().ListNodes() {
		if node.Up || !hasLeader {
			addresses = append(addresses, node.Address)
		}
	}
	if !hasLeader {
		addresses = append(addresses, c.listSeedAddresses()...)
		for _, peerAnnouncement := range c.addresses.listAnnouncements() {
			addresses = append(addresses, peerAnnouncement.Peer.Address)
		}
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	responses := make([]Response, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			responses[index], _ = rpc.Invoke[Request, Response]( // An unreachable node leaves the zero value.
				ctx, c.options.Transport, model.Peer{Address: address}, rpc.Control, method, request)
		})
	}
	calls.Wait()
	return responses
}

// ListAwaitedNodes returns the nodes that the replicas of all reachable nodes wait for, sorted by name.
func (c *lossTracker) ListAwaitedNodes(ctx context.Context) []AwaitedNode {
	nodesByID := map[model.NodeID]AwaitedNode{}
	responses := invokeAll[struct{}, []AwaitedNode](ctx, c.catalogAccess, methodListAwaited, struct{}{})
	for _, awaitedNode := range slices.Concat(responses...) {
		previous := nodesByID[awaitedNode.ID]
		shards := append(append([]model.ShardID{}, previous.BlockedShards...), awaitedNode.BlockedShards...)
		slices.Sort(shards)
		nodesByID[awaitedNode.ID] = AwaitedNode{
			ID: awaitedNode.ID, Name: cmp.Or(previous.Name, awaitedNode.Name),
			BlocksCatalog: previous.BlocksCatalog || awaitedNode.BlocksCatalog, BlockedShards: slices.Compact(shards),
			IsAwaitedByOldDisk:        previous.IsAwaitedByOldDisk || awaitedNode.IsAwaitedByOldDisk,
			IsAwaitedByUnverifiedDisk: previous.IsAwaitedByUnverifiedDisk || awaitedNode.IsAwaitedByUnverifiedDisk,
		}
	}
	nodes := slices.AppendSeq([]AwaitedNode{}, maps.Values(nodesByID))
	for index, node := range nodes {
		nodes[index].Name = cmp.Or(node.Name, node.ID.String())
	}
	slices.SortFunc(nodes, func(a, b AwaitedNode) int { return cmp.Compare(a.Name, b.Name) })
	return nodes
}

// DeclareLost retires a node that is down, so that the replicas that wait for it continue. Unless abandonsData is true,
// it refuses a node with the last copy of a part.
func (c *lossTracker) DeclareLost(ctx context.Context, name string, abandonsData bool) error {
	for deadline := time.Now().Add(verificationTimeout); ; {
		awaitedNodes := c.ListAwaitedNodes(ctx)
		err := c.tryDeclareLost(ctx, name, abandonsData, awaitedNodes)
		awaitsVerification := slices.ContainsFunc(awaitedNodes, func(node AwaitedNode) bool {
			return node.Name == name && node.BlocksCatalog && node.IsAwaitedByUnverifiedDisk
		})
		if err == nil || !awaitsVerification || model.AsError(err).Code != model.CodeUnavailable {
			return err
		}
		if time.Now().After(deadline) || admission.Sleep(ctx, broadcastTimeout) != nil {
			return model.Errorf(model.CodeUnavailable, "a restarted node has not verified in the bucket that its data "+
				"directory is current, which takes object_store.retry_timeout and a working bucket; repeat the command "+
				"then or, if the bucket is permanently lost, run `epochstore admin recover %s`", name)
		}
	}
}

func (c *lossTracker) tryDeclareLost(
	ctx context.Context, name string, abandonsData bool, awaitedNodes []AwaitedNode,
) error {
	var lostPeer model.Peer
	for _, node := range c.getNewestState().ListNodes() {
		if node.Name == name {
			lostPeer = node.Peer
		}
	}
	var blockingNames []string
	for _, awaitedNode := range awaitedNodes {
		if awaitedNode.Name == name && awaitedNode.IsAwaitedByOldDisk {
			return model.Errorf(model.CodeConflict, "another node runs on an old copy of its data directory, so node "+
				"name=%q can have the only copy of acknowledged batches; start it or, if it is permanently lost, run "+
				"`epochstore admin recover %s`, which states the gaps", name, name)
		}
		if awaitedNode.Name == name {
			lostPeer.ID = awaitedNode.ID
		}
		if awaitedNode.BlocksCatalog {
			blockingNames = append(blockingNames, awaitedNode.Name)
		}
	}
	switch {
	case lostPeer.ID == 0 && !c.IsRegistered():
		return model.Errorf(model.CodeUnavailable, "the catalog is unavailable, and no replica waits for name=%q", name)
	case lostPeer.ID == 0:
		return model.Errorf(model.CodeNotFound, "no node has name=%q", name)
	}
	// The replicas stop waiting before the catalog can commit, so every reachable node checks first.
	verdicts := invokeAll[lossRequest, lossVerdict](ctx, c.catalogAccess, methodCheckLoss,
		lossRequest{Peer: lostPeer, AbandonsData: abandonsData})
	if slices.ContainsFunc(verdicts, func(verdict lossVerdict) bool { return verdict.IsReachable }) {
		return catalog.NewRunningNodeError(&catalog.Node{Peer: lostPeer, Name: name})
	}
	newestVerdict := slices.MaxFunc(verdicts, func(a, b lossVerdict) int { return cmp.Compare(a.Index, b.Index) })
	if newestVerdict.Refusal != nil {
		return newestVerdict.Refusal
	}
	if len(blockingNames) > 1 && !c.HasReadLease() {
		return model.Errorf(model.CodeConflict, "%s", DescribeWait(blockingNames...))
	}
	if slices.Contains(blockingNames, name) {
		invokeAll[model.NodeID, struct{}](ctx, c.catalogAccess, methodDeclareLost, lostPeer.ID)
	}
	// The verdicts lack the latest commands, or all of them if no node with the catalog has answered in time.
	if err := c.Sync(ctx); err != nil {
		return err
	}
	if err := c.checkRedundancyAfterLoss(c.state, lossRequest{Peer: lostPeer, AbandonsData: abandonsData}); err != nil {
		return err
	}
	return c.commit(ctx, catalog.Command{DeclareLost: &catalog.DeclareLostCommand{Node: lostPeer.ID}})
}

type lossRequest struct {
	Peer         model.Peer
	AbandonsData bool
}

// lossVerdict is one node's answer to a lossRequest.
type lossVerdict struct {
	IsReachable bool
	Index       uint64       // Of the catalog on which Refusal rests.
	Refusal     *model.Error `cbor:",omitempty"`
}

func (c *lossTracker) checkLoss(ctx context.Context, request lossRequest) (lossVerdict, error) {
	state := c.getNewestState()
	verdict := lossVerdict{IsReachable: c.isReachable(ctx, request.Peer), Index: state.GetIndex()}
	if err := c.checkRedundancyAfterLoss(state, request); err != nil {
		verdict.Refusal = model.AsError(err)
	}
	return verdict, nil
}

func (c *lossTracker) checkRedundancyAfterLoss(state *catalog.State, request lossRequest) error {
	node := state.GetNode(request.Peer.ID)
	if node == nil {
		return nil
	}
	if err := state.CheckRedundancy(node, catalog.DeclaredLost, c.GetObservations()); err != nil {
		return err
	}
	if description := state.DescribeLastCopies(node); description != "" && !request.AbandonsData {
		return model.Errorf(model.CodeConflict, "%s; reads that need one would fail permanently. Start the node or, "+
			"to give them up, repeat the command with --abandon-data (abandon_data=true)", description)
	}
	return nil
}

func (c *catalogAccess) isReachable(ctx context.Context, peer model.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout/2)
	defer cancel()
	peer.Address = cmp.Or(c.ResolveAddress(peer.ID), peer.Address)
	_, err := rpc.Invoke[struct{}, uint64](ctx, c.options.Transport, peer, rpc.Control, methodGetClusterID, struct{}{})
	return err == nil
}
