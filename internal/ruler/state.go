package ruler

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/wire"
)

// groupState is the result of one evaluation of a group, and all that the next one needs. It is immutable once committed.
// Its times are Unix milliseconds.
type groupState struct {
	Time         int64 // Zero before the first evaluation.
	Duration     time.Duration
	IsIncomplete bool `cbor:",omitempty"`
	IsDeleted    bool `cbor:",omitempty"`
	Rules        []ruleState
	// EarlyRules has the alerts that a preview has fired at a time after Time, or that then have resolved.
	EarlyRules   []ruleState `cbor:",omitempty"`
	StaleMarkers []byte      `cbor:",omitempty"` // A remote write request.
	// Backlog has the time from which each destination can lack transitions, or zero if it lacks none.
	Backlog deliveryTimes `cbor:",omitzero"`
}

// ruleState is the result of one rule. A rule that was removed stays until its resolved alerts have been sent.
type ruleState struct {
	Key      string // Its name and labels, by which the state follows a rule through edits, as in Prometheus.
	Query    string `cbor:",omitempty"` // Set with Alerts or FalseUntil.
	Duration time.Duration
	// With an Error, Samples and Alerts are those of the last success, and Samples are not stored again.
	Error   string  `cbor:",omitempty"`
	Samples []byte  `cbor:",omitempty"` // A remote write request.
	Alerts  []alert `cbor:",omitempty"` // By labels, and then by time. Only the last of equal labels can be unresolved.
	// FalseUntil is the query time through which an expiryProjection has shown Query to have no result.
	FalseUntil int64 `cbor:",omitempty"`
}

func decodeState(record recordlog.Record) (*groupState, error) {
	state := &groupState{}
	if record.Body == nil {
		return state, nil
	}
	return state, wire.Unmarshal(record.Body, state)
}

// listAllRules returns elements that share their alerts with s.
func (s *groupState) listAllRules() []ruleState { return slices.Concat(s.Rules, s.EarlyRules) }

func (s *groupState) indexRules() map[string]ruleState {
	byKey := make(map[string]ruleState, len(s.Rules))
	for _, rule := range s.Rules {
		byKey[rule.Key] = rule
	}
	return byKey
}

// buildBatch returns the remote write request of the evaluation.
func (s *groupState) buildBatch() []byte {
	batch := slices.Clone(s.StaleMarkers)
	for _, rule := range s.Rules {
		if rule.Error == "" {
			batch = append(batch, rule.Samples...)
		}
	}
	return batch
}

// getSizeBytes accepts a nil state.
func (s *groupState) getSizeBytes() (sizeBytes int64) {
	if s != nil {
		for _, rule := range s.listAllRules() {
			sizeBytes += rule.getSizeBytes()
		}
	}
	return sizeBytes
}

func (s *ruleState) getSizeBytes() int64 {
	sizeBytes := int64(len(s.Samples))
	for index := range s.Alerts {
		sizeBytes += s.Alerts[index].getSizeBytes()
	}
	return sizeBytes
}

func encodeSamples(samples promql.Vector) ([]byte, error) {
	request := prompb.WriteRequest{Timeseries: make([]prompb.TimeSeries, len(samples))}
	for index, sample := range samples {
		series := &request.Timeseries[index]
		if series.Labels = prompb.FromLabels(sample.Metric, nil); sample.H != nil {
			series.Histograms = []prompb.Histogram{prompb.FromFloatHistogram(sample.T, sample.H)}
		} else {
			series.Samples = []prompb.Sample{{Timestamp: sample.T, Value: sample.F}}
		}
	}
	return request.Marshal()
}

// seriesSet has encoded label sets.
type seriesSet map[string]bool

func (s seriesSet) contains(sample promql.Sample) bool { return s[string(sample.Metric.Bytes(nil))] }

// add reports whether the set already had the series of sample.
func (s seriesSet) add(sample promql.Sample) (isRepeated bool) {
	key := string(sample.Metric.Bytes(nil))
	isRepeated, s[key] = s[key], true
	return isRepeated
}

// listStaleMarkers returns a marker for each series of encodedSamples that current lacks.
func listStaleMarkers(encodedSamples []byte, current seriesSet, timeMillis int64) (markers promql.Vector, _ error) {
	var request prompb.WriteRequest
	err := request.Unmarshal(encodedSamples)
	builder := labels.NewScratchBuilder(0)
	for _, series := range request.Timeseries {
		marker := promql.Sample{Metric: series.ToLabels(&builder, nil), T: timeMillis, F: math.Float64frombits(value.StaleNaN)}
		if !current.contains(marker) {
			markers = append(markers, marker)
		}
	}
	return markers, err
}
