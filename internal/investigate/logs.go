package investigate

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// The smallest changes of logs that count as anomalies.
const (
	minProblemLogsPerSecond = 0.03
	minProblemLogShare      = 0.001 // Of all records of the service.
	newTemplateZ            = 4.0
)

// problemWords mark a log line or a metric as the report of a problem, whatever its severity.
var problemWords = []string{
	"error", "fail", "exception", "timeout", "timed out", "refused", "panic", "fatal", "unable", "cannot", "could not",
	"unavailable", "exhaust", "reject", "declin", "denied", "dropped", "abort", "corrupt", "deadlock", "mismatch", "invalid",
}

func containsAny(text string, words []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(text, word) })
}

// templateSeries is the number of log records of one template in each cell.
type templateSeries struct {
	summary.Template
	counts []uint32
	totals [2]float64 // By window.
}

// logSeries is the logs of one service.
type logSeries struct {
	templates []templateSeries
	// requests has the number of entry spans of each operation, in the form of a template.
	requests []templateSeries
	counts   []float64
	totals   [2]float64 // By window.
}

func collectTemplates(t *timeline, summaries [2][]*summary.Summary) *logSeries {
	logs := &logSeries{counts: make([]float64, t.cellCount)}
	var groups groupIndex
	getRows := func(s *summary.Summary) []summary.Row[summary.TemplateCounts] { return s.Templates }
	hasRecords := func(counts *summary.TemplateCounts, bucket int) bool {
		return counts[bucket] > 0
	}
	visitBuckets(t, summaries, getRows, hasRecords, func(row *summary.Row[summary.TemplateCounts], cells *[summary.BucketsPerMinute]int) {
		number, key, isNew := groups.findOrFoldGroup(row.ID, row.Key, 1)
		if isNew {
			logs.templates = append(logs.templates, templateSeries{Template: summary.ParseTemplate(key), counts: t.workspace.counts.allocate(t.cellCount)})
		}
		counts := logs.templates[number].counts
		for bucket, cellIndex := range cells {
			if cellIndex >= 0 {
				counts[cellIndex] += row.Counts[bucket]
			}
		}
	})
	logs.sumTemplates(t)
	return logs
}

// sumTemplates sets the totals of each template, and the counts and totals of all.
func (l *logSeries) sumTemplates(t *timeline) {
	for number := range l.templates {
		template := &l.templates[number]
		template.totals[baseline] = addCounts(l.counts, template.counts[:t.baselineCount])
		template.totals[current] = addCounts(l.counts[t.baselineCount:], template.counts[t.baselineCount:])
		l.totals[baseline] += template.totals[baseline]
		l.totals[current] += template.totals[current]
	}
}

// addCounts adds each of counts to its element of sums, and returns their total.
func addCounts(sums []float64, counts []uint32) float64 {
	var total int64
	sums = sums[:len(counts)]
	for index, count := range counts {
		sums[index] += float64(count)
		total += int64(count)
	}
	return float64(total)
}

// addRequests makes the entry operations available as partners; see detectVanishedTemplate.
func (l *logSeries) addRequests(operations []*operationSeries) {
	for _, operation := range operations {
		if operation.Role == summary.RoleEntry {
			requests := templateSeries{counts: make([]uint32, len(operation.cells))}
			for index := range operation.cells {
				// Spans say nothing about a cell whose logs have not arrived.
				if l.counts[index] > 0 {
					requests.counts[index] = operation.cells[index].Count
				}
			}
			requests.totals = [2]float64{float64(operation.totals[baseline].Count), float64(operation.totals[current].Count)}
			l.requests = append(l.requests, requests)
		}
	}
}

// detectLogAnomalies returns the strongest anomaly of each type.
func (t *timeline) detectLogAnomalies(logs *logSeries, trafficRatio float64, rollouts []rollout) []anomaly {
	if logs.totals[current] == 0 {
		return nil
	}
	exposure := t.computeExposure(func(index int) bool { return logs.counts[index] > 0 })
	// A service that logs only problems is silent in a healthy baseline.
	if logs.totals[baseline] < float64(t.baselineCount) {
		for index := range t.baselineCount {
			exposure[index] = getSeconds(t.getTimes(index, index+1))
		}
	}
	minRate := max(minProblemLogsPerSecond, minProblemLogShare*t.computeRates(logs.counts, exposure)[baseline])
	series := t.workspace.cells.allocate(t.cellCount)
	findIncrease := func(counts []uint32, minZ float64) shift {
		for index, count := range counts {
			series[index] = cell{exposure[index], float64(count)}
		}
		return t.findShift(series, shiftTest{minZ: minZ, minAbsolute: minRate, minRelative: 2.5*trafficRatio - 1})
	}

	var problem, added, vanished anomaly
	severeCounts := t.workspace.counts.allocate(t.cellCount)
	for index := range logs.templates {
		template := &logs.templates[index]
		if template.Severity == summary.SeverityError {
			for cellIndex, count := range template.counts {
				severeCounts[cellIndex] += count
			}
		}
		found, target := anomaly{}, &problem
		switch {
		case template.totals[baseline] == 0:
			found = t.newAnomaly(problemLogs, findIncrease(template.counts, newTemplateZ))
		case template.Severity > summary.SeverityInfo:
			found = t.newAnomaly(problemLogs, findIncrease(template.counts, detailZ))
		case template.totals[current]*logs.totals[baseline] > 2*template.totals[baseline]*logs.totals[current] && template.reportsProblem():
			found = t.newAnomaly(problemLogs, findIncrease(template.counts, detailZ))
		case len(rollouts) == 0: // A release can reword or remove any line.
			found, target = t.detectVanishedTemplate(series, logs, template, exposure), &vanished
		}
		if !found.exists() {
			continue
		}
		if found.Type == problemLogs && (!template.reportsProblem() || t.isStartupMessage(logs, template, rollouts)) {
			found.Type, target = newTemplate, &added
		}
		if template.Severity == summary.SeverityWarning {
			found.Strength *= 0.8
		}
		found.Subject = template.Text
		target.keepStronger(found)
	}
	severe := t.newAnomaly(problemLogs, findIncrease(severeCounts, aggregateZ))
	if len(rollouts) > 0 && problem.Baseline == 0 && t.isRewording(logs, problem, exposure) {
		problem = anomaly{}
	}
	// Errors whose text varies too much to form one template show only in their total.
	if !problem.isSignificant() {
		problem.keepStronger(severe)
	}
	return slices.DeleteFunc([]anomaly{problem, added, vanished}, func(found anomaly) bool { return found.Strength < suggestive })
}

func (s *templateSeries) reportsProblem() bool {
	return s.Severity > summary.SeverityInfo || containsAny(strings.ToLower(s.Text), problemWords)
}

// isStartupMessage reports whether a new template below the severity error stopped with the last of rollouts, while the
// other logs continued.
func (t *timeline) isStartupMessage(logs *logSeries, template *templateSeries, rollouts []rollout) bool {
	if len(rollouts) == 0 || template.totals[baseline] > 0 || template.Severity >= summary.SeverityError {
		return false
	}
	var rolloutTimes model.TimeRange
	for _, rolled := range rollouts {
		rolloutTimes = rolloutTimes.Union(rolled.Times)
	}
	rolloutTimes.End += t.stepNanos
	hasLaterLogs := false
	for index := t.baselineCount; index < t.cellCount; index++ {
		times := t.getTimes(index, index+1)
		if template.counts[index] > 0 && !times.Overlaps(rolloutTimes) {
			return false
		}
		hasLaterLogs = hasLaterLogs || (times.Start >= rolloutTimes.End && logs.counts[index] > 0)
	}
	return hasLaterLogs
}

// isRewording reports whether a new problem template only replaces others, so that their total is unchanged.
func (t *timeline) isRewording(logs *logSeries, added anomaly, exposure []float64) bool {
	var before, during cell
	for index := range exposure {
		total := &before
		if index >= t.baselineCount {
			if total = &during; !t.getTimes(index, index+1).Overlaps(added.Times) {
				continue
			}
		}
		total.weight += exposure[index]
		for number := range logs.templates {
			if template := &logs.templates[number]; template.Severity > summary.SeverityInfo || template.Text == added.Subject {
				total.sum += float64(template.counts[index])
			}
		}
	}
	return during.getMean()-before.getMean() < added.Current/2
}

func sumFloats(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
