package investigate

import (
	"cmp"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// Request is the body of POST /api/v1/investigations. Every field is optional.
type Request struct {
	Service string `json:"service,omitempty"` // Where the symptom was seen. Empty searches the whole tenant.
	// Symptom, if set, is harm that the engine would not recognize by itself.
	Symptom  *NamedSymptom  `json:"symptom,omitempty"`
	Current  *report.Window `json:"current,omitempty"`  // Nil selects the harm that is going on at the snapshot.
	Baseline *report.Window `json:"baseline,omitempty"` // Nil selects the time before each symptom.
	// BaselineOffset is a duration, such as "1w". Without Baseline, the baseline is Current moved back by it.
	BaselineOffset string `json:"baseline_offset,omitempty"`
	Snapshot       string `json:"snapshot,omitempty"`
	MaxWait        string `json:"max_wait,omitempty"` // A duration.
}

// NamedSymptom is a rise in the share of the records that match Filter, or a change of Metric.
type NamedSymptom struct {
	Signal *model.Signal  `json:"signal,omitempty"` // Of Filter. Nil selects traces.
	Filter []query.Filter `json:"filter,omitempty"`
	Metric string         `json:"metric,omitempty"`
}

func validateWindow(name string, window *report.Window) error {
	const latest = model.Time(math.MaxInt64 - 365*day)
	switch {
	case window == nil:
		return nil
	case window.End <= window.Start:
		return model.Errorf(model.CodeInvalidArgument, "%s.start=%s must be before %s.end=%s",
			name, window.Start, name, window.End)
	case window.Start <= 0 || window.End > latest:
		return model.Errorf(model.CodeInvalidArgument,
			"%s.start=%s and %s.end=%s are both required and must be in the years 1970 to 2260",
			name, window.Start, name, window.End)
	default:
		return nil
	}
}

// parseDuration parses the optional field name.
func parseDuration(name, text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	duration, err := model.ParseDuration(text)
	if err != nil {
		return 0, model.Errorf(model.CodeInvalidArgument, "%s=%q: %v", name, text, err)
	}
	return duration, nil
}

func (r *Request) validate() error {
	if r.Baseline != nil && r.BaselineOffset != "" {
		return model.Errorf(model.CodeInvalidArgument, "baseline and baseline_offset=%q exclude each other",
			r.BaselineOffset)
	}
	if named := r.Symptom; named != nil && (named.Metric == "") == (len(named.Filter) == 0) {
		return model.Errorf(model.CodeInvalidArgument, "symptom needs exactly one of filter and metric")
	} else if named != nil && named.Metric == "" && named.Signal != nil && *named.Signal == model.Metrics {
		return model.Errorf(model.CodeInvalidArgument, "symptom.filter applies to traces or logs; use symptom.metric")
	}
	_, offsetErr := parseDuration("baseline_offset", r.BaselineOffset)
	_, waitErr := parseDuration("max_wait", r.MaxWait)
	return cmp.Or(validateWindow("current", r.Current), validateWindow("baseline", r.Baseline), offsetErr, waitErr)
}
