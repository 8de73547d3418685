package attribution

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Kind classifies a cause. The values appear in results.
type Kind string

// The kinds of causes.
const (
	KindRelease    Kind = "release"
	KindHost       Kind = "host"
	KindAttribute  Kind = "attribute"
	KindDependency Kind = "dependency"
	KindResource   Kind = "resource"
	KindTraffic    Kind = "traffic"
	KindService    Kind = "service"
)

// Diagnosis is a candidate with its mechanism.
type Diagnosis struct {
	*localize.Candidate
	// Service is the cause. It differs from that of the Candidate if the other end of a call is responsible.
	Service   string
	Kind      Kind
	Separator *Separator
	Rollout   *detect.Rollout
	// Mechanism is the saturated resource or the additional traffic.
	Mechanism *detect.Symptom
	// Load is the blamed source of additional work. Retries are additional calls that only follow the fault.
	Load    *Load
	Retries *detect.Flow
	// Outcome is the symptom whose Segments have a business failure.
	Outcome *detect.Symptom
	// Shared, if set, is the fault of several services that Separator names.
	Shared *infrastructure.Fault
	// Signs, if set, is what has changed in the own telemetry of the blamed machine or dependency.
	Signs *component.Signs
	// Mention is set if only the log of the Candidate, which has no spans, shows that it calls Service.
	Mention *component.Mention
	// IsAwaited means that only Signs show the Candidate to wait for Service, because those calls have not ended.
	IsAwaited bool
	// IsOnlyCoincident means that nothing but its time links the fault to Rollout.
	IsOnlyCoincident bool
	// RejectingService, if set, has answered that what Service asks for does not exist. It can have lost that data.
	RejectingService string
	// IsRefuted means that older versions have the fault too, or that it did not start with Rollout.
	IsRefuted bool
	// IsTraced means that the first bad traces have passed through the version of Rollout.
	IsTraced bool
	// IsChangedNeighbour means that Service is blamed because of a change other than a release.
	IsChangedNeighbour bool
	// Probability is that of Service, Kind and Separator together.
	Probability float64

	// The remaining fields are set only for a cause.

	HarmlessProbability float64
	// Triggers are by descending probability.
	Triggers []*Trigger
	// TriggeredServices have a fault of their own with the same trigger.
	TriggeredServices []string
	// Alternatives are the likeliest other hypotheses, and Releases all of them that have a Rollout.
	Alternatives, Releases []*Diagnosis
	// OtherServices have the fault with the same value of Separator.
	OtherServices []string
	// Victims has, by service, a symptom that only the screen has shown, whose cells are of another timeline. The
	// services that were examined for the same origin have Links instead. See package outage. The symptoms of an
	// episode from an earlier tick are nil.
	Victims map[string]*detect.Symptom
	// DegradedCount is the number of services with Links or among Victims, before any restriction to a scope.
	DegradedCount int
	// PossibleEffects are simultaneous symptoms of services whose calls are unknown.
	PossibleEffects []*detect.Symptom
}

// GetVersion returns the version that d blames, or "".
func (d *Diagnosis) GetVersion() string {
	switch {
	case d.Rollout != nil:
		return d.Rollout.Version
	case d.Kind == KindRelease:
		return fmt.Sprint(d.Separator.Values[0])
	default:
		return ""
	}
}

// ListAttributes returns the attribute value that d blames, if any.
func (d *Diagnosis) ListAttributes() map[string]any {
	attributes := d.listSegmentAttributes()
	if d.Separator != nil {
		attributes[d.Separator.Name] = d.Separator.Values[0]
	} else if d.Rollout != nil {
		attributes[semconv.ServiceVersion] = d.Rollout.Version
	}
	return attributes
}
