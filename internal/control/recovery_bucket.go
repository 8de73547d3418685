package control

import (
	"cmp"
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// bucketTimeout bounds the delay that an outage of the bucket adds to a recovery.
	bucketTimeout = 20 * time.Second
	// runningNodeFenceTimeout replaces it while the recovery waits for lost nodes that have run on.
	runningNodeFenceTimeout = time.Minute
)

// RecoveryBucket is what a recovery needs of the object store.
type RecoveryBucket interface {
	// FindLaterBackup returns the newest backup if it is later than state, and else nil. It returns CodeConflict if one of
	// survivors is fenced.
	FindLaterBackup(ctx context.Context, state *catalog.State, survivors []model.NodeID) (*LaterBackup, error)
	// FenceNodes returns once nodes must have exited and, with hasLaterBackup, their last changes of the bucket are visible.
	FenceNodes(ctx context.Context, clusterID uint64, nodes []model.NodeID, hasLaterBackup bool) error
}

// LaterBackup is a backup that the lost nodes have written since their last contact with the survivors.
type LaterBackup struct {
	PointTime      model.Time          // Zero without a restore point.
	DeletedObjects []model.CopyID      // See catalog.RecoverCommand.
	Rules          *catalog.LaterRules // Nil without a restore point.
}

// BucketFindings is what a recovery has learned from the bucket.
type BucketFindings struct {
	HasLaterBackup bool
	LaterPointTime model.Time // See LaterBackup.
	BucketError    string     // Why the bucket is not checked or not fenced yet, or "".
}

// SetRecoveryBucket must precede Run on a node with an object store.
func (r *recoverer) SetRecoveryBucket(bucket RecoveryBucket) { r.bucket = bucket }

// prepareBucket adds to plan the objects that the lost nodes have deleted, and the rules that they have changed, and,
// if mustFence, first keeps them from deleting more. An outage of the bucket prevents no recovery: the next backup then
// writes the fence.
func (r *recoverer) prepareBucket(ctx context.Context, plan *recoveryPlan, mustFence bool) (BucketFindings, error) {
	var findings BucketFindings
	if r.bucket == nil {
		return findings, nil
	}
	state := plan.state
	findLaterBackup := func() error {
		if plan.catalog == nil { // Backups and deletions need the catalog.
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
		defer cancel()
		later, err := r.bucket.FindLaterBackup(ctx, state, plan.survivors)
		if later != nil {
			findings.HasLaterBackup, findings.LaterPointTime = true, later.PointTime
			plan.command.DeletedObjects = append(plan.command.DeletedObjects, later.DeletedObjects...)
			plan.command.LaterRules = cmp.Or(later.Rules, plan.command.LaterRules)
		}
		return err
	}
	fenceAndFindBackup := func() error {
		timeout := bucketTimeout
		if findings.HasLaterBackup {
			timeout = runningNodeFenceTimeout
		}
		fenceContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := r.bucket.FenceNodes(fenceContext, state.GetCluster().ID, plan.command.Nodes, findings.HasLaterBackup); err != nil {
			return err
		}
		return findLaterBackup()
	}
	err := findLaterBackup()
	if hadLaterBackup := findings.HasLaterBackup; mustFence && (err == nil || hadLaterBackup) {
		// A backup that first appears after the fence also needs the wait for the last changes of the lost nodes.
		if err = fenceAndFindBackup(); err == nil && findings.HasLaterBackup && !hadLaterBackup {
			err = fenceAndFindBackup()
		}
	}
	if err != nil && !model.HasCode(err, model.CodeConflict) {
		findings.BucketError, err = err.Error(), nil
	}
	return findings, err
}
