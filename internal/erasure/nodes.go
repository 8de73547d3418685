package erasure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const nodeStepMethod = "erasure.node_step"

var errNodeDown = errors.New("it is down; start it, or wipe its disk and remove it")

// callNodes calls a method on nodes concurrently, and returns the errors by the name of the node.
func callNodes[Request any](
	ctx context.Context, self *member.Node, nodes []*catalog.Node, timeout time.Duration, method string, request Request,
) map[string]error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	failures := map[string]error{}
	for _, node := range nodes {
		calls.Go(func() {
			err := errNodeDown
			if node.Up {
				_, err = rpc.Invoke[Request, struct{}](ctx, self.Transport, node.Peer, rpc.Bulk, method, request)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[node.Name] = err
			}
		})
	}
	calls.Wait()
	return failures
}

// describeFailures returns nil for no failures.
func describeFailures(failures map[string]error) error {
	names := slices.Sorted(maps.Keys(failures))
	switch len(names) {
	case 0:
		return nil
	case 1:
		return fmt.Errorf("node=%s: %w", names[0], failures[names[0]])
	default:
		return fmt.Errorf("nodes=%v; node=%s: %w", names, names[0], failures[names[0]])
	}
}

// nodeStep asks a node for its share of the phase of an erasure.
type nodeStep struct {
	Erasure      catalog.Erasure
	CatalogIndex uint64
	FlushedCuts  model.Cuts
}

func (s *Service) runNodeSteps(
	ctx context.Context, erasure *catalog.Erasure, nodes []*catalog.Node, timeout time.Duration,
) (failures map[string]error) {
	step := nodeStep{Erasure: *erasure, CatalogIndex: s.state.GetIndex()}
	for _, shard := range s.state.ListShards() {
		step.FlushedCuts = append(step.FlushedCuts, shard.FlushedIndex)
	}
	return callNodes(ctx, s.node, nodes, timeout, nodeStepMethod, step)
}

func (s *Service) runNodeStep(ctx context.Context, step nodeStep) (_ struct{}, err error) {
	if err := s.options.Catalog.WaitForIndex(ctx, step.CatalogIndex); err != nil {
		return struct{}{}, err
	}
	if step.Erasure.Phase == catalog.DeletingCopies && step.Erasure.PartsDeletedAt == 0 {
		return struct{}{}, s.options.Store.CheckStaleRewrites()
	}
	masker, err := s.getMasker(ctx, &step.Erasure)
	phase := step.Erasure.Phase
	// A fence follows. Earlier writes can lack the rules or the values.
	if err == nil && phase != catalog.DeletingCopies {
		s.batches.drain()
	}
	if err == nil && phase != catalog.ErasingRows {
		if err = s.options.EraseDerived(ctx, step.Erasure, masker); err == nil && phase == catalog.DeletingCopies {
			err = s.options.PurgeNode(ctx, step.FlushedCuts, step.Erasure.DeletionIndex)
		}
		if err == nil && phase == catalog.DeletingCopies {
			err = s.reportSenderNames(ctx, &step.Erasure, masker)
		}
	}
	return struct{}{}, err
}

// reportSenderNames records a match in the stream tables, which outlast rows, and have names that no row has.
func (s *Service) reportSenderNames(ctx context.Context, erasure *catalog.Erasure, masker *redact.Masker) error {
	selector, hasMatch, hasValue := &erasure.Selector, false, masker.NewNameMatcher()
	s.options.Shards.VisitSenderNames(selector.Tenant, func(signal model.Signal, service, name string) {
		hasMatch = hasMatch || selector.HasSignal(signal) && (service == "" || selector.HasService(service)) &&
			hasValue(name)
	})
	if !hasMatch {
		return nil
	}
	return s.options.Catalog.UpdateErasure(ctx, catalog.ErasureCommand{
		ID: erasure.ID, Step: erasure.Step, Progress: &catalog.ErasureProgress{HasIdentityMatches: true},
	})
}
