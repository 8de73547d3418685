// Package admission divides a node's CPU slots, memory and retries among its requests.
//
// A context carries the request: its Controller, Class and tenant. The HTTP router, the RPC server and the node's
// background tasks start one. Under a context without a Controller, nothing is limited.
//
// Invariants:
//   - A free CPU slot goes to the first Class of priorityOrder that waits, apart from the guaranteed shares. Within a
//     Class, tenants take turns, and so do the requests of a tenant, of which all calls of one investigation count as
//     one. Raft and sealing take no slot.
//   - A node's Load depends only on its own measurements and on absolute thresholds.
//   - Holding a CPU slot cannot deadlock: blocking calls suspend it, and it expires after slotLease without Yield.
//   - Reservations stay within the pool, and each Class leaves part of it to the higher ones. Only the sole holder of a
//     Class that writes, or one large batch, may exceed a limit, so that every batch, flush, repair and merge can run.
package admission

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Class is the priority of a request. The values are sent between nodes.
type Class uint8

// The classes. See priorityOrder.
const (
	Ingest Class = iota // Decoding and committing a batch.
	Upload              // The body of a batch. As part of Ingest, bodies could leave no memory for their own decoding.
	Flush               // Also rollups.
	Repair              // Also the other moves between disks.
	Investigation
	Merge    // Also other maintenance.
	ColdMove // Apart from Merge, which an outage of the object store must not stall.
	Read
	Analysis // The periodic analysis of a tenant. A node of 0.6.0 serves its calls as Read.
	classCount
)

// priorityOrder has the classes from the highest priority to the lowest. Flush precedes Ingest, because a batch that is
// accepted ahead of it only fills the memtables. Overload then shows in one queue, that of Ingest.
var priorityOrder = [classCount]Class{Flush, Ingest, Upload, Analysis, Investigation, Repair, Merge, ColdMove, Read}

// ranks has the index of each Class in priorityOrder.
var ranks = func() (ranks [classCount]int) {
	for rank, class := range priorityOrder {
		ranks[class] = rank
	}
	return ranks
}()

// isBackground reports whether no client waits for the work of c.
func (c Class) isBackground() bool { return c == Repair || c == Merge || c == ColdMove }

// isInteractive reports whether the latency of investigations depends on the work of c.
func (c Class) isInteractive() bool { return c == Analysis || c == Investigation }

// classPolicy has the limits of a Class.
type classPolicy struct {
	name string
	// guaranteedCPUPercent is the share of the slot time that the class gets ahead of higher ones.
	guaranteedCPUPercent int64
	// memoryPercent is the share of the pool that the class may hold, and workingPercent the part of it for UseMemory.
	memoryPercent, workingPercent int64
	// poolPercent is the usage of the whole pool up to which the class may reserve.
	poolPercent int64
	// isQuery selects a limit per request, and timeouts on waits for memory.
	isQuery bool
}

var policies = [classCount]classPolicy{
	Ingest: {name: "ingest", memoryPercent: 35, workingPercent: 35, poolPercent: 100},
	Upload: {name: "upload", memoryPercent: 15, workingPercent: 15, poolPercent: 95},
	Flush:  {name: "flush", memoryPercent: 25, workingPercent: 25, poolPercent: 100},
	Repair: {name: "repair", guaranteedCPUPercent: 10, memoryPercent: 10, workingPercent: 10, poolPercent: 90},
	Investigation: {
		name: "investigation", guaranteedCPUPercent: 25,
		memoryPercent: 60, workingPercent: 20, poolPercent: 85, isQuery: true,
	},
	Analysis: {
		name: "analysis", guaranteedCPUPercent: 25,
		memoryPercent: 60, workingPercent: 20, poolPercent: 90, isQuery: true,
	},
	Merge:    {name: "merge", guaranteedCPUPercent: 15, memoryPercent: 40, workingPercent: 40, poolPercent: 65},
	ColdMove: {name: "cold_move", memoryPercent: 10, workingPercent: 10, poolPercent: 65},
	Read: {
		name: "read", guaranteedCPUPercent: 5,
		memoryPercent: 50, workingPercent: 12, poolPercent: 65, isQuery: true,
	},
}

func (c Class) String() string { return policies[c].name }

// Options configures a Controller.
type Options struct {
	ProcessorCount int                   // Default GOMAXPROCS.
	MemoryBytes    int64                 // The size of the pool. Default 4 GiB.
	Registerer     prometheus.Registerer // Optional.
}

// Controller owns the resources of one node. It is safe for concurrent use. A nil Controller limits nothing.
type Controller struct {
	scheduler                   *scheduler
	memory                      *memoryPool
	retries, hedges, nodeHedges tokenBucket
	executingReads              executingReads
	origins                     originTable
	loads                       loadTable
}

// NewController returns a Controller. It starts no goroutine.
func NewController(options Options) *Controller {
	c := &Controller{
		scheduler:  newScheduler(int64(cmp.Or(options.ProcessorCount, runtime.GOMAXPROCS(0)))),
		memory:     newMemoryPool(cmp.Or(options.MemoryBytes, 4<<30)),
		retries:    tokenBucket{capacity: retryBurstCount, tokensPerSecond: retriesPerSecond},
		hedges:     tokenBucket{capacity: hedgeBurstCount, tokensPerSecond: hedgesPerSecond},
		nodeHedges: tokenBucket{capacity: nodeHedgeBurstCount, tokensPerSecond: hedgesPerSecond},
	}
	c.loads.own.Store(&Load{})
	c.executingReads.requests = map[*Request]executingRead{}
	if options.Registerer != nil {
		options.Registerer.MustRegister(prometheus.CollectorFunc(c.collectMetrics))
	}
	return c
}

// Request is one API request, RPC call or background job on one node.
type Request struct {
	controller *Controller
	class      Class
	tenant     string
	origin     originID     // Zero unless it is part of an investigation of a tenant.
	signal     model.Signal // Zero unless isBatch.
	isBatch    bool
	account    Account // For Reserve.
	// The sums of its accounts, apart from and for UseMemory. The pool's mutex guards them.
	heldBytes, workingBytes int64
}

// scope is the context value of this package. One lookup finds all of its state.
type scope struct {
	context.Context

	request       *Request
	slot          *slot     // Nil outside Run.
	workingDepth  int       // The number of enclosing calls of UseMemory.
	pauseDeadline time.Time // See WithPauses.
}

type scopeKey struct{}

func (s *scope) Value(key any) any {
	if _, isScope := key.(scopeKey); isScope {
		return s
	}
	return s.Context.Value(key)
}

var unlimitedScope = newScope(context.Background(), nil, Read, "")

func getScope(ctx context.Context) *scope {
	if current, exists := ctx.Value(scopeKey{}).(*scope); exists {
		return current
	}
	return unlimitedScope
}

func newScope(ctx context.Context, controller *Controller, class Class, tenant string) *scope {
	request := &Request{controller: controller, class: class, tenant: tenant}
	request.account.request = request
	return &scope{Context: ctx, request: request}
}

// Start returns the context of a new request. The caller must call Finish.
func (c *Controller) Start(ctx context.Context, class Class, tenant string) (context.Context, *Request) {
	startedScope, parent := newScope(ctx, c, class, tenant), getScope(ctx)
	startedScope.slot, startedScope.workingDepth = parent.slot, parent.workingDepth
	if class == Investigation && tenant != "" {
		startedScope.request.origin = cmp.Or(parent.request.origin, newOriginID())
	}
	return startedScope, startedScope.request
}

// StartBatch is Start for Ingest and Upload, in which the signals of a tenant also share memory fairly. In another
// class, the batch waits for a CPU slot within IngestQueueLimits.
func (c *Controller) StartBatch(
	ctx context.Context, class Class, tenant string, signal model.Signal,
) (context.Context, *Request) {
	ctx, request := c.Start(ctx, class, tenant)
	request.signal, request.isBatch = signal, true
	return ctx, request
}

// Start is Controller.Start with the Controller of ctx.
func Start(ctx context.Context, class Class, tenant string) (context.Context, *Request) {
	return getScope(ctx).request.controller.Start(ctx, class, tenant)
}

// StartChild is Start with the class and tenant of ctx, for work that only some executions of a request need.
// GetRequestLimit applies to each of the two alone.
func StartChild(ctx context.Context) (context.Context, *Request) {
	parent := getScope(ctx).request
	return parent.controller.Start(ctx, parent.class, parent.tenant)
}

// Finish releases the memory of Reserve. Further calls have no effect.
func (r *Request) Finish() { r.account.Close() }

// GetTenant returns the tenant of the request of ctx.
func GetTenant(ctx context.Context) string { return getScope(ctx).request.tenant }

// IsQuery reports whether ctx belongs to a read or an investigation, for which a client waits.
func IsQuery(ctx context.Context) bool {
	request := getScope(ctx).request
	return request.controller != nil && policies[request.class].isQuery
}

// IsInteractive reports whether the latency of investigations depends on the request of ctx.
func IsInteractive(ctx context.Context) bool {
	request := getScope(ctx).request
	return request.controller != nil && request.class.isInteractive()
}

// originFlag is added to the class number of an identity that ends in an originID.
const originFlag = 64

// AppendIdentity appends the class, tenant and origin of the request of ctx, for a call to a node of peerVersion.
func AppendIdentity(ctx context.Context, buffer []byte, peerVersion model.ClusterVersion) []byte {
	current := getScope(ctx)
	if current == unlimitedScope {
		return append(buffer, 0, 0)
	}
	request, classNumber := current.request, byte(current.request.class)+1
	if request.origin == 0 || peerVersion < model.Version050 {
		return wire.AppendBytes(append(buffer, classNumber), request.tenant)
	}
	buffer = wire.AppendBytes(append(buffer, classNumber|originFlag), request.tenant)
	return wire.AppendUvarints(buffer, uint64(request.origin))
}

// StartCall is Start for the identity that it consumes from reader. A call without a class, such as Raft's, is
// unlimited.
func (c *Controller) StartCall(ctx context.Context, reader *wire.Reader) (context.Context, *Request) {
	classNumber, tenant := reader.ReadUvarint(), reader.ReadString()
	if classNumber == 0 {
		return ctx, unlimitedScope.request
	}
	class := Read
	if number := classNumber&^originFlag - 1; number < uint64(classCount) {
		class = Class(number)
	}
	ctx, request := c.Start(ctx, class, tenant)
	if classNumber&originFlag != 0 {
		request.origin = originID(reader.ReadUvarint())
	}
	return ctx, request
}
