package incident

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/ruler"
)

// idleTimeout is the time without a request after which a tenant's incidents leave memory.
const idleTimeout = 15 * time.Minute

// Options configures a Service.
type Options struct {
	Config         *config.Config
	Admission      *admission.Controller
	Control        *control.Client
	Transport      *rpc.Transport
	Log            *recordlog.Store
	Investigations *investigate.Service
	Coverage       *coverage.Service
	Ruler          *ruler.Service
	Logger         *slog.Logger
}

// Service serves the incidents of every tenant, through its owner. It is safe for concurrent use.
type Service struct {
	options  Options
	ctx      context.Context // Ends with Run.
	cancel   context.CancelFunc
	inactive *cache.Cache[inactiveKey, *state]
	jobSlots *semaphore.Weighted

	storesMutex sync.Mutex
	stores      map[string]*tenantStore
}

// NewService registers the RPC handlers.
func NewService(options Options) *Service {
	const cacheBytes = 8 << 20
	s := &Service{
		options: options, inactive: cache.New[inactiveKey, *state](cacheBytes), stores: map[string]*tenantStore{},
		jobSlots: semaphore.NewWeighted(maxRunningJobs),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	getMethod.register(s)
	listMethod.register(s)
	updateMethod.register(s)
	notifyMethod.register(s)
	return s
}

func (s *Service) getTime() time.Time { return s.options.Control.Clock().GetTime().UTC() }

// startWork returns the context of work that is shared by requests, and so outlives each.
func (s *Service) startWork(tenant string, timeout time.Duration) (_ context.Context, finish func()) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	ctx, request := s.options.Admission.Start(ctx, admission.Investigation, tenant)
	return ctx, func() {
		request.Finish()
		cancel()
	}
}

func (s *Service) getOwner(tenant string) model.Peer {
	return recordlog.ChooseOwner(s.options.Control.State().ListNodes(), tenant)
}

func (s *Service) isOwner(tenant string) bool {
	return s.getOwner(tenant).ID == s.options.Control.Self().ID
}

func (s *Service) getStore(tenant string) *tenantStore {
	s.storesMutex.Lock()
	defer s.storesMutex.Unlock()
	if s.stores[tenant] == nil {
		s.stores[tenant] = &tenantStore{
			Service: s, tenant: tenant, tenantJobSlots: semaphore.NewWeighted(maxTenantJobs), jobs: map[int]*job{},
			validatedAt: time.Now(),
		}
	}
	return s.stores[tenant]
}

// Run watches for anomalies and starts the investigations that become due, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer s.cancel()
	watchers.Go(func() { s.refreshIndexes(ctx) })
	for _, tenant := range listDistinct(s.options.Config.Rules.AnomalyTenants) {
		watchers.Go(func() { s.watchAnomalies(ctx, tenant) })
	}
	for admission.Sleep(ctx, time.Second) == nil {
		s.storesMutex.Lock()
		maps.DeleteFunc(s.stores, func(tenant string, store *tenantStore) bool {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			return !s.isOwner(tenant) || time.Since(store.validatedAt) > idleTimeout
		})
		stores := slices.Collect(maps.Values(s.stores))
		s.storesMutex.Unlock()
		for _, store := range stores {
			store.startDueJobs()
		}
	}
}

// method is a call that the owner of a tenant serves.
type method[Request, Response any] struct {
	name  string
	serve func(*tenantStore, context.Context, Request) (Response, error)
}

// message has a request or a response as JSON, which keeps the digits of times.
type message struct {
	Tenant string
	Body   []byte
}

func (m method[Request, Response]) register(s *Service) {
	rpc.Register(s.options.Transport, m.name, func(ctx context.Context, call message) (result message, _ error) {
		var request Request
		if err := json.Unmarshal(call.Body, &request); err != nil {
			return result, err
		}
		response, err := m.serve(s.getStore(call.Tenant), ctx, request)
		if err == nil {
			result.Body, err = json.Marshal(response)
		}
		return result, err
	})
}

func (m method[Request, Response]) call(ctx context.Context, s *Service, tenant string, request Request) (response Response, _ error) {
	// The owner follows from the catalog, which this makes current.
	if _, err := s.options.Control.ResolveSnapshot(ctx, tenant, ""); err != nil {
		return response, err
	}
	if s.isOwner(tenant) {
		return m.serve(s.getStore(tenant), ctx, request)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	result, err := rpc.Invoke[message, message](ctx, s.options.Transport, s.getOwner(tenant), rpc.Bulk, m.name, message{tenant, body})
	if err == nil {
		err = json.Unmarshal(result.Body, &response)
	}
	return response, err
}
