package investigate

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// weighClientErrors turns the rejections of a service into observations if they are those of additional, invalid
// requests, such as a crawler's. A caller that sends them of its own accord keeps the symptom of its calls.
func (a *verificationStage) weighClientErrors(ctx context.Context) error {
	for _, name := range a.scope.ListExamined() {
		symptoms := a.scope.Services[name].Symptoms
		first := slices.IndexFunc(symptoms, func(symptom detect.Symptom) bool { return symptom.IsAdditional && !symptom.IsOutbound })
		if first < 0 {
			continue
		}
		isInvalid, err := a.hasInvalidRequests(ctx, &symptoms[first])
		if err != nil {
			return err
		}
		for index := range symptoms {
			symptoms[index].IsWarning = symptoms[index].IsWarning || isInvalid && symptoms[index].Kind == detect.Rejections
		}
	}
	return nil
}

// hasInvalidRequests reports whether most rejections of symptom have the status of an invalid request. The rollups have
// the status of metrics, but not that of spans.
func (a *verificationStage) hasInvalidRequests(ctx context.Context, symptom *detect.Symptom) (bool, error) {
	if symptom.Signal == model.Metrics {
		return true, nil
	}
	request := query.Request{
		Signal: model.Traces, Aggregates: []query.Aggregate{{Op: query.OpCount}},
		Filter: []query.Filter{report.FilterEqual("service", symptom.Service), report.FilterEqual("kind", "server")},
	}
	for _, key := range semconv.SpanKeys[semconv.FieldHTTPStatus] {
		request.GroupBy = append(request.GroupBy, "attr."+key)
	}
	windows := a.scope.SelectWindows(symptom, a.scope.SumRates(model.Traces, symptom.Service), traceSampleSize)
	rows, err := a.queryOwner(ctx, symptom.Service, setTimes(request, windows.Current))
	if err != nil {
		return false, err
	}
	var balance float64
	for _, row := range rows[0] {
		for _, value := range row.Group {
			if status := fmt.Sprint(value); detect.IsInvalidRequest(status) {
				balance += row.Values[0]
			} else if semconv.GetOutcome(semconv.StatusUnset, semconv.ParseHTTPStatus([]byte(status)), 0) == semconv.OutcomeRejected {
				balance -= row.Values[0]
			}
		}
	}
	return balance > 0, nil
}
