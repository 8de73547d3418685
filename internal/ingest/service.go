// Package ingest admits batches and routes them to the leader of their shard.
//
// Invariants:
//   - Every batch of a stream goes to the same shard. So does a retry, unless it is looked up where it can have gone.
//   - A refusal with any code other than CodeUnavailable means that nothing was stored.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

// InternalTenantPrefix starts the names of the tenants that the store writes itself. They have no tenant limits.
const InternalTenantPrefix = "\x00"

const (
	// requestOverheadBytes is the charge for the goroutine and the proposal of a batch.
	requestOverheadBytes = 16 << 10
	minRetryAfter        = 250 * time.Millisecond
)

// Request is one batch as its sender submitted it.
type Request struct {
	Tenant   string
	Signal   model.Signal
	Format   otlp.Format
	Syntax   otlp.Syntax
	Encoding otlp.Encoding
	Body     []byte // Not retained after Write returns.

	RemoteAddress string // Identifies the connection. It affects only speed.

	Source       string // Empty derives it from the payload.
	FormerSource string // Another source that an earlier attempt can have had.
	Session      string
	Sequence     uint64 // Zero if the sender has no counter.
	BatchID      string
	Watermark    int64 // Unix nanoseconds. Valid if HasWatermark.
	HasWatermark bool
	Closed       bool
	ReceiveTime  int64 // Unix nanoseconds at which an agent received the request, or 0.
	IsDerived    bool  // See shard.Metadata.

	SentDigest shard.Digest // Set if an agent has masked Body.
}

// Result describes an acknowledged batch.
type Result struct {
	Duplicate       bool
	Sequence        uint64
	DerivedSource   string            // Of a numbered batch without a stated source.
	Position        model.LogPosition // The commit token.
	PreferredURL    string            // Of the shard's leader, if this node had to forward the batch. Also with an error.
	ShouldReconnect bool              // The sender's connection should end after the response. See reconnections.
	RejectedCount   int64
	RejectedMessage string
	// The numbers of stored remote write float samples, native histograms and exemplars.
	SampleCount, HistogramCount, ExemplarCount int64
	// Limits and Retention are the tenant's. An agent applies them before it acknowledges a request.
	Limits          otlp.Limits
	Retention       time.Duration // That of the longest of SignalRetention.
	SignalRetention config.SignalRetention
	MaxDecodedBytes int // Of this node.
	ClusterVersion  model.ClusterVersion
	// RedactionRevision tells an agent when to fetch the tenant's rules.
	RedactionRevision uint64
	// IsSpooled means that an agent, not the cluster, has the batch. It has no Sequence, Position or Limits.
	IsSpooled bool

	receipt        shard.Receipt // Set on the leader.
	hasSpreadLease bool          // See shard.Batch.
}

// Options configures a Service.
type Options struct {
	Transport *rpc.Transport
	Catalog   *catalog.State
	Shards    *shard.Manager
	Clock     *model.ClusterClock // Optional.
	// GetTenant returns the limits of a tenant. Nil selects the default configuration.
	GetTenant  func(name string) config.Tenant
	Admission  *admission.Controller // Optional.
	Registerer prometheus.Registerer
	Directory  string // For the state of the limits. Only Run needs it.
	// GetSustainedRowRate is that of mover.Mover. Optional.
	GetSustainedRowRate func(tenant string) int64
	// CheckRegistration is control.Client.CheckRegistration. Optional.
	CheckRegistration func() error
	// ReportRefusal and ReportAcceptance are those of control.Client. Optional.
	ReportRefusal    func(tenant string, signal model.Signal, retryAfter time.Duration)
	ReportAcceptance func(tenant string, signal model.Signal)
	// ConfirmRedaction is control.Client.ConfirmRedaction. Optional.
	ConfirmRedaction func(ctx context.Context, shard model.ShardID, tenant string) error
	// AcquireErasureMaskers returns what a leader applies to a batch beside the tenant's rules. It calls release once
	// the batch is appended or refused. Optional.
	AcquireErasureMaskers func(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error)
}

// Service is the ingest path of one node. It is safe for concurrent use.
type Service struct {
	options        Options
	windows        sync.Map // Of *congestionWindow by model.ShardID.
	activeTenants  activeTenants
	delayedTenants delayedTenants
	sourceHints    sourceHints
	spreadHints    spreadHints
	reconnections  *reconnections
	jitters        retryJitters
	priority       agePriority
	rates          *rateLimiter
	rowRates       *rateLimiter // For Options.GetSustainedRowRate.
	series         *seriesLimiter
	metrics        *metrics

	waitForCatalog func(context.Context) error
}

// NewService registers the RPC handlers.
func NewService(options Options) *Service {
	if options.GetTenant == nil {
		options.GetTenant = new(config.Default()).GetTenant
	}
	if options.GetSustainedRowRate == nil {
		options.GetSustainedRowRate = func(string) int64 { return 0 }
	}
	s := &Service{
		options: options, sourceHints: newSourceHints(), spreadHints: newSpreadHints(),
		reconnections: newReconnections(), waitForCatalog: options.Shards.WaitForCatalog,
	}
	share := &partitionShare{listShards: options.Catalog.ListShards, listUnreachable: s.listUnreachableNodes}
	s.rates = newRateLimiter(configuredRateFormat,
		func(tenant string) int64 { return int64(s.getTenant(tenant).IngestBytesPerSecond) },
		share.getShare, s.broadcastUsage)
	s.rowRates = newRateLimiter(sustainedRateFormat, options.GetSustainedRowRate, func() float64 { return 1 },
		func(report usageReport) { s.broadcastReport(rowUsageMethod, report) })
	s.startSeriesLimiter()
	if options.Directory != "" {
		s.loadLimits()
	}
	s.metrics = newMetrics(s)
	options.Transport.HandleBorrowed(appendMethod, s.handleAppend)
	options.Transport.Handle(pingMethod, handlePing)
	options.Transport.HandleMessage(usageMethod, s.handleUsage)
	options.Transport.HandleMessage(rowUsageMethod, s.handleRowUsage)
	options.Transport.HandleMessage(historyMethod, s.handleHistory)
	return s
}

func isInternal(tenant string) bool { return strings.HasPrefix(tenant, InternalTenantPrefix) }

func (s *Service) getTenant(name string) config.Tenant {
	if isInternal(name) {
		return config.Tenant{}
	}
	return s.options.GetTenant(name)
}

// listPeers returns the other nodes that are up.
func (s *Service) listPeers() (peers []model.Peer) {
	for _, node := range s.options.Catalog.ListNodes() {
		if node.Up && node.ID != s.options.Transport.Self().ID {
			peers = append(peers, node.Peer)
		}
	}
	return peers
}

// Ticket is the memory reserved for the body of one request.
type Ticket struct {
	request *admission.Request
	service *Service
	tenant  string
	signal  model.Signal
}

// Grow reserves byteCount more bytes, or returns a retryable refusal.
func (t Ticket) Grow(byteCount int64) error {
	if err := t.request.Reserve(byteCount); err != nil {
		return t.service.refuse(t.tenant, t.signal, err)
	}
	return nil
}

// Release returns the reserved memory. Further calls have no effect.
func (t Ticket) Release() { t.request.Finish() }

// Admit reserves memory for the first initialBytes of a request body.
// The error is CodeRateLimited or CodeUnavailable. The caller releases the ticket after Write.
func (s *Service) Admit(ctx context.Context, tenant string, signal model.Signal, initialBytes int64) (Ticket, error) {
	_, upload := s.options.Admission.StartBatch(ctx, admission.Upload, tenant, signal)
	err := cmp.Or(s.rates.check(tenant, signal), s.rowRates.check(tenant, signal))
	if err == nil {
		err = upload.Reserve(initialBytes)
	}
	if err != nil {
		return Ticket{}, s.refuse(tenant, signal, err)
	}
	return Ticket{upload, s, tenant, signal}, nil
}

// Write stores a batch and returns once it is durable on two nodes.
func (s *Service) Write(ctx context.Context, request Request) (Result, error) {
	startedAt := time.Now()
	result, err := s.routeAndDeliver(ctx, &request)
	if request.IsDerived { // Its outcome says nothing about the tenant's senders.
		return result, err
	}
	rules, _ := s.options.Catalog.GetMaskers(request.Tenant) // route has returned the error.
	if err = MaskMessages(rules.Current, &result, err); err != nil {
		return Result{PreferredURL: result.PreferredURL}, s.refuse(request.Tenant, request.Signal, err)
	}
	if s.options.ReportAcceptance != nil {
		s.options.ReportAcceptance(request.Tenant, request.Signal)
	}
	s.metrics.observeAcknowledgement(request.Signal, result.Duplicate, startedAt)
	tenant := s.getTenant(request.Tenant)
	result.Limits = otlp.Limits{MaxAttributeCount: tenant.MaxAttributes, MaxNestingDepth: tenant.MaxNestingDepth}
	result.ClusterVersion, result.RedactionRevision = s.options.Catalog.GetClusterVersion(), rules.Revision
	result.Retention, result.SignalRetention, result.MaxDecodedBytes = tenant.Retention, tenant.SignalRetention, s.getMaxDecodedBytes()
	return result, nil
}

func (s *Service) routeAndDeliver(ctx context.Context, request *Request) (Result, error) {
	batch, err := s.route(ctx, request, true)
	if err != nil {
		return Result{}, err
	}
	result, err := s.deliver(ctx, batch)
	isSpreadByHint := batch.spreadsSource && batch.Metadata.IsShared
	isMisrouted := (batch.IsPredicted || isSpreadByHint) && model.HasCode(err, model.CodeMoved)
	if isSpreadByHint && !result.hasSpreadLease && (err == nil || isMisrouted) {
		s.spreadHints.removeSource(request)
	}
	// A leader that is unreachable or refuses the batch has not checked a predicted source.
	isUnchecked := batch.Metadata.IsAnonymous && err != nil && model.AsError(err).IsRetryable() && !isMisrouted
	if isUnchecked {
		s.sourceHints.removeSource(request)
	}
	if isMisrouted || isUnchecked && batch.IsPredicted && model.HasCode(err, model.CodeUnavailable) {
		corrected, routeError := s.route(ctx, request, false)
		switch {
		case routeError != nil:
			err = batch.qualifyRefusal(routeError)
		case isMisrouted || corrected.Metadata.Stream.Source != batch.Metadata.Stream.Source:
			corrected.Metadata.DeliveryID, corrected.hasUnknownOutcome = batch.Metadata.DeliveryID, batch.hasUnknownOutcome
			batch = corrected
			result, err = s.deliver(ctx, batch)
		}
	}
	if result.hasSpreadLease {
		s.spreadHints.addSource(request)
	}
	if lacksFirstBatch(batch, err) {
		return Result{}, explainMissingFirstBatch(batch, err)
	}
	if err == nil {
		s.addUnreadRecords(&result, batch)
		result.ShouldReconnect = s.reconnections.recordBatch(request, batch.Metadata.Stream.Source, result.PreferredURL,
			s.isBehind)
		if batch.Metadata.IsAnonymous && batch.Metadata.Sequence != 0 {
			result.DerivedSource = batch.Metadata.Stream.Source
		}
	}
	return result, err
}

// addUnreadRecords counts as rejected the records of a JSON request that its protobuf form lacks.
func (s *Service) addUnreadRecords(result *Result, batch *routedBatch) {
	unread := &batch.unreadRecords
	result.RejectedCount += unread.Count
	result.RejectedMessage = cmp.Or(result.RejectedMessage, unread.Message)
	if unread.Count > 0 && !result.Duplicate {
		s.metrics.countRecords(batch.Metadata.Stream.Signal, &shard.Counts{RejectedCount: unread.Count})
	}
}

// refuse counts a refusal and returns it as a *model.Error. Jitter spreads the retries of senders that were refused
// together.
func (s *Service) refuse(tenant string, signal model.Signal, err error) error {
	refusal := model.AsError(err)
	if refusal.IsRetryable() {
		if !refusal.HasJitter {
			refusal.RetryAfter = max(refusal.RetryAfter, minRetryAfter) + rand.N(s.jitters.addRefusal(tenant))
		}
		// A gap in a sequence and a closed connection are the sender's own.
		isCausedBySender := refusal.ExpectedSequence != 0 || errors.Is(err, context.Canceled)
		if s.options.ReportRefusal != nil && !isCausedBySender && !isInternal(tenant) {
			s.options.ReportRefusal(tenant, signal, refusal.RetryAfter)
		}
	}
	s.metrics.refusals.WithLabelValues(signal.String(), string(refusal.Code)).Inc()
	return refusal
}
