package investigate

import (
	"cmp"
	"math"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// Request is the body of POST /api/v1/investigations. Every field is optional.
type Request = client.InvestigationRequest

func validateWindow(name string, window report.Window) error {
	const latest = model.Time(math.MaxInt64 - 365*day)
	start, end := model.Time(window.Start.UnixNano()), model.Time(window.End.UnixNano())
	switch {
	case window.IsZero():
		return nil
	case end <= start:
		return model.Errorf(model.CodeInvalidArgument, "%s.start=%s must be before %s.end=%s",
			name, start, name, end)
	case start <= 0 || end > latest:
		return model.Errorf(model.CodeInvalidArgument,
			"%s.start=%s and %s.end=%s are both required and must be in the years 1970 to 2260",
			name, start, name, end)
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

func validateSymptom(symptom client.NamedSymptom) error {
	switch {
	case symptom.IsZero():
		return nil
	case (symptom.Metric == "") == (len(symptom.Filter) == 0):
		return model.Errorf(model.CodeInvalidArgument, "symptom needs exactly one of filter and metric")
	case symptom.Metric == "" && symptom.Signal == client.Metrics:
		return model.Errorf(model.CodeInvalidArgument, "symptom.filter applies to traces or logs; use symptom.metric")
	case symptom.Metric == "" && (symptom.Labels != "" || symptom.Ratio != 0):
		return model.Errorf(model.CodeInvalidArgument, "symptom.labels and symptom.ratio need symptom.metric")
	case symptom.Ratio != 0 && (symptom.Ratio < 0.001 || symptom.Ratio > 1000 || math.Abs(symptom.Ratio-1) < 0.0099):
		return model.Errorf(model.CodeInvalidArgument, "symptom.ratio=%g must be from 0.001 to 0.99, or from 1.01 to 1000", symptom.Ratio)
	}
	if _, err := metrics.ParseMatchers(symptom.Labels); err != nil {
		return model.Errorf(model.CodeInvalidArgument, "symptom.labels=%.200q: %v", symptom.Labels, err)
	}
	_, err := model.ParseSignal(string(cmp.Or(symptom.Signal, client.Traces)))
	return err
}

func validateRequest(request *Request) error {
	if !request.Baseline.IsZero() && request.BaselineOffset != "" {
		return model.Errorf(model.CodeInvalidArgument, "baseline and baseline_offset=%q exclude each other",
			request.BaselineOffset)
	}
	_, offsetErr := parseDuration("baseline_offset", request.BaselineOffset)
	_, waitErr := parseDuration("max_wait", request.MaxWait)
	return cmp.Or(validateSymptom(request.Symptom), validateWindow("current", request.Current),
		validateWindow("baseline", request.Baseline), offsetErr, waitErr)
}
