package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	retryInterval = time.Second
	// nodeStepTimeout lets a node copy its whole log forward.
	nodeStepTimeout = 5 * time.Minute
	maxWaitBytes    = 1000
	// staleReservationAge is the age at which a write is taken for that of a node that has failed. If it is not, its job
	// fails and is repeated. No write with a replaced value is in flight by then.
	staleReservationAge = 2 * time.Minute
)

// step is the coordinator's state of one catalog.Erasure.Step. A new coordinator starts without any.
type step struct {
	*Service
	erasure        catalog.Erasure
	finishedNodes  map[model.NodeID]bool
	scan           scanState
	bucketPurgedAt time.Time // Of the last call of Options.PurgeBucket, which returned bucketError.
	bucketError    error
}

// coordinate advances an erasure until it or ctx ends.
func (s *Service) coordinate(ctx context.Context, id uint64) {
	var current *step
	for ctx.Err() == nil {
		erasure, err := s.state.GetErasure(id)
		if err != nil || !erasure.IsRunning() {
			return
		}
		if current == nil || current.erasure.Step != erasure.Step {
			current = &step{Service: s, finishedNodes: map[model.NodeID]bool{}, scan: newScanState()}
		}
		current.erasure = erasure
		err = current.advance(ctx)
		if current.publishWait(ctx, err); err != nil {
			_ = admission.Sleep(ctx, retryInterval) // The loop checks ctx.
		}
	}
}

func (s *step) commit(ctx context.Context, command catalog.ErasureCommand) error {
	command.ID, command.Step = s.erasure.ID, s.erasure.Step
	return s.options.Catalog.UpdateErasure(ctx, command)
}

// publishWait masks cause, because an error can quote the name of a service or a column.
func (s *step) publishWait(ctx context.Context, cause error) {
	var wait string
	if cause != nil {
		masker, _ := s.getMasker(ctx, &s.erasure) // Without a key, no part has been read.
		wait = masker.MaskString(cause.Error())
		wait = string([]rune(wait[:min(len(wait), maxWaitBytes)])) // CBOR text must be valid UTF-8.
	}
	if erasure, _ := s.state.GetErasure(s.erasure.ID); erasure.Wait != wait && erasure.Step == s.erasure.Step {
		_ = s.commit(ctx, catalog.ErasureCommand{Wait: &wait}) // The next call repeats it.
	}
}

// advance does some work, or returns what the erasure waits for.
func (s *step) advance(ctx context.Context) (err error) {
	defer admission.RecoverPanic(&err)
	switch phase := s.erasure.Phase; {
	case phase == catalog.AwaitingSnapshots:
		err = s.checkSnapshots()
	case phase == catalog.DeletingCopies:
		err = s.checkDeletion(ctx)
	case s.erasure.Scan.FenceEpoch == 0:
		return s.commitFence(ctx)
	default:
		if pendingParts := s.state.ListParts(s.erasure.IsPending); len(pendingParts) > 0 {
			return s.scanParts(ctx, pendingParts)
		}
	}
	if err != nil {
		return err
	}
	return s.commit(ctx, catalog.ErasureCommand{EndsStep: true})
}

// runRemainingNodeSteps returns nil once every member has finished the nodeStep of s.
func (s *step) runRemainingNodeSteps(ctx context.Context, timeout time.Duration) error {
	nodes := slices.DeleteFunc(slices.Clone(s.state.ListNodes()), func(node *catalog.Node) bool { return s.finishedNodes[node.ID] })
	failures := s.runNodeSteps(ctx, &s.erasure, nodes, timeout)
	for _, node := range nodes {
		s.finishedNodes[node.ID] = failures[node.Name] == nil
	}
	return describeFailures(failures)
}

// commitFence moves every unmasked row into a part. The first fence needs no node that is down, so that the stored rows
// are masked during an outage too.
func (s *step) commitFence(ctx context.Context) error {
	// An erasure cannot collect the values that another has masked, so that one must have masked their quotes.
	if err := s.checkPredecessor(ctx, catalog.DeletingCopies); err != nil {
		return err
	}
	isFirstFence, timeout := s.erasure.Phase == catalog.ErasingRows && !s.erasure.Scan.LacksNodes, nodeStepTimeout
	if isFirstFence {
		timeout = callTimeout
	}
	if err := s.reportRuleFiles(ctx); err != nil { // Backups keep a file that is deleted before the last check.
		return err
	}
	nodeError := s.runRemainingNodeSteps(ctx, timeout)
	if nodeError != nil && !isFirstFence {
		return nodeError
	}
	// A flush covers the entries before an empty command, also those that are uncommitted or had no effect.
	shards := slices.DeleteFunc(s.state.ListShards(), (*catalog.Shard).IsPending)
	err := admission.ForEach(ctx, len(shards), len(shards), func(ctx context.Context, index int) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if _, err := s.options.Shards.Commit(ctx, shards[index].ID, shard.Command{}); err != nil {
			return fmt.Errorf("a leader of shard=%d: %w", shards[index].ID, err)
		}
		return nil
	})
	if err == nil {
		err = s.options.Shards.FlushAll(ctx)
	}
	if err != nil {
		return err
	}
	return s.commit(ctx, catalog.ErasureCommand{Fence: &catalog.ErasureFence{LacksNodes: nodeError != nil}})
}

// checkPredecessor fails until the earlier erasures of the tenant have reached phase. If s revokes snapshots, so do
// they, because those that delay them can have the values of s too.
func (s *step) checkPredecessor(ctx context.Context, phase catalog.ErasurePhase) error {
	predecessor := s.state.FindPredecessor(&s.erasure, phase)
	if predecessor == nil {
		return nil
	}
	if s.erasure.RevokesSnapshots && !predecessor.RevokesSnapshots {
		command := catalog.ErasureCommand{ID: predecessor.ID, RevokesSnapshots: true}
		if err := s.options.Catalog.UpdateErasure(ctx, command); err != nil {
			return err
		}
	}
	return fmt.Errorf("the earlier erasure id=%016x of its tenant; see its status", predecessor.ID)
}

func (s *step) checkSnapshots() error {
	switch reads := s.state.DescribeOlderReads(s.erasure.Selector.Tenant, s.erasure.BarrierEpoch); {
	case reads.PinCount > 0:
		return fmt.Errorf("snapshot_count=%d with the unmasked rows, with incident_hold_count=%d, until %s; "+
			"release or revoke them", reads.PinCount, reads.ExtendedCount, model.Time(reads.ExpiresAt).UTC().Format(time.RFC3339))
	case reads.Exist:
		return fmt.Errorf("the reads in flight, and the cursors without a snapshot, which last %s", catalog.RecentEpochLifetime)
	default:
		return nil
	}
}

// checkDeletion follows each copy from its part, or from its reservation, through the garbage list.
func (s *step) checkDeletion(ctx context.Context) error {
	if s.erasure.PartsDeletedAt == 0 {
		if err := s.checkReplacedParts(); err != nil {
			return err
		}
		return s.runRemainingNodeSteps(ctx, callTimeout)
	}
	if s.erasure.WritesEndedAt == 0 {
		return s.checkWrites(ctx)
	}
	if err := s.checkGarbage(); err != nil {
		return err
	}
	if err := s.checkPredecessor(ctx, catalog.ErasureComplete); err != nil { // It keeps the values that it has collected.
		return err
	}
	if err := s.reportRuleFiles(ctx); err != nil {
		return err
	}
	if err := s.runRemainingNodeSteps(ctx, nodeStepTimeout); err != nil {
		return err
	}
	if time.Since(s.bucketPurgedAt) >= maxRetryDelay { // It lists the whole bucket.
		s.bucketError = s.options.PurgeBucket(ctx, s.erasure.DeletionIndex)
		s.bucketPurgedAt = time.Now()
	}
	return s.bucketError
}

func (s *step) checkReplacedParts() error {
	if len(s.state.ListParts(s.erasure.AwaitsDeletionOf)) == 0 {
		return nil
	}
	return fmt.Errorf("replaced parts, which are kept for %s after their last read; an expired part is also kept for "+
		"the snapshots from before its expiry, and a flush for those of other tenants; release or revoke them", catalog.RecentEpochLifetime)
}

func (s *step) checkWrites(ctx context.Context) error {
	staleCopies := s.state.ListReservations(min(s.erasure.PartsDeletedAt, s.state.GetLeaseTime()-staleReservationAge))
	if len(staleCopies) > 0 {
		if err := s.options.Catalog.AbandonCopies(ctx, staleCopies); err != nil {
			return err
		}
	}
	if len(s.state.ListReservations(s.erasure.PartsDeletedAt)) > 0 {
		return fmt.Errorf("the writes of files and objects that are in flight, for up to %s", staleReservationAge)
	}
	return nil
}

func (s *step) checkGarbage() (err error) {
	for _, garbage := range s.state.ListGarbage() {
		switch node := s.state.GetNode(garbage.Node); {
		case garbage.ObsoleteAt > s.erasure.WritesEndedAt:
		case node != nil && !node.Up:
			return describeFailures(map[string]error{node.Name: errNodeDown})
		case garbage.IsObject():
			err = errors.New("the deletion of replaced objects, which follows two backups; if it takes over 5 minutes, " +
				"see `epochstore admin status`, and delete any copy under abandoned-backups/")
		case err == nil:
			err = errors.New("the deletion of replaced files")
		}
	}
	return err
}
