package control

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// Ingest needs no read lease, so a shard leader can lack a redaction rule. The fence keeps it from appending then.
//
// Invariants:
//   - A change of rules is acknowledged once every lease holder has applied it, and fenceLifetime after a majority of
//     each shard's voters has saved its revision.
//   - A leader without a lease appends a batch only with the revisions of a majority of its shard's voters, which it has
//     requested at most fenceLifetime before the batch arrived. The two majorities share a voter.

const (
	methodSaveRevision  = "catalog.save_redaction_revision"
	methodListRevisions = "catalog.list_redaction_revisions"

	fenceLifetime = 250 * time.Millisecond
)

// redactionRevisions has, by tenant, the catalog index of the last change of its rules, and also revocationKey.
type redactionRevisions map[string]uint64

func (r redactionRevisions) addRevisions(other redactionRevisions) {
	for tenant, revision := range other {
		r[tenant] = max(r[tenant], revision)
	}
}

// fenceFile is the content of Options.RedactionFencePath.
type fenceFile struct {
	Revisions redactionRevisions `json:"revisions"`
}

// revisionPoll is the last answer of a majority of a shard's voters.
type revisionPoll struct {
	slot      chan struct{} // Guards the other fields.
	startedAt time.Time
	revisions redactionRevisions
}

func (c *catalogAccess) registerFenceHandlers() {
	rpc.Register(c.options.Transport, methodSaveRevision,
		func(_ context.Context, revisions redactionRevisions) (struct{}, error) {
			return struct{}{}, c.saveRevisions(revisions)
		})
	rpc.Register(c.options.Transport, methodListRevisions,
		func(_ context.Context, afterIndex uint64) (redactionRevisions, error) {
			revisions, err := c.loadRevisions()
			maps.DeleteFunc(revisions, func(_ string, revision uint64) bool { return revision <= afterIndex })
			return revisions, err
		})
}

// hasAcknowledgedState reports whether State has every change for which waitForLeaseHolders has returned.
func (c *catalogAccess) hasAcknowledgedState() bool {
	lease := c.lease.Load()
	return lease.isValid() && !lease.isDegraded && c.state.GetIndex() >= lease.firstIndex
}

// loadRevisions returns those of State and of the file. A lease makes up for a damaged file.
func (c *catalogAccess) loadRevisions() (redactionRevisions, error) {
	hasLease := c.hasAcknowledgedState()
	revisions := redactionRevisions(c.state.ListRedactionRevisions())
	if index := c.state.GetRevocationIndex(); index != 0 {
		revisions[revocationKey] = index
	}
	var saved fenceFile
	data, err := os.ReadFile(c.options.RedactionFencePath)
	if err == nil {
		err = wire.UnmarshalCheckedJSON(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !hasLease {
		return nil, model.Errorf(model.CodeUnavailable, "read path=%s: %v", c.options.RedactionFencePath, err)
	}
	revisions.addRevisions(saved.Revisions)
	return revisions, nil
}

func (c *catalogAccess) saveRevisions(added redactionRevisions) error {
	if c.options.RedactionFencePath == "" {
		return nil
	}
	c.fenceFileMutex.Lock()
	defer c.fenceFileMutex.Unlock()
	revisions, err := c.loadRevisions()
	if err != nil {
		return err
	}
	revisions.addRevisions(added)
	data, _ := wire.MarshalCheckedJSON(fenceFile{revisions}) // It has only strings and numbers.
	directory := filepath.Dir(c.options.RedactionFencePath)
	if err := renameio.WriteFile(c.options.RedactionFencePath, data, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return fileutil.SyncDirectory(directory)
}

// callUntilSufficient repeats call for each peer until it succeeds. It returns the responses once isSufficient accepts
// them, or those that it has at the end of ctx.
func callUntilSufficient[Response any](
	ctx context.Context, peers []model.Peer, call func(context.Context, model.Peer) (Response, error),
	isSufficient func(map[model.NodeID]Response) bool,
) map[model.NodeID]Response {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	var mutex sync.Mutex
	responses := map[model.NodeID]Response{}
	for _, peer := range peers {
		calls.Go(func() {
			response, err := call(ctx, peer)
			for ; err != nil; response, err = call(ctx, peer) {
				if admission.Sleep(ctx, heartbeatInterval) != nil {
					return
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if responses[peer.ID] = response; isSufficient(responses) {
				cancel()
			}
		})
	}
	calls.Wait()
	cancel()
	return responses
}

// hasVoterMajority reports whether most voters of shard pass isCounted.
func hasVoterMajority(shard *catalog.Shard, isCounted func(model.NodeID) bool) bool {
	voters := shard.Voters
	if len(voters) == 0 {
		voters = listPeerIDs(shard.InitialMembers)
	}
	voterCount := 0
	for _, id := range voters {
		if isCounted(id) {
			voterCount++
		}
	}
	return voterCount > len(voters)/2
}

// listUnfencedShards returns the shards whose voters outside fencedNodes are a majority.
func listUnfencedShards(shards []*catalog.Shard, fencedNodes map[model.NodeID]struct{}) (ids []model.ShardID) {
	isUnfenced := func(id model.NodeID) bool {
		_, isFenced := fencedNodes[id]
		return !isFenced
	}
	for _, shard := range shards {
		if hasVoterMajority(shard, isUnfenced) {
			ids = append(ids, shard.ID)
		}
	}
	return ids
}

func (c *catalogAccess) listPeers() (peers []model.Peer) {
	for _, node := range c.state.ListNodes() {
		peers = append(peers, node.Peer)
	}
	return peers
}

// fenceShards returns nil once no leader without a lease appends a batch of tenant before it has applied revision.
func (c *catalogAccess) fenceShards(ctx context.Context, tenant string, revision uint64) error {
	callContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	shards := c.state.ListShards()
	fencedNodes := callUntilSufficient(callContext, c.listPeers(),
		func(ctx context.Context, peer model.Peer) (struct{}, error) {
			return rpc.Invoke[redactionRevisions, struct{}](
				ctx, c.options.Transport, peer, rpc.Control, methodSaveRevision, redactionRevisions{tenant: revision})
		},
		func(nodes map[model.NodeID]struct{}) bool { return len(listUnfencedShards(shards, nodes)) == 0 })
	if ids := listUnfencedShards(shards, fencedNodes); len(ids) > 0 {
		return model.Errorf(model.CodeUnavailable, "the change is stored, but most voters of shards=%v are unreachable "+
			"and can still accept batches without it; repeat the request", ids)
	}
	return admission.Sleep(ctx, fenceLifetime)
}

// ConfirmRedaction returns nil once State has the rules of tenant that were acknowledged before the call. This node must
// be a voter of shard. It needs no catalog leader unless the rules have changed.
func (c *catalogAccess) ConfirmRedaction(ctx context.Context, shard model.ShardID, tenant string) error {
	if c.hasAcknowledgedState() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	revisions, err := c.pollShardRevisions(ctx, shard)
	if err == nil && c.WaitForIndex(ctx, revisions[tenant]) != nil {
		err = model.Errorf(model.CodeUnavailable, "the shard leader lacks the redaction rules of revision=%d",
			revisions[tenant])
	}
	if c.hasAcknowledgedState() {
		return nil
	}
	return err
}

// pollShardRevisions returns the revisions after State that a majority of the voters of shard have.
func (c *catalogAccess) pollShardRevisions(ctx context.Context, shard model.ShardID) (redactionRevisions, error) {
	var voters []model.Peer
	if host := c.host.Load(); host != nil {
		if group := host.GetGroup(GetShardGroup(shard)); group != nil {
			voters = group.Status().Voters
		}
	}
	revisions, isAnswered := c.pollRevisions(ctx, shard, voters,
		func(responses map[model.NodeID]redactionRevisions) bool { return len(responses) > len(voters)/2 })
	if !isAnswered {
		return nil, model.Errorf(model.CodeUnavailable,
			"the leader of shard=%d reaches neither the catalog nor a majority of its voters", shard)
	}
	return revisions, nil
}

// pollRevisions returns the revisions after State that peers have, once their responses pass isMajority. Calls with
// one key share those for fenceLifetime.
func (c *catalogAccess) pollRevisions(
	ctx context.Context, key model.ShardID, peers []model.Peer, isMajority func(map[model.NodeID]redactionRevisions) bool,
) (_ redactionRevisions, isAnswered bool) {
	oldestStart := time.Now().Add(-fenceLifetime)
	value, _ := c.revisionPolls.LoadOrStore(key, &revisionPoll{slot: make(chan struct{}, 1)})
	poll := value.(*revisionPoll)
	select {
	case poll.slot <- struct{}{}:
		defer func() { <-poll.slot }()
	case <-ctx.Done():
		return nil, false
	}
	if poll.startedAt.After(oldestStart) {
		return poll.revisions, true
	}
	startedAt, index := time.Now(), c.state.GetIndex()
	responses := callUntilSufficient(ctx, peers,
		func(ctx context.Context, peer model.Peer) (redactionRevisions, error) {
			return rpc.Invoke[uint64, redactionRevisions](
				ctx, c.options.Transport, peer, rpc.Control, methodListRevisions, index)
		}, isMajority)
	if !isMajority(responses) {
		return nil, false
	}
	poll.startedAt, poll.revisions = startedAt, redactionRevisions{}
	for _, revisions := range responses {
		poll.revisions.addRevisions(revisions)
	}
	return poll.revisions, true
}
