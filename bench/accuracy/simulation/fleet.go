// Package simulation is a discrete-event simulation of services, which emits their telemetry as OTLP.
//
// Requests compete for workers, cores and connections, and callers time out and retry. A fault is a hook that changes
// one step of a request, so all other symptoms emerge. Times and durations are seconds since the first record.
package simulation

import (
	"cmp"
	"fmt"
	"slices"

	"go.opentelemetry.io/collector/pdata/plog"
)

// Role is the part that a service has in its fleet.
type Role int

// Only a RoleServer or RoleConsumer sends spans and metrics.
const (
	RoleServer Role = iota
	RoleConsumer
	RoleDatabase
	RoleCache
	RoleExternal
	RoleReporter // Serves no requests, and only logs.
)

// Fleet is one call graph, whose entry is Services[0]. A caller precedes its callees in Services.
type Fleet struct {
	Duration  float64
	Services  []*Service
	Nodes     []*Node
	Loads     []*Load // Loads[0] is the usual demand.
	Telemetry Telemetry
	// Dimensions are the attributes that every request draws.
	Dimensions []Dimension
	OnRequest  []func(*Request)
	// ListPodResource, if set, returns the Instance.Resource of each server and consumer.
	ListPodResource func(*Instance) []string

	random *Random
	logs   []scheduledLog
	series []Series
}

// Dimension is a request attribute. Earlier values are more frequent.
type Dimension struct {
	Key          string
	Values       []string
	IsUnrecorded bool // No span has it.
}

// Node is a machine.
type Node struct{ Name, Zone string }

// Load is a Poisson source of requests.
type Load struct {
	Service    *Service
	Operation  *Operation // If nil, each request draws one.
	Rate       float64    // Requests per second, before Factors.
	Factors    []Curve
	Attributes map[string]string // Fixed values of dimensions.
}

// Service is a set of instances with the same operations.
type Service struct {
	Name       string
	Address    string // The name that callers use. Default: Name.
	System     string // The db.system of a RoleDatabase. Default: postgresql.
	Role       Role
	Operations []*Operation
	Instances  []*Instance
	// The limits of each instance. A request holds a worker throughout, and a core during its own work.
	WorkerCount, CoreCount, PoolSize int
	IsUntraced                       bool    // It still propagates the trace context.
	HealthCheckInterval              float64 // For each instance. Zero disables health checks.
	HealthCheckEnd                   float64 // Optional.
	StartupTime                      float64 // For which an instance fails its health checks before its Lifetime.
	TelemetryLag                     float64 // The records of this last period have not arrived.

	OnVisit  []func(*Visit)
	OnCall   []func(*Attempt) // For the calls that the service makes.
	OnScrape []func(*Reading)
}

// Operation is a route, a statement or a message handler.
type Operation struct {
	Name                         string
	Rate                         float64 // Expected requests per second.
	Work, WorkSigma              float64 // The median and the log-normal shape of the time on a core.
	FailureShare, RejectionShare float64 // Chronic shares of the statuses 500 and 404.
	Calls                        []*Call
	IsParallel                   bool
}

// Call is an edge of the call graph. A call to a RoleConsumer publishes a message.
type Call struct {
	Callee       *Service
	Operation    *Operation
	Probability  float64
	Timeout      float64
	AttemptCount int
	IsOptional   bool // The caller tolerates its failure.
	IsUnrecorded bool // It has no client span, and starts a new trace.
}

// Instance is a process, which exists during Lifetime.
type Instance struct {
	Service  *Service
	Suffix   string
	Version  string
	Node     *Node
	Lifetime Interval
	Outages  Intervals // Each ends with a restart.
	Resource []string  // If set, the alternating keys and values of all resource attributes.

	instanceState
}

// GetName returns the host name. That of a dependency is its address.
func (i *Instance) GetName() string {
	if i.Service.Role > RoleConsumer {
		return i.Service.Name
	}
	return i.Service.Name + "-" + i.Suffix
}

// Request is one trace. An OnRequest hook can change it.
type Request struct {
	Time       float64
	Load       *Load
	Operation  *Operation
	Values     []string // For each of Fleet.Dimensions.
	IsDropped  bool     // It never reaches the entry.
	IsAffected bool     // A fault has touched it. See Output.AffectedCount.

	samplingRatio float64
	isSampled     bool
	isCounted     bool
}

// Visit is one request in one instance. An OnVisit hook can change it on arrival.
type Visit struct {
	Time      float64
	Request   *Request
	Instance  *Instance
	Caller    *Visit // Nil at the entry.
	Operation *Operation

	Work, Wait  float64 // The time on a core, and the time after that without one.
	Status      int     // An HTTP status. With 400 or more, the calls are skipped.
	Message     string  // Logged as an error if Status is 500 or more, and otherwise as a warning.
	Attributes  []string
	Calls       []*Call
	Logs        []Log
	Outcome     []string // If set, the attributes with which the visit counts in OutcomeName.
	OutcomeName string   // Default: OutcomeMetric.
	SizeKey     string   // If set, the span attribute that has Size.
	Size        int64

	visitState
}

// Log is a statement that a visit logs when it ends.
type Log struct {
	Severity   plog.SeverityNumber
	Body       string
	Attributes []string // Alternating keys and values.
}

// Attempt is one try of a call. An OnCall hook can change it before it is sent.
type Attempt struct {
	Call   // A copy.
	Time   float64
	Caller *Visit
	Target *Instance // Nil if the callee has no instance.

	Delay           float64 // In the network.
	Error           string  // If set, the attempt fails without reaching Target.
	ResponseError   string  // If set, the caller fails after a successful response.
	LeaksConnection bool
}

// Reading is the state of an instance at an export of its metrics. An OnScrape hook can change it.
type Reading struct {
	Time         float64
	Instance     *Instance
	CPU, Memory  float64 // Shares of the limits.
	RequestCount int     // In progress.
	Gauges       []Gauge
}

// Gauge is a further metric of a Reading.
type Gauge struct {
	Name  string
	Value float64
}

type scheduledLog struct {
	instance   *Instance
	time       float64
	severity   plog.SeverityNumber
	body       string
	attributes []string
}

// AddLog schedules a log record outside any request. attributes alternates keys and values.
func (f *Fleet) AddLog(instance *Instance, at float64, severity plog.SeverityNumber, body string, attributes ...string) {
	f.logs = append(f.logs, scheduledLog{instance, at, severity, body, attributes})
}

// AddService appends a service without operations.
func (f *Fleet) AddService(name string, role Role, instanceCount int) *Service {
	service := &Service{Name: name, Role: role, WorkerCount: 1000, CoreCount: 64, PoolSize: 10}
	version := fmt.Sprintf("%d.%d.%d", 1+f.random.IntN(5), f.random.IntN(30), f.random.IntN(5))
	for range instanceCount {
		f.AddInstance(service, version, 0)
	}
	f.Services = append(f.Services, service)
	return service
}

// AddInstance starts an instance of service on a random node.
func (f *Fleet) AddInstance(service *Service, version string, start float64) *Instance {
	instance := &Instance{
		Service: service, Suffix: fmt.Sprintf("%05x", f.random.IntN(1<<20)), Version: version,
		Node: DrawElement(f.random, f.Nodes...), Lifetime: Interval{start, Forever},
	}
	service.Instances = append(service.Instances, instance)
	return instance
}

// GetReporter returns the instance of the RoleReporter called name, which it adds on first use.
func (f *Fleet) GetReporter(name string) *Instance {
	if services := f.FilterServices(func(service *Service) bool { return service.Name == name }); len(services) > 0 {
		return services[0].Instances[0]
	}
	return f.AddService(name, RoleReporter, 1).Instances[0]
}

// FilterServices returns the services for which isMatch is true.
func (f *Fleet) FilterServices(isMatch func(*Service) bool) []*Service {
	return slices.DeleteFunc(slices.Clone(f.Services), func(service *Service) bool { return !isMatch(service) })
}

// ListServers returns the services with RoleServer.
func (f *Fleet) ListServers() []*Service {
	return f.FilterServices(func(service *Service) bool { return service.Role == RoleServer })
}

// ListCallers returns the services that call callee.
func (f *Fleet) ListCallers(callee *Service) []*Service {
	return f.FilterServices(func(service *Service) bool { return len(service.ListCalls(callee)) > 0 })
}

// ListCalls returns the calls of s to callee or, if that is nil, to any service.
func (s *Service) ListCalls(callee *Service) (calls []*Call) {
	for _, operation := range s.Operations {
		for _, call := range operation.Calls {
			if callee == nil || call.Callee == callee {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// GetAddress returns the name of s in the spans, logs and metrics of its callers.
func (s *Service) GetAddress() string { return cmp.Or(s.Address, s.Name) }

// CallsRole reports whether s calls a service with role.
func (s *Service) CallsRole(role Role) bool {
	return slices.ContainsFunc(s.ListCalls(nil), func(call *Call) bool { return call.Callee.Role == role })
}

// ListInstances returns the instances that exist at a time.
func (s *Service) ListInstances(at float64) []*Instance {
	return slices.DeleteFunc(slices.Clone(s.Instances), func(i *Instance) bool { return !i.Lifetime.Contains(at) })
}

// GetRate returns the expected requests per second.
func (s *Service) GetRate() (rate float64) {
	for _, operation := range s.Operations {
		rate += operation.Rate
	}
	return rate
}

// GetLatency returns the expected duration of a healthy request.
func (s *Service) GetLatency() (latency float64) {
	for _, operation := range s.Operations {
		latency += operation.GetLatency() * operation.Rate / s.GetRate()
	}
	return latency
}

// GetLatency returns the expected duration of a healthy request, if its calls are sequential.
func (o *Operation) GetLatency() float64 {
	latency := o.Work
	for _, call := range o.Calls {
		if call.Callee.Role != RoleConsumer {
			latency += call.Probability * call.Operation.GetLatency()
		}
	}
	return latency
}
