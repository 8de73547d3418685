package control

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Ingest needs no catalog, also with a user's token. Sign-outs therefore pass the fence of the redaction rules.

const (
	// revocationKey has the index of the last sign-out in redactionRevisions. No tenant has that name.
	revocationKey = "\x00revoked_tokens"
	// anyShard is the key of the revisionPoll that a majority of any shard answers.
	anyShard = model.ShardID(math.MaxUint16)
)

// RevokeToken commits token. Once it has returned nil, every node refuses that after WaitForRevokedTokens.
func (c *catalogAccess) RevokeToken(ctx context.Context, token catalog.RevokedToken) error {
	result, err := c.submit(ctx, catalog.Command{RevokeToken: &token})
	if err == nil {
		err = c.waitForLeaseHolders(ctx, result.Index)
	}
	if err != nil {
		return err
	}
	return c.fenceShards(ctx, revocationKey, result.Index)
}

// WaitForRevokedTokens returns once State has every token for which RevokeToken has returned nil on any node. It needs
// the catalog only if this node lacks one, or reaches no majority of any shard.
func (c *membership) WaitForRevokedTokens(ctx context.Context) error {
	if c.hasAcknowledgedState() || c.IsRegistered() && c.hasFencedRevocations(ctx) {
		return nil
	}
	return c.confirmState(ctx)
}

// hasFencedRevocations reports whether a majority of some shard's voters knows of no sign-out that State lacks.
func (c *catalogAccess) hasFencedRevocations(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	shards := c.state.ListShards()
	revisions, isAnswered := c.pollRevisions(ctx, anyShard, c.listPeers(), func(responses map[model.NodeID]redactionRevisions) bool {
		return slices.ContainsFunc(shards, func(shard *catalog.Shard) bool {
			return hasVoterMajority(shard, func(id model.NodeID) bool {
				_, hasAnswered := responses[id]
				return hasAnswered
			})
		})
	})
	return isAnswered && revisions[revocationKey] <= c.state.GetIndex()
}
