// Package detect finds the symptoms of one service in its rollups. A symptom is degradation; any other change is at most an
// observation or the mechanism of a symptom. The package does no I/O.
package detect

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Kind is the kind of a change. The values appear in results.
type Kind string

// The kinds of degradation.
const (
	Failures    Kind = "failures"    // Failed requests or calls, or a failure counter.
	Rejections  Kind = "rejections"  // HTTP 4xx and the equivalent gRPC codes.
	Latency     Kind = "latency"     // Slow requests or calls.
	Throughput  Kind = "throughput"  // Requests have stopped or fallen sharply.
	Lag         Kind = "lag"         // Messages wait for a consumer.
	Unavailable Kind = "unavailable" // A target is down, or less available.
	Restarts    Kind = "restarts"
	Saturation  Kind = "saturation" // A resource is at a known limit, or about to reach it.
	ErrorLogs   Kind = "error_logs"
	MissingLogs Kind = "missing_logs" // Requests no longer reach a statement that they always logged.
	Named       Kind = "named"        // The request defined the symptom.
)

// The kinds of changes that are no degradation by themselves.
const (
	Traffic Kind = "traffic" // More requests, or more calls per request.
	Usage   Kind = "usage"   // More use of a resource, or another change of a metric.
)

// Symptom is a shift of one series of a service. With the Kind Traffic or Usage it is only an observation.
type Symptom struct {
	// Shift has its levels in Unit.
	changepoint.Shift
	Service string       `cbor:"20,keyasint,omitzero"`
	Kind    Kind         `cbor:"21,keyasint,omitzero"`
	Signal  model.Signal `cbor:"22,keyasint,omitzero"`
	// Name is the span name, log template or metric name. It is empty for all requests or logs of the service.
	Name string `cbor:"23,keyasint,omitzero"`
	// Peer is set if the series measures calls from Service to that peer, which is then the first candidate cause.
	Peer string `cbor:"24,keyasint,omitzero"`
	// IsOutbound is set if the series measures calls of Service, to a known Peer or not.
	IsOutbound bool `cbor:"25,keyasint,omitzero"`
	// Callee is set instead of Peer if the series is the time outside its handlers, of the calls that it handles.
	Callee string `cbor:"71,keyasint,omitzero"`
	// Host or Version is set if the series measures only the requests of that host or version.
	Host    string `cbor:"26,keyasint,omitzero"`
	Version string `cbor:"27,keyasint,omitzero"`
	// BadRate is about the number of affected spans per second, or 0 if that is unknown.
	BadRate float64 `cbor:"28,keyasint,omitzero"`
	// IsWarning marks a change that harms no request by itself, such as ErrorLogs whose level is only a warning.
	IsWarning bool `cbor:"29,keyasint,omitzero"`
	// Labels select the series of a metric.
	Labels []Label `cbor:"30,keyasint,omitzero"`
	// Measure says how the level of a metric follows from its points.
	Measure Measure `cbor:"31,keyasint,omitzero"`
	// OutcomeKeys are the labels that tell the outcome of a request, for MeasureShare.
	OutcomeKeys []string `cbor:"32,keyasint,omitzero"`
	// IntervalNanos is the mean time between two points of one stream or, for a gauge, two cells with points.
	IntervalNanos int64 `cbor:"33,keyasint,omitzero"`
	// Excess is the number of additional failures or rejections, or the total additional latency, if metrics give it.
	Excess float64 `cbor:"34,keyasint,omitzero"`
	// SlowedRate is the least number of the usual requests per second that must be slow to raise a quantile of a metric.
	SlowedRate float64 `cbor:"80,keyasint,omitzero"`
	// Resource is set if the metric measures one. Limit is its limit in Unit, or 0 if that is unknown.
	Resource semconv.ResourceKind `cbor:"35,keyasint,omitzero"`
	Limit    float64              `cbor:"36,keyasint,omitzero"`
	// LoweredLimit is set if the share of Limit has risen mostly because that has fallen.
	LoweredLimit *LimitMetric `cbor:"82,keyasint,omitzero"`
	// FullestInstance, if set, is the query field and value of the pod or host with the greatest share of its limit. The
	// limits differ, so the levels are scaled, and the greatest use can be that of another one. Limit is then its own.
	FullestInstance summary.Label `cbor:"84,keyasint,omitzero"`
	// Unit is "ratio" for a share, "ms", "1/s", or the unit of a metric.
	Unit string `cbor:"37,keyasint,omitzero"`
	// Severity, in [0, 1], compares degradation across kinds and services. See ComputeSeverity.
	Severity float64 `cbor:"38,keyasint,omitzero"`
	// IsProvisional marks a shift that is too small to be degradation, unless it is concentrated on a few hosts or requests.
	IsProvisional bool `cbor:"39,keyasint,omitzero"`
	// IsTooRecent marks a provisional shift that is large and going on, but still as brief as a harmless burst.
	IsTooRecent bool `cbor:"40,keyasint,omitzero"`
	// IsYoung marks a shift that counts although it is as brief as a harmless burst, because it is gross or broad.
	// BurstEvidence is then the Evidence that its duration alone permits.
	IsYoung       bool    `cbor:"100,keyasint,omitzero"`
	BurstEvidence float64 `cbor:"101,keyasint,omitzero"`
	// Degradation is set for the most severe failures and latency in the spans of the requests of Service.
	Degradation *Degradation `cbor:"41,keyasint,omitzero"`
	// NeedsOnset marks lost throughput that the time of day can account for, unless it has a visible onset.
	NeedsOnset bool `cbor:"42,keyasint,omitzero"`
	// HasSamplingChange means that the share of the spans that sampling keeps differs from that in the baseline.
	HasSamplingChange bool `cbor:"43,keyasint,omitzero"`
	// IsEscalation marks a further step of a series that already had a symptom, which is then its baseline.
	IsEscalation bool `cbor:"44,keyasint,omitzero"`
	// HasNewOrigin means that the series was already degraded before Cells, by a fault that has ended at their start.
	HasNewOrigin bool `cbor:"110,keyasint,omitzero"`
	// IsInternal means that the requests are root spans of the kind INTERNAL.
	IsInternal bool `cbor:"45,keyasint,omitzero"`
	// IsOfAllRecords means that a Named share is among all records of Service, not those with the filter's fields.
	IsOfAllRecords bool `cbor:"46,keyasint,omitzero"`
	// IsConfined means that the other hosts or versions have handled requests during the shift, and as well as before.
	IsConfined bool `cbor:"47,keyasint,omitzero"`
	// IsOfBusiestInstance means that Measure applies to each process, and the level is the worst of those. Such a
	// symptom is provisional until the points of one process confirm it.
	IsOfBusiestInstance bool `cbor:"48,keyasint,omitzero"`
	// GradualVersion is set if an absence has grown with the share of the instances that have this version.
	GradualVersion string `cbor:"49,keyasint,omitzero"`
	// IsOwn marks an escalation of the failures or the time of the requests outside their calls.
	IsOwn bool `cbor:"52,keyasint,omitzero"`
	// CanBeLate marks a silence in a time whose records have not all been delivered.
	CanBeLate bool `cbor:"50,keyasint,omitzero"`
	// EvidenceIfTraced is that of MissingLogs if their records have trace IDs, unlike those of a background task.
	EvidenceIfTraced float64 `cbor:"51,keyasint,omitzero"`
	// FirstPoints are the first values of streams of Service that count as increases.
	FirstPoints []FirstPoint `cbor:"53,keyasint,omitzero"`
	// IsSelected means that SelectSymptoms has found the symptom beyond chance, alone or with others of Service.
	IsSelected bool `cbor:"-"`
	// HasFailedCalls marks failed requests during which Service has had about as many failed calls.
	HasFailedCalls bool `cbor:"54,keyasint,omitzero"`
	// IsAdditional marks Rejections that have come on top of the usual requests, which succeed as before.
	IsAdditional bool `cbor:"70,keyasint,omitzero"`
	// CanBeNewMix means that the usual operations are as before, and others have displaced them. A change of the demand
	// and a release that renames its operations give the same data.
	CanBeNewMix bool `cbor:"83,keyasint,omitzero"`
	// IsConfirmedByBacklog marks a silent consumer that counts as Unavailable, but can be slow and have late records.
	IsConfirmedByBacklog bool `cbor:"-"`
	// Filter selects the records of a Named share. BadValues are the outcomes that it or a counter's share was found for.
	Filter    []query.Filter        `cbor:"-"`
	BadValues []breakdown.Condition `cbor:"-"`
	// Segments have most of the added bad outcomes. IsDiluted means that the rise is too small to count without any.
	Segments  []breakdown.Segment `cbor:"-"`
	IsDiluted bool                `cbor:"81,keyasint,omitzero"`
	// Onset, if not empty, is the part of a long first cell in which the shift starts.
	Onset model.TimeRange `cbor:"-"`
	// OnsetBounds, if not empty, is the time of OnsetCells on the finest timeline that has shown the shift.
	OnsetBounds model.TimeRange `cbor:"-"`
	// BeforeOnset, if known, is the time without a shift that precedes one that began before the current window.
	BeforeOnset model.TimeRange `cbor:"-"`
}

// IsTraceable reports whether traces can show the origin of s.
func (s *Symptom) IsTraceable() bool {
	return s.Signal == model.Traces && (s.Kind == Failures || s.Kind == Rejections || s.Kind == Latency)
}

// CopyWithTimesOf returns s with the cells and the onset of other, which can be of another timeline.
func (s *Symptom) CopyWithTimesOf(other *Symptom) *Symptom {
	moved := *s
	moved.Shift, moved.Onset, moved.OnsetBounds, moved.BeforeOnset =
		other.Shift, other.Onset, other.OnsetBounds, other.BeforeOnset
	moved.Baseline, moved.Current, moved.Effect, moved.Z, moved.Evidence =
		s.Baseline, s.Current, s.Effect, s.Z, s.Evidence
	return &moved
}

// IsLoss reports whether s is a lack of records, which late ones give too.
func (s *Symptom) IsLoss() bool {
	return s.Kind == Throughput || s.Kind == MissingLogs || s.Kind == Unavailable
}

// IsSilence reports whether s means that the service, or only its telemetry, has stopped.
func (s *Symptom) IsSilence() bool { return s.Kind == Throughput && s.IsProvisional && !s.IsTooRecent }

// IsPartialLoss reports whether s is lost throughput of which over a third remains.
func (s *Symptom) IsPartialLoss() bool {
	return s.Kind == Throughput && !isMostlyLost(&s.Shift)
}

// MinFullShare is the share of its limit from which a use is near that.
const MinFullShare = 2.0 / 3

// HasFallenToLimit reports whether s is a use that has not risen, but is near a limit that is lower or new. The free part
// of a resource falls too, but to far below Limit.
func (s *Symptom) HasFallenToLimit() bool {
	return s.Limit > 0 && s.Current <= s.Baseline && s.Current >= MinFullShare*s.Limit
}

// HasSameSeries reports whether s and other, which belong to one service, measure the same records.
func (s *Symptom) HasSameSeries(other *Symptom) bool {
	return s.Kind == other.Kind && s.Signal == other.Signal && s.Name == other.Name && s.Peer == other.Peer &&
		s.IsOutbound == other.IsOutbound && s.Host == other.Host && s.Version == other.Version &&
		slices.Equal(s.Labels, other.Labels)
}

// CanDate reports whether s has the series of other or, for spans, the same degradation in a part of its requests or in
// all. Detection keeps only the clearest of those, which can differ between timelines.
func (s *Symptom) CanDate(other *Symptom) bool {
	return s.HasSameSeries(other) || s.IsTraceable() && other.IsTraceable() && s.Kind == other.Kind &&
		s.IsOutbound == other.IsOutbound && s.Peer == other.Peer && (s.Name == other.Name || s.Name == "" || other.Name == "")
}

// IsLike reports whether earlier is about as large a shift of the records of s, on any host and version.
func (s *Symptom) IsLike(earlier *Symptom) bool {
	series := *earlier
	series.Host, series.Version = s.Host, s.Version
	return s.HasSameSeries(&series) && (s.Current-s.Baseline)/(earlier.Current-earlier.Baseline) < 2
}

// WeighRecurrences limits the evidence of s, which earlierCount like shifts have preceded.
func (s *Symptom) WeighRecurrences(earlierCount int) {
	test := changepoint.Test{}
	if s.Kind == Failures && s.Unit == UnitRatio || s.Kind == Unavailable {
		test = FailureTest
	}
	s.Shift.WeighRecurrences(&test, s.Effect, earlierCount)
}

// FirstPoint is the first point of a cumulative stream.
type FirstPoint struct {
	Name  string          `cbor:"1,keyasint"`
	Times model.TimeRange `cbor:"2,keyasint"` // Of its cell.
	// Count is the value of a counter, or the count of a distribution, which also has a Sum.
	Count float64 `cbor:"3,keyasint"`
	Sum   float64 `cbor:"4,keyasint"`
}

// Label is an attribute of a metric point, or of its resource.
type Label struct {
	Key, Value   string
	IsOfResource bool `cbor:",omitzero"`
}

// LimitMetric selects the series that state the limit of a resource.
type LimitMetric struct {
	Name   string  `cbor:"1,keyasint"`
	Unit   string  `cbor:"2,keyasint,omitzero"`
	Labels []Label `cbor:"3,keyasint,omitzero"`
	// Baseline and Current are the least limits.
	Baseline float64 `cbor:"4,keyasint"`
	Current  float64 `cbor:"5,keyasint"`
}

// GetLimitSymptom returns the shift of s in the series of its LoweredLimit, or nil if it has none.
func (s *Symptom) GetLimitSymptom() *Symptom {
	if s.LoweredLimit == nil {
		return nil
	}
	limit := *s
	limit.Name, limit.Unit, limit.Labels = s.LoweredLimit.Name, s.LoweredLimit.Unit, s.LoweredLimit.Labels
	limit.Baseline, limit.Current = s.LoweredLimit.Baseline, s.LoweredLimit.Current
	limit.Measure, limit.IsOfBusiestInstance, limit.LoweredLimit = MeasureMin, false, nil
	return &limit
}

// Measure is the function of a metric's points that a Symptom reports. It selects the evidence query.
type Measure uint8

// The measures.
const (
	MeasureMean            Measure = iota // The mean value of a gauge.
	MeasureMax                            // The mean of each cell's greatest value.
	MeasureMin                            // The mean of each cell's least value.
	MeasureRate                           // The increase per second of a counter, or of the count of a distribution.
	MeasureIncrease                       // The increase of a counter. The levels of the Shift are rates.
	MeasureStreamRate                     // MeasureRate of the average stream.
	MeasureObservationMean                // The increase of the sum / the increase of the count.
	// The share of the increase whose labels state the Kind Failures or Rejections.
	MeasureShare
)

// ComputeSeverity returns a Severity below maxSeverity, which is 1 for degradation to requests and less for indirect signs. It
// is a third of maxSeverity for a shift at its threshold, and grows with the logarithm of the effect, so that no series
// wins by its scale. A weak z-score limits it, and a shift that has ended counts half.
func ComputeSeverity(shift *changepoint.Shift, maxSeverity float64) float64 {
	const clearZ = 5
	strength := min(shift.Effect, shift.Z/clearZ)
	size := portable.Log(1+min(shift.Effect, strength*strength*strength)) / math.Ln2
	if !shift.IsOngoing {
		maxSeverity /= 2
	}
	return maxSeverity * size / (size + 2)
}
