// Package erasure masks values in the stored rows of a tenant, and then deletes every copy that had them.
//
// The catalog has the phase and the progress of each erasure. Its leader coordinates, and all nodes scan parts.
//
// Invariants:
//   - No epoch changes: a masked part replaces its input from the next epoch on.
//   - The rules are stored only encrypted, and each node deletes their key once the erasure has ended.
//   - The erasures of one tenant mask its rows and derived data one at a time, and end in the order of their starts.
//   - A phase ends only on evidence from the catalog or from every member, so a new coordinator repeats the checks.
package erasure

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const (
	pollInterval = 500 * time.Millisecond
	// callTimeout bounds a call that reads no part.
	callTimeout = 10 * time.Second
	// maxKeyCopyCount is the number of nodes that must have a key: one more than the fault model can lose.
	maxKeyCopyCount = 3
	maxServiceCount = 1000
)

// Catalog is the subset of *control.Client that a Service uses beside member.Catalog.
type Catalog interface {
	member.Catalog
	IsLeader() bool
	CheckRegistration() error
	WaitForIndex(ctx context.Context, index uint64) error
	BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error)
	HoldLayout(layout catalog.Layout) (release func())
	UpdateErasure(ctx context.Context, command catalog.ErasureCommand) error
}

// Shards is the subset of *shard.Manager that a Service uses.
type Shards interface {
	Commit(ctx context.Context, shard model.ShardID, command shard.Command) (model.LogPosition, error)
	FlushAll(ctx context.Context) error
	VisitSenderNames(tenant string, visit func(signal model.Signal, service, name string))
}

// Options configures a Service. The error of a hook says what the erasure waits for, and the hook is then called again.
type Options struct {
	Directory string // For the keys.
	Catalog   Catalog
	Shards    Shards
	Store     *tier.Store
	// EraseDerived removes the values from what this node has derived from rows. Every node calls it in
	// catalog.ErasingDerived and in catalog.DeletingCopies.
	EraseDerived func(context.Context, catalog.Erasure, *redact.Masker) error
	// ListCopyingRules returns the names of the rules whose results can have a changed copy of the selected rows.
	ListCopyingRules func(*catalog.Selector) []string
	// MaskInternalRows is redact.Masker.MaskBlock for a tenant that passes catalog.Erasure.IsDerivedTenant.
	MaskInternalRows func(*catalog.Erasure, *redact.Masker, *block.Block) (_ *block.Block, changedRowCount int, _ error)
	// PurgeNode deletes what the catalog does not list on this node, the entries of each shard's log up to cuts, and
	// those of the catalog's log up to catalogIndex.
	PurgeNode func(ctx context.Context, cuts model.Cuts, catalogIndex uint64) error
	// PurgeBucket deletes the objects that the catalog does not list, and the backups from before catalogIndex. It is
	// the last step.
	PurgeBucket func(ctx context.Context, catalogIndex uint64) error
	Logger      *slog.Logger
}

// Service is the erasures as one node sees them. It is safe for concurrent use.
type Service struct {
	options Options
	node    *member.Node
	state   *catalog.State
	keys    *keyStore
	batches batchTracker
	workers workerPool
}

// New reads the keys in options.Directory, and registers the RPC methods.
func New(options Options) (*Service, error) {
	keys, err := openKeyStore(options.Directory)
	if err != nil {
		return nil, err
	}
	s := &Service{options: options, node: options.Store.Node, state: options.Catalog.State(), keys: keys}
	s.batches.current.Store(new(sync.RWMutex))
	s.workers.taskCounts = map[model.NodeID]int{}
	transport := s.node.Transport
	rpc.Register(transport, storeKeyMethod, func(_ context.Context, record keyRecord) (struct{}, error) {
		return struct{}{}, keys.add(record)
	})
	rpc.Register(transport, fetchKeyMethod, func(_ context.Context, id uint64) (keyRecord, error) { return keys.get(id) })
	rpc.Register(transport, nodeStepMethod, s.runNodeStep)
	rpc.Register(transport, scanMethod, s.runScanTask)
	return s, nil
}

// contextPatternHash stands for every pattern with a context in catalog.Erasure.AttributeHashes. The hash of the pattern
// itself would outlast the key, and could reveal a value.
const contextPatternHash = 0

// Request selects what to mask.
type Request struct {
	Selector         catalog.Selector
	Rules            []redact.Rule
	RevokesSnapshots bool
}

// prepare validates request, and returns its erasure with the key of its rules.
func (s *Service) prepare(ctx context.Context, request Request) (catalog.Erasure, keyRecord, error) {
	selector := request.Selector
	selector.Services = slices.Compact(slices.Sorted(slices.Values(selector.Services)))
	record := keyRecord{ID: rand.Uint64() | 1, Tenant: selector.Tenant, Key: redact.NewKey()}
	masker, err := redact.Compile(request.Rules, record.Key)
	switch {
	case err != nil:
	case len(request.Rules) == 0:
		err = model.Errorf(model.CodeInvalidArgument, "rules is empty; give a value, a pattern, an attribute or luhn")
	case selector.Times.IsEmpty():
		err = model.Errorf(model.CodeInvalidArgument, "end=%s is not after start=%s",
			model.Time(selector.Times.End), model.Time(selector.Times.Start))
	case len(selector.Services) > maxServiceCount:
		err = model.Errorf(model.CodeInvalidArgument, "service_count=%d exceeds limit=%d", len(selector.Services), maxServiceCount)
	default:
		err = s.options.Catalog.Sync(ctx)
	}
	if err == nil && s.state.GetNewestEpoch() == nil {
		err = model.Errorf(model.CodeUnavailable, "the cluster has not sealed an epoch yet")
	}
	if err != nil {
		return catalog.Erasure{}, keyRecord{}, err
	}
	erasure := catalog.Erasure{
		ID: record.ID, Selector: selector, SealedRules: sealRules(request.Rules, record.Key),
		RevokesSnapshots: request.RevokesSnapshots, StartedAt: s.state.GetNewestEpoch().SealedAt,
	}
	erasure.RuleDigest = computeRuleDigest(request.Rules)
	erasure.LabelMatches = s.findCopyingRules(&selector, masker) // The copies outlast a rule that is deleted meanwhile.
	erasure.HasMatchRules = slices.ContainsFunc(request.Rules, func(rule redact.Rule) bool { return rule.Attribute == "" })
	for index, rule := range request.Rules {
		switch {
		case rule.Value != "":
			erasure.UnmatchedRules |= 1 << index
		case rule.Attribute != "":
			erasure.AttributeHashes = append(erasure.AttributeHashes, redact.HashKey(rule.Attribute))
		}
	}
	// Without a limit, derived data loses every match, and needs no collected one.
	erasure.HasOmittedMatches = selector.IsLimited() && erasure.HasMatchRules && s.state.HasUnfinishedMatches(&selector)
	if masker.HasContextPattern() {
		erasure.AttributeHashes = append(erasure.AttributeHashes, contextPatternHash)
	}
	return erasure, record, s.checkDividedSeries(ctx, erasure, record.Key)
}

// computeRuleDigest returns catalog.Erasure.RuleDigest. The order and the names of rules do not change it.
func computeRuleDigest(rules []redact.Rule) uint16 {
	texts := make([]string, len(rules))
	for index, rule := range rules {
		texts[index] = fmt.Sprintf("%q %t %q %d",
			rule.Pattern, rule.Luhn, strings.ToLower(rule.Value), redact.HashKey(rule.Attribute))
	}
	slices.Sort(texts)
	digest := sha256.Sum256([]byte(strings.Join(slices.Compact(texts), "\n")))
	return max(binary.BigEndian.Uint16(digest[:]), 1)
}

// Start begins an erasure, and returns its ID. The nodes that are up then mask the batches that they receive.
func (s *Service) Start(ctx context.Context, request Request) (id uint64, _ error) {
	erasure, record, err := s.prepare(ctx, request)
	if err != nil {
		return 0, err
	}
	nodes := s.state.ListNodes()
	failures := callNodes(ctx, s.node, nodes, callTimeout, storeKeyMethod, record)
	if requiredCount := min(len(nodes)/2+1, maxKeyCopyCount); len(nodes)-len(failures) < requiredCount {
		return 0, model.Errorf(model.CodeUnavailable, "fewer than node_count=%d have stored the key of the erasure: %v",
			requiredCount, describeFailures(failures))
	}
	if err := s.options.Catalog.UpdateErasure(ctx, catalog.ErasureCommand{Begin: &erasure}); err != nil {
		return 0, err
	}
	_ = s.runNodeSteps(ctx, &erasure, nodes, callTimeout) // The fence repeats it.
	return erasure.ID, nil
}

// Run deletes the keys of the erasures that have ended, and coordinates the others while this node leads the catalog,
// until ctx ends. Call it once the local catalog is current.
func (s *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	cancelByID := map[uint64]context.CancelFunc{}
	for admission.Sleep(ctx, pollInterval) == nil {
		if err := s.keys.removeUnused(s.state); err != nil {
			s.options.Logger.Warn("the key of an erasure could not be deleted", "error", err)
		}
		isLeader := s.options.Catalog.IsLeader()
		for _, erasure := range s.state.ListErasures() {
			switch cancel, isDue := cancelByID[erasure.ID], isLeader && erasure.IsRunning(); {
			case isDue && cancel == nil:
				taskContext, cancel := context.WithCancel(ctx)
				cancelByID[erasure.ID] = cancel
				tasks.Go(func() { s.coordinate(taskContext, erasure.ID) })
			case !isDue && cancel != nil:
				cancel()
				delete(cancelByID, erasure.ID)
			}
		}
	}
}
