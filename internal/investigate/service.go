package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/resultstore"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	maxWaitLimit   = 10 * time.Minute
	releaseTimeout = 5 * time.Second
	// maxRunningCount bounds the investigations that one node coordinates, including those that wait for coverage.
	maxRunningCount = 1024
)

// Snapshots is the part of control.Client that a Service uses.
type Snapshots interface {
	RunPinned(ctx context.Context, tenant string, read func(context.Context, catalog.Snapshot) error) (pinID string, _ error)
	Release(ctx context.Context, tenant, id string) error
	resultstore.Snapshots
}

// ServiceOptions configures a Service.
type ServiceOptions struct {
	Engine       *Engine
	NodeName     string
	Snapshots    Snapshots
	Clock        *model.ClusterClock // Optional.
	Coordinators Coordinators        // Optional.
	// GetLoad is admission.Controller.GetClusterLoad. Default: that of an idle cluster.
	GetLoad func() admission.ClusterLoad
	// IsAnalysisOverdue is analysisstore.Store.IsOverdue. Optional.
	IsAnalysisOverdue func(tenant string) bool
	// Write is ingest.Service.Write.
	Write      func(ctx context.Context, request ingest.Request) (ingest.Result, error)
	Registerer prometheus.Registerer // Optional.
}

// Service pins snapshots, runs investigations and stores their results. It is safe for concurrent use.
type Service struct {
	*Engine
	Results   *resultstore.Store
	snapshots Snapshots
	running   *admission.Semaphore
	searches  searchQueues
	deadlines deadlines
	nodeName  string

	durations, stepDurations *prometheus.HistogramVec

	coordinators Coordinators // Can be nil.
}

// NewService returns a Service.
func NewService(options ServiceOptions) *Service {
	if options.GetLoad == nil {
		options.GetLoad = func() admission.ClusterLoad { return admission.ClusterLoad{} }
	}
	// During overload, further requests would only wait until their clients time out.
	getTenantLimit := func(string) int64 {
		const guaranteedCount = 200
		if options.GetLoad().IsCongested() {
			return guaranteedCount
		}
		return maxRunningCount / 2
	}
	service := &Service{
		Engine: options.Engine, snapshots: options.Snapshots, nodeName: options.NodeName,
		stepDurations: steptimer.NewStepDurations(options.Registerer),
		coordinators:  options.Coordinators,
		Results: &resultstore.Store{
			Snapshots: options.Snapshots, Queries: options.Engine.Queries, Write: options.Write, Clock: options.Clock,
		},
		running: admission.NewSemaphore(admission.SemaphoreOptions{
			QueueLimits: admission.QueueLimits{Resource: "investigations", Timeout: time.Millisecond},
			Capacity:    maxRunningCount, GetTenantLimit: getTenantLimit,
		}),
		searches: searchQueues{getLoad: options.GetLoad, isAnalysisOverdue: options.IsAnalysisOverdue},
		durations: promauto.With(options.Registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "epochstore_investigation_duration_seconds",
			Help:    "Time from the snapshot to the stored result, by verdict.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 14),
		}, []string{"verdict"}),
	}
	service.deadlines.searches = &service.searches
	if service.Transport != nil {
		rpc.Register(service.Transport, forwardMethod, service.handleForwardedRequest)
	}
	return service
}

// coordinateInvestigation is Investigate on this node.
func (s *Service) coordinateInvestigation(
	ctx context.Context, tenant string, request Request, receivedAt time.Time,
) (encodedMessage json.RawMessage, err error) {
	if err := validateRequest(&request); err != nil {
		return nil, err
	}
	if err := s.running.Acquire(ctx, tenant, 1); err != nil {
		return nil, err
	}
	defer s.running.Release(tenant, 1)
	ctx, admittedRequest := admission.Start(ctx, admission.Investigation, tenant)
	defer admittedRequest.Finish()
	ctx, endAttempt := steptimer.StartAttempt(ctx, s.nodeName, s.stepDurations)
	defer endAttempt()
	if maxWait, _ := parseDuration("", request.MaxWait); maxWait > 0 && request.Snapshot == "" {
		waitContext, cancel := context.WithTimeout(ctx, min(maxWait, maxWaitLimit))
		defer cancel()
		s.waitForCoverage(waitContext, tenant, request)
		receivedAt = time.Now()
		steptimer.EndStep(ctx, "wait")
	}
	ctx, releaseEntry, err := s.searches.admitRequest(ctx, tenant, request.Service, receivedAt)
	if err != nil {
		return nil, err
	}
	defer releaseEntry()
	var ownPinID string
	defer func() {
		if err != nil && ownPinID != "" {
			s.releasePin(ctx, tenant, ownPinID)
		}
	}()
	defer admission.RecoverPanic(&err)
	var startTime time.Time
	result, err := runWithDeadline(ctx, &s.deadlines, tenant, receivedAt, func(ctx context.Context) (result *report.Result, err error) {
		for attempt := 1; attempt == 1 || errors.Is(err, errSuperseded); attempt++ {
			if ownPinID != "" {
				s.releasePin(ctx, tenant, ownPinID)
			}
			ownPinID, err = s.runUnderSnapshot(ctx, tenant, request.Snapshot, func(ctx context.Context, snapshot catalog.Snapshot) (err error) {
				steptimer.EndStep(ctx, "pin")
				startTime = time.Now()
				ctx, endTurn := s.searches.startTurn(ctx, tenant, request.Service, s.watchRecords(snapshot, request, attempt))
				defer endTurn()
				if result, err = s.Analyze(ctx, snapshot, request); err == nil {
					steptimer.EndStep(ctx, "report")
				}
				return err
			})
		}
		return result, err
	})
	if err != nil {
		return nil, err
	}
	steptimer.EndStep(ctx, "pin") // The part of its commit that the analysis has not overlapped.
	encodedMessage, err = s.storeResult(ctx, tenant, result, cmp.Or(ownPinID, result.Snapshot), receivedAt)
	steptimer.EndStep(ctx, "store")
	s.durations.WithLabelValues(result.Verdict).Observe(time.Since(startTime).Seconds())
	return encodedMessage, err
}

// storeResult is resultstore.Store.Put, whose attempts on slow shards can take over a minute, within requestTimeout.
func (s *Service) storeResult(
	ctx context.Context, tenant string, result *report.Result, snapshotID string, receivedAt time.Time,
) (encodedMessage json.RawMessage, err error) {
	err = s.deadlines.runUntilOverdue(ctx, receivedAt, func(ctx context.Context) (err error) {
		encodedMessage, err = s.Results.Put(ctx, tenant, result, snapshotID)
		return err
	})
	return encodedMessage, err
}

// releasePin ends the pin of a failed investigation, whose ID nobody learns. If that fails too, the lease ends it.
// During overload, the response does not wait for the catalog.
func (s *Service) releasePin(ctx context.Context, tenant, id string) {
	release := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = s.snapshots.Release(ctx, tenant, id)
	}
	if s.searches.getLoad().IsOverloaded() {
		go release()
	} else {
		release()
	}
}

// runUnderSnapshot calls read under the snapshot id. For an empty id, it is control.Client.RunPinned.
func (s *Service) runUnderSnapshot(
	ctx context.Context, tenant, id string, read func(context.Context, catalog.Snapshot) error,
) (newPinID string, _ error) {
	if id == "" {
		return s.snapshots.RunPinned(ctx, tenant, read)
	}
	snapshot, err := s.snapshots.ResolveSnapshot(ctx, tenant, id)
	if err := cmp.Or(err, snapshot.CheckRules(catalog.ReadInvestigation)); err != nil {
		return "", err
	}
	return "", read(ctx, snapshot)
}
