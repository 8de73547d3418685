package control

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// RaiseVersion finalizes an upgrade: it raises the cluster version to the one that every member supports.
func (c *catalogAccess) RaiseVersion(ctx context.Context) error {
	if err := c.confirmUpgradedNodes(ctx); err != nil {
		return err
	}
	command, previousVersion := catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}}, c.state.GetClusterVersion()
	result, err := c.submit(ctx, command)
	if err == nil && previousVersion < model.Version040 { // Only a command of the new version can have a CopyIDGap.
		result, err = c.submit(ctx, command)
	}
	if err == nil {
		c.Propagate(ctx, result.Index)
	}
	return err
}

// confirmUpgradedNodes returns CodeConflict unless each upgraded member answers with its registered version. The
// catalog learns only seconds later that one has stopped for a rollback.
func (c *catalogAccess) confirmUpgradedNodes(ctx context.Context) error {
	if err := c.Sync(ctx); err != nil {
		return err
	}
	var calls errgroup.Group
	for _, node := range c.state.ListNodes() {
		if node.MaxVersion <= c.state.GetClusterVersion() {
			continue
		}
		calls.Go(func() error {
			version, err := rpc.Invoke[struct{}, model.ClusterVersion](
				ctx, c.options.Transport, node.Peer, rpc.Control, methodGetMaxVersion, struct{}{})
			if err != nil || version < node.MaxVersion {
				return model.Errorf(model.CodeConflict, "node name=%q is down or unreachable, and may have been "+
					"rolled back; start or remove it", node.Name)
			}
			return nil
		})
	}
	return calls.Wait()
}

// raiseUnsupportedVersion finalizes the upgrade of a cluster below model.MinClusterVersion, at which this build does not
// serve. It returns once every member runs this release, or ctx has ended.
func (c *catalogAccess) raiseUnsupportedVersion(ctx context.Context) {
	for ctx.Err() == nil && c.state.GetClusterVersion() < model.MinClusterVersion && c.RaiseVersion(ctx) != nil {
		select {
		case <-time.After(sealInterval):
		case <-ctx.Done():
		}
	}
}

func (c *catalogAccess) describeUnsupportedVersion() string {
	var pendingNames []string
	for _, node := range c.state.ListNodes() {
		if !node.Up || node.MaxVersion < model.MaxClusterVersion {
			pendingNames = append(pendingNames, node.Name)
		}
	}
	return fmt.Sprintf("cluster_version=%d is below min_version=%d, so the upgrade needs all nodes at once; start this "+
		"release on nodes=%q or declare them lost, or first finalize the upgrade to the previous release",
		c.state.GetClusterVersion(), model.MinClusterVersion, pendingNames)
}
