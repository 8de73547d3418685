package control

import (
	"context"
	"math/rand/v2"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// submit commits command exactly once and waits until State has applied it, also if the catalog refused it.
// After CodeUnavailable the command may still commit.
func (c *catalogAccess) submit(ctx context.Context, command catalog.Command) (catalog.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	result, err := c.proposeCommand(ctx, command)
	if err == nil {
		err = c.WaitForIndex(ctx, result.Index)
	}
	if err == nil && result.Error != nil {
		err = result.Error
	}
	return result, err
}

// proposeCommand returns once command has committed, which State can learn later. A refusal is in the result.
func (c *catalogAccess) proposeCommand(ctx context.Context, command catalog.Command) (catalog.Result, error) {
	command.RequestID = rand.Uint64() | 1
	command.AddCopyIDGap(c.state.GetClusterVersion())
	return invokeLeader[[]byte, catalog.Result](ctx, c, rpc.Control, methodPropose, catalog.EncodeCommand(command))
}

func (c *catalogAccess) commit(ctx context.Context, command catalog.Command) error {
	_, err := c.submit(ctx, command)
	return err
}

// ReserveCopies returns locations with copy IDs. Each must be committed within catalog.ReservationLifetime,
// or it becomes garbage.
func (c *catalogAccess) ReserveCopies(ctx context.Context, locations []catalog.Location) ([]catalog.Location, error) {
	result, err := c.submit(ctx, catalog.Command{Reserve: &catalog.ReserveCommand{Locations: locations}})
	return result.Locations, err
}

// AbandonCopies turns reserved copies into garbage, except those that are already committed.
func (c *catalogAccess) AbandonCopies(ctx context.Context, copies []model.CopyID) error {
	return c.commit(ctx, catalog.Command{Abandon: &catalog.AbandonCommand{Copies: copies}})
}

// CommitRewrite replaces inputs by outputs from the next epoch on. It returns CodeConflict if an input is not live.
func (c *catalogAccess) CommitRewrite(ctx context.Context, inputs []model.PartID, outputs []catalog.Part) error {
	return c.commit(ctx, catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: inputs, Outputs: outputs}})
}

// CommitMerge is CommitRewrite for outputs that follow a catalog.MergePlan.
func (c *catalogAccess) CommitMerge(ctx context.Context, command catalog.RewriteCommand) error {
	return c.commit(ctx, catalog.Command{Rewrite: &command})
}

// Relocate adds reserved copies to a part, and turns the copies in remove into garbage.
func (c *catalogAccess) Relocate(ctx context.Context, part model.PartID, add []catalog.Location, remove []model.CopyID) error {
	return c.commit(ctx, catalog.Command{Relocate: &catalog.RelocateCommand{Part: part, Add: add, Remove: remove}})
}

// UpdateAbsences returns CodeConflict if a lost part of command has ended or has got a file.
func (c *catalogAccess) UpdateAbsences(ctx context.Context, command catalog.AbsenceCommand) error {
	return c.commit(ctx, catalog.Command{Absence: &command})
}

// SetLookupRoot returns CodeConflict if another node has replaced the root first.
func (c *catalogAccess) SetLookupRoot(ctx context.Context, command catalog.LookupRootCommand) error {
	return c.commit(ctx, catalog.Command{SetLookupRoot: &command})
}

// CommitArchive replaces the entries of cold parts by the entry of the manifest file that lists them.
func (c *catalogAccess) CommitArchive(ctx context.Context, inputs []catalog.Part, manifest catalog.Part) error {
	return c.commit(ctx, catalog.Command{Archive: &catalog.ArchiveCommand{Inputs: inputs, Manifest: manifest}})
}

// Unarchive returns the parts of a manifest file to the catalog.
func (c *catalogAccess) Unarchive(ctx context.Context, command catalog.ArchiveCommand) error {
	return c.commit(ctx, catalog.Command{Unarchive: &command})
}

// SplitManifest commits command.
func (c *catalogAccess) SplitManifest(ctx context.Context, command catalog.SplitManifestCommand) error {
	return c.commit(ctx, catalog.Command{SplitManifest: &command})
}

// ImportParts adds the parts of an earlier cluster. It returns CodeConflict if that cluster was imported before.
func (c *catalogAccess) ImportParts(ctx context.Context, whole catalog.ImportCommand) error {
	for _, command := range catalog.SplitImport(whole) {
		if err := c.commit(ctx, catalog.Command{Import: &command}); err != nil {
			return err
		}
	}
	return nil
}

// UpdateRestorePoint commits command.
func (c *catalogAccess) UpdateRestorePoint(ctx context.Context, command catalog.RestorePointCommand) error {
	return c.commit(ctx, catalog.Command{RestorePoint: &command})
}

// UpdateRollups commits command.
func (c *catalogAccess) UpdateRollups(ctx context.Context, command catalog.RollupsCommand) error {
	return c.commit(ctx, catalog.Command{Rollups: &command})
}

// UpdateErasure commits command.
func (c *catalogAccess) UpdateErasure(ctx context.Context, command catalog.ErasureCommand) error {
	return c.commit(ctx, catalog.Command{Erasure: &command})
}

// PublishAnalysis returns CodeConflict if the analysis is outdated.
func (c *catalogAccess) PublishAnalysis(ctx context.Context, command catalog.PublishAnalysisCommand) error {
	return c.commit(ctx, catalog.Command{PublishAnalysis: &command})
}

// ConfirmDeleted removes deleted copies from the garbage list.
func (c *catalogAccess) ConfirmDeleted(ctx context.Context, copies []model.CopyID) error {
	return c.commit(ctx, catalog.Command{ConfirmDeleted: &catalog.ConfirmDeletedCommand{Copies: copies}})
}

// SetDraining starts or cancels the move of a node's replicas and copies to other nodes.
func (c *catalogAccess) SetDraining(ctx context.Context, name string, isDraining bool) error {
	return c.commit(ctx, catalog.Command{DrainNode: &catalog.DrainNodeCommand{Name: name, Draining: isDraining}})
}

// RemoveNode removes a drained or lost node from the cluster.
func (c *catalogAccess) RemoveNode(ctx context.Context, name string) error {
	return c.commit(ctx, catalog.Command{RemoveNode: &catalog.RemoveNodeCommand{Name: name}})
}

// AddShards starts to raise the number of shards to shardCount.
func (c *catalogAccess) AddShards(ctx context.Context, shardCount int) error {
	return c.commit(ctx, catalog.Command{AddShards: &catalog.AddShardsCommand{ShardCount: shardCount}})
}

// FinishSplit commits command.
func (c *catalogAccess) FinishSplit(ctx context.Context, command catalog.FinishSplitCommand) error {
	return c.commit(ctx, catalog.Command{FinishSplit: &command})
}
