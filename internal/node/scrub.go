package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
)

const (
	fileCheckInterval    = 2 * time.Second
	defaultScrubInterval = time.Minute
)

// scrubRaftState returns consensus.ErrStaleDisk once a file that the next start needs is missing or corrupt, and the
// cluster can do without this node. Until then the node serves from memory, and its replicas and copies do not count.
func (n *node) scrubRaftState(ctx context.Context) error {
	for {
		damage := n.findDamage(ctx)
		if damage == nil {
			return nil
		}
		n.options.Logger.Error("the node will join as a new one once the cluster can do without it", "reason", damage)
		n.damage.Store(&damage)
		if n.waitUntilReplaceable(ctx) {
			n.host.TransferAllLeadership(ctx)
			return damage
		}
		if ctx.Err() == nil {
			n.damage.Store(nil)
		}
	}
}

func (n *node) getScrubInterval() time.Duration {
	return cmp.Or(n.options.Config.Tiers.ScrubInterval, defaultScrubInterval)
}

// findDamage returns nil only once ctx has ended.
func (n *node) findDamage(ctx context.Context) error {
	checks, checkContext := errgroup.WithContext(ctx)
	repeat := func(interval time.Duration, check func(context.Context) error) {
		checks.Go(func() error {
			for admission.Sleep(checkContext, interval) == nil {
				if err := check(checkContext); errors.Is(err, consensus.ErrStaleDisk) {
					return err
				}
			}
			return nil
		})
	}
	repeat(fileCheckInterval, n.checkFiles)
	repeat(n.getScrubInterval(), func(ctx context.Context) error {
		return retryRead(ctx, func() error { return n.host.VerifyFiles(ctx) }, n.directory.probeDevice)
	})
	return checks.Wait()
}

// waitUntilReplaceable returns false if ctx ends first, or if the files are intact again, as after the release of a
// corrupt segment.
func (n *node) waitUntilReplaceable(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	var verification sync.WaitGroup
	defer verification.Wait()
	defer cancel()
	verification.Go(func() {
		for admission.Sleep(ctx, max(n.getScrubInterval(), 2*fileCheckInterval)) == nil {
			if n.host.CheckFiles(ctx) == nil && n.host.VerifyFiles(ctx) == nil {
				n.options.Logger.Info("the Raft state has no damaged file any more, so the node keeps its identity")
				cancel()
			}
		}
	})
	// Two nodes that find damage at once see each other's failure after the pause, and both keep running.
	for admission.Sleep(ctx, fileCheckInterval) == nil {
		if n.control.Sync(ctx) != nil {
			continue
		}
		state, observations := n.control.State(), n.control.GetObservations()
		if self := state.GetNode(n.control.Self().ID); self != nil && observations.Failures[self.ID] != "" &&
			state.CheckRedundancy(self, catalog.Replaced, observations) == nil {
			return true
		}
	}
	return false
}

func (n *node) checkFiles(ctx context.Context) error {
	if err := n.host.CheckFiles(ctx); err != nil {
		return err // An identity file must not be paired with incomplete state.
	}
	isRestored, err := n.directory.restoreIdentityFile()
	if isRestored {
		n.options.Logger.Warn("the identity file was missing or corrupt, and is written again", "error", err)
	}
	return err
}
