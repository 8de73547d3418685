// Package ruler evaluates recording and alerting rules, and sends alerts to Alertmanager.
//
// Invariants:
//   - An evaluation is committed to its group's record log before its samples are stored or its alerts are sent. The
//     commit is a compare-and-swap, so each time has one result even while two nodes own the group.
//   - The samples of an evaluation are stored before the next one is committed. They are one batch that is a function
//     of the record, so a new owner repeats it as a duplicate.
//   - An alert ends only through an evaluation that has the data of every origin that can have caused it.
//   - A committed state keeps each firing and resolution until it is delivered, or older than maxUndeliveredAge.
package ruler

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	reconcileInterval = 250 * time.Millisecond
	// maxTenantEvaluations leaves at least half of a tenant's PromQL slots on a node to its dashboards.
	maxTenantEvaluations = 4
)

// Options configures a Service.
type Options struct {
	Config    config.Rules
	Control   *control.Client
	Transport *rpc.Transport
	Log       *recordlog.Store
	PromQL    *promquery.Engine
	LogQL     *logql.Engine
	Coverage  *coverage.Service
	// AcquireErasureMaskers is erasure.Service.AcquireMaskers.
	AcquireErasureMaskers func(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error)
	// MemoryBytes limits the last results of one tenant's groups on this node.
	MemoryBytes int64
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
	// Dial connects to Alertmanager. Default: TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Service runs the groups that this node owns. It is safe for concurrent use.
type Service struct {
	options    Options
	sender     *alertSender
	annotate   Annotator
	coverages  *cache.Cache[coverageKey, []coverage.Coverage]
	activities *cache.Cache[activityKey, logActivity]
	ruleSets   ruleSetCache
	listings   *listingQueue

	evaluations *prometheus.CounterVec

	mutex   sync.Mutex
	tenants map[string]*tenantRunners
}

// tenantRunners is the running groups of one tenant. Service.mutex guards byKey and resultBytes.
type tenantRunners struct {
	byKey       map[string]*runner
	resultBytes int64
	slots       *semaphore.Weighted
}

// NewService registers the RPC handler.
func NewService(options Options) (*Service, error) {
	const coverageCacheBytes, activityCacheBytes = 8 << 20, 4 << 20
	sender, err := newAlertSender(options.Config, options.Dial, options.Registerer, options.Logger)
	if err != nil {
		return nil, err
	}
	sender.hasCatalog = options.Control.HasReadLease
	s := &Service{
		options: options, sender: sender, tenants: map[string]*tenantRunners{}, listings: newListingQueue(),
		coverages:  cache.New[coverageKey, []coverage.Coverage](coverageCacheBytes),
		activities: cache.New[activityKey, logActivity](activityCacheBytes),
		evaluations: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "epochstore_rule_evaluations_total", Help: "Evaluations of rules: complete, incomplete, failed or skipped.",
		}, []string{"outcome"}),
	}
	rpc.Register(options.Transport, statusMethod, s.handleStatus)
	return s, nil
}

func (s *Service) getTime() time.Time { return s.options.Control.Clock().GetTime() }

// Run evaluates rules until ctx ends.
func (s *Service) Run(ctx context.Context, annotate Annotator) {
	s.annotate = annotate
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.endOrphanGroups(ctx, &tasks) })
	for admission.Sleep(ctx, reconcileInterval) == nil {
		s.reconcileRunners(ctx, &tasks)
	}
}

// reconcileRunners starts, updates and stops runners according to the catalog.
func (s *Service) reconcileRunners(ctx context.Context, tasks *sync.WaitGroup) {
	sets, nodes := s.getRuleSets(), s.options.Control.State().ListNodes()
	isOwned := func(current *group) bool {
		return recordlog.ChooseOwner(nodes, current.placementKey).ID == s.options.Control.Self().ID
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for tenant, runners := range s.tenants {
		for key, running := range runners.byKey {
			set := cmp.Or(sets[tenant], emptyRuleSet)
			current := set.groupsByKey[key]
			if current == nil {
				current = running.group.Load().withoutRules(set)
			}
			if running.setGroup(current); !isOwned(current) && !current.isDeleted {
				running.cancel()
			}
		}
		if len(runners.byKey) == 0 {
			delete(s.tenants, tenant)
		}
	}
	for tenant, set := range sets {
		for _, current := range set.groups {
			if (s.tenants[tenant] == nil || s.tenants[tenant].byKey[current.key] == nil) && isOwned(current) {
				s.startRunnerLocked(ctx, tasks, current)
			}
		}
	}
}

// startRunnerLocked does nothing if the group of current has a runner.
func (s *Service) startRunnerLocked(ctx context.Context, tasks *sync.WaitGroup, current *group) {
	runners := s.tenants[current.tenant]
	if runners == nil {
		runners = &tenantRunners{byKey: map[string]*runner{}, slots: semaphore.NewWeighted(maxTenantEvaluations)}
		s.tenants[current.tenant] = runners
	}
	if runners.byKey[current.key] != nil {
		return
	}
	runnerContext, cancel := context.WithCancel(ctx)
	started := newRunner(s, runners, current, cancel)
	runners.byKey[current.key] = started
	tasks.Go(func() {
		isFinished := started.run(runnerContext)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		runners.resultBytes -= started.progress.Load().state.getSizeBytes()
		delete(runners.byKey, current.key)
		if last := started.group.Load(); last.isDeleted && !isFinished && ctx.Err() == nil { // No set has it.
			s.startRunnerLocked(ctx, tasks, last)
		}
	})
}

// getProgress returns nil if this node does not run the group.
func (s *Service) getProgress(tenant, key string) *progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if runners := s.tenants[tenant]; runners != nil && runners.byKey[key] != nil {
		return runners.byKey[key].progress.Load()
	}
	return nil
}
