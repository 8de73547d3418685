package node

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	registrationPollInterval = 100 * time.Millisecond
	retiredStatePollInterval = 5 * time.Second
)

// deleteRetiredState reuses the part files of earlier identities, and deletes the rest of their state once the cluster
// has all its replicas and copies without it.
func (n *node) deleteRetiredState(ctx context.Context) error {
	for delay := time.Duration(0); n.directory.hasRetiredState() && admission.Sleep(ctx, delay) == nil; {
		if delay = registrationPollInterval; !n.control.IsRegistered() {
			continue
		}
		delay = retiredStatePollInterval
		observations := n.control.GetObservations()
		observations.IsBucketUnusable = n.objectMonitor.Client == nil || n.objectMonitor.GetFailure() != nil
		err := n.store.AdoptRetiredFiles(ctx, n.directory.listRetiredPartFiles(), observations)
		if err == nil && n.checkReady() == nil &&
			n.control.State().ComputeObservedStatistics(observations).UnderReplicated == 0 {
			err = n.directory.deleteRetiredState()
		}
		if err != nil && ctx.Err() == nil {
			n.options.Logger.Warn("the retired state could not be reused or deleted", "error", err)
		}
	}
	return nil
}
