package metrics

import (
	"fmt"
	"math"

	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// HasUnknownOutcome reports whether the series of counter with labels can count bad outcomes that FindSymptoms misses.
func HasUnknownOutcome(counter *detect.Symptom, labels []breakdown.Condition) bool {
	series := semconv.Series{Metric: semconv.DescribeMetric(counter.Name, "", semconv.Counter)}
	isSuspect := semconv.CountsDeclines(counter.Name)
	for _, label := range labels {
		series.AddLabel(label.Key, fmt.Sprint(label.Value))
		isSuspect = isSuspect || semconv.IsDecline(label.Key, label.Value) ||
			semconv.StatesDecision(label.Key) && semconv.CanBeDecline(label.Value)
	}
	return isSuspect && counter.Measure == detect.MeasureRate && semconv.IsBusinessKey(counter.Name) &&
		series.Outcome == semconv.OutcomeOK && (series.Class == semconv.ClassUnknown || series.Class == semconv.ClassThroughput)
}

// FindUnknownOutcomes tests the one counter in rollups.Metrics: the share of its bad label values or, if it counts only
// declines, its rate beyond the rise of the requests.
func FindUnknownOutcomes(timeline *changepoint.Timeline, rollups *summary.Summary) []detect.Symptom {
	if len(rollups.Metrics) == 0 {
		return nil
	}
	d := acquireDetector(timeline, rollups.Service, rollups.HealthMetrics)
	defer d.release()
	f := &family{
		Series: &semconv.Series{Metric: semconv.Metric{Instrument: semconv.Counter}}, name: rollups.Metrics[0].Name,
		cells: make([]summary.MetricCell, len(timeline.Cells)),
	}
	var windows breakdown.Windows
	for index, metric := range rollups.Metrics {
		var counts [2]float64
		for cell := range f.cells {
			f.cells[cell].Add(&metric.Cells[cell])
			counts[min(cell/max(timeline.CurrentStart, 1), 1)] += math.Round(metric.Cells[cell].GetSum())
		}
		var labels []breakdown.Condition
		for _, label := range metric.Labels {
			labels = append(labels, breakdown.Condition{Key: label.Key, Value: label.Value})
		}
		for window, count := range counts {
			windows[window] = append(windows[window], breakdown.Record{Conditions: labels, Count: count})
		}
		f.members = append(f.members, member{Metric: &rollups.Metrics[index]})
	}
	if semconv.CountsDeclines(f.name) {
		d.detectDeclineRate(f, rollups.Requests)
		return d.symptoms
	}
	badValues := windows.FindBadOutcomes()
	if badValues == nil {
		return nil
	}
	windows = windows.MarkBad(badValues)
	for index := range f.members {
		if windows[0][index].BadCount+windows[1][index].BadCount > 0 {
			f.members[index].outcome = semconv.OutcomeRejected
		}
	}
	shares := d.buildShares(f, semconv.OutcomeRejected)
	if shift := d.scan(f, shares, detect.NamedShareTest); detect.NeedsBreakdown(&shift) {
		symptom := d.addSymptom(f, detect.Rejections, shift, detect.MeasureShare, shares)
		symptom.Unit, symptom.OutcomeKeys = detect.UnitRatio, []string{badValues[0].Key}
		symptom.SetBadValues(badValues)
	}
	return d.symptoms
}

func (d *detector) detectDeclineRate(f *family, requests []summary.SpanCell) {
	rates, traffic := d.buildRates(f), d.traffic
	if traffic == nil {
		traffic = d.buildSeries(func(cell int) (sum, weight float64) {
			return requests[cell].GetAdjustedCount(), d.timeline.GetSeconds(cell) * float64(min(requests[cell].Count, 1))
		})
	}
	test := detect.ErrorRateTest
	test.MinRatio = detect.NamedShareTest.MinRatio
	shift := d.scanPoints(f, rates, test, true)
	expectedRate := shift.Baseline * traffic.ComputeRatio(&shift)
	if shift.Discount(expectedRate); shift.IsSignificant() {
		symptom := d.addSymptom(f, detect.Rejections, shift, detect.MeasureRate, rates)
		symptom.Unit, symptom.IsDiluted = detect.UnitPerSecond, shift.Current < detect.RejectionTest.MinRatio*expectedRate
	}
}

// detectDilutedOutcome finds a rise of the bad outcomes of an application that one small segment can account for.
func (d *detector) detectDilutedOutcome(f *family, kind detect.Kind, shares changepoint.Series) {
	if f.IsClient || f.Instrument == semconv.Gauge || detect.NamedShareTest.IsSteady(shares) ||
		!detect.IsBusinessMetric(f.name, f.outcomeKeys) {
		return
	}
	if shift := d.scan(f, shares, detect.NamedShareTest); detect.NeedsBreakdown(&shift) {
		symptom := d.addSymptom(f, kind, shift, detect.MeasureShare, shares)
		symptom.Unit, symptom.IsDiluted = detect.UnitRatio, true
		rateFailures(symptom, &shift, shares)
	}
}
