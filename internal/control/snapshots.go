package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// resolveTimeout lets a read without a quorum of the catalog fail before a client's usual timeout of 10 s.
const resolveTimeout = 8 * time.Second

// snapshotService pins, resolves and releases snapshots, once the node has registered.
type snapshotService struct {
	*membership
	pins  pinQueues
	holds holdTable
}

func newSnapshotService(member *membership) *snapshotService {
	service := &snapshotService{membership: member}
	service.pins.byTenant, service.holds.byLayout = map[string]*pinQueue{}, map[catalog.Layout]*layoutHold{}
	return service
}

// WaitForCommits waits until the newest epoch includes every position.
func (c *snapshotService) WaitForCommits(ctx context.Context, positions []model.LogPosition) error {
	return c.waitForEpoch(ctx, positions, c.state.GetNewestEpoch)
}

func (c *snapshotService) waitForEpoch(
	ctx context.Context, positions []model.LogPosition, getEpoch func() *catalog.Epoch,
) error {
	if err := c.waitForRegistration(ctx); err != nil {
		return err
	}
	for _, position := range positions {
		if int(position.Shard) >= c.state.GetTargetShardCount() { // The shard can have just been added.
			if err := c.Sync(ctx); err != nil {
				return err
			}
		}
		if shardCount := c.state.GetTargetShardCount(); int(position.Shard) >= shardCount {
			return model.Errorf(model.CodeInvalidArgument,
				"commit token=%s names shard=%d, but the cluster has %d shards",
				model.FormatCommitToken(position), position.Shard, shardCount)
		}
	}
	return c.waitUntil(ctx, "no epoch includes the commit tokens yet", func() bool {
		epoch := getEpoch()
		return epoch != nil && !slices.ContainsFunc(positions, func(position model.LogPosition) bool {
			return epoch.Cuts.GetIndex(position.Shard) < position.Index
		})
	})
}

// CheckCreator returns CodePermissionDenied if a principal other than that of ctx has created the pin id, or an
// incident holds it.
func (c *snapshotService) CheckCreator(ctx context.Context, tenant, id string) error {
	reference, err := c.parseSnapshotID(ctx, tenant, id)
	if err == nil {
		err = c.WaitForIndex(ctx, reference.CatalogIndex)
	}
	if err != nil {
		return err
	}
	if c.state.IsPinExtended(tenant, reference, "") {
		return model.Errorf(model.CodePermissionDenied, "an incident holds snapshot=%s; end that hold first", id)
	}
	if creator := c.state.GetPinCreator(tenant, reference); creator != 0 && creator != auth.GetKeyID(ctx) {
		return model.Errorf(model.CodePermissionDenied,
			"another API key or user has created snapshot=%s; only its creator or scope=admin can release it", id)
	}
	return nil
}

// Release ends a pin. Once it has returned nil or CodeGone, no node answers a new read under id.
func (c *snapshotService) Release(ctx context.Context, tenant, id string) error {
	reference, err := c.parseSnapshotID(ctx, tenant, id)
	if err != nil {
		return err
	}
	if reference.UnpinnedEpoch != 0 {
		return model.Errorf(model.CodeInvalidArgument,
			"snapshot=%s is the epoch of a read without a snapshot, and holds no pin", id)
	}
	if err := c.state.CheckHistory(tenant, reference); err != nil {
		return err
	}
	command := catalog.ReleaseCommand{Pin: reference.CatalogIndex, Ordinal: reference.Ordinal}
	result, err := c.submit(ctx, catalog.Command{Release: &command})
	if err != nil && !model.HasCode(err, model.CodeGone) {
		return err
	}
	return cmp.Or(c.waitForLeaseHolders(ctx, result.Index), err)
}

func (c *snapshotService) parseSnapshotID(ctx context.Context, tenant, id string) (catalog.SnapshotReference, error) {
	if err := c.waitForRegistration(ctx); err != nil {
		return catalog.SnapshotReference{}, err
	}
	return c.state.ParseSnapshotID(tenant, id)
}

// ResolveSnapshot returns the snapshot with the given ID, or an unpinned snapshot of the newest epoch for an empty ID.
func (c *snapshotService) ResolveSnapshot(ctx context.Context, tenant, id string) (catalog.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	if id == "" {
		requestTime := c.clock.GetLowerBound()
		err := c.waitForRegistration(ctx)
		if err == nil {
			err = c.confirmState(ctx)
		}
		if err != nil {
			return catalog.Snapshot{}, err
		}
		return c.state.GetNewestSnapshot(tenant, requestTime)
	}
	reference, err := c.parseSnapshotID(ctx, tenant, id)
	if err == nil {
		err = c.confirmState(ctx)
	}
	if err == nil {
		err = c.WaitForIndex(ctx, reference.CatalogIndex)
	}
	if err != nil {
		return catalog.Snapshot{}, err
	}
	return c.state.GetSnapshot(tenant, reference)
}
