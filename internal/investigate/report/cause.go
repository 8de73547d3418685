package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// CausePlan is the evidence queries of one cause.
type CausePlan struct {
	PlanOptions
	Queries   []*Query
	EpisodeID string // Set by the caller of PlanCause, if the cause has one.

	scope     *localize.Scope
	diagnosis *attribution.Diagnosis
	// impactSymptom is measured by impact, the fault itself by fault, and other signs of it by support.
	impactSymptom  *detect.Symptom
	impact         measurement
	fault, support []measurement
	sources        []measurement // Of the load.
	example        *callgraph.Span
	exampleQuery   *Query
	logExamples    *Query
	links          []linkPlan
	rankedImpacts  []localize.Link // The result of rankImpacts, once that has run.
	headline       string          // The cause, its trigger and the decisive records, without figures. BuildCause sets it.
}

// PlanOptions is what the evidence of all causes of a result has in common.
type PlanOptions struct {
	Windows        callgraph.Windows // Those of the result.
	ListsExplained bool              // See client.Cause.Explains.
	Projection     *Projection       // Set if the diagnosis is that of a standing analysis.
}

// PlanCause returns the queries for diagnosis. Unless isDetailed, they show only the fault itself.
func PlanCause(scope *localize.Scope, diagnosis *attribution.Diagnosis, options PlanOptions, isDetailed bool) *CausePlan {
	p := &CausePlan{PlanOptions: options, scope: scope, diagnosis: diagnosis, impactSymptom: diagnosis.GetSymptom()}
	defer p.planChain(isDetailed)
	measurementsBySymptom := map[*detect.Symptom]measurement{}
	planOnce := func(symptom *detect.Symptom) measurement {
		if _, isPlanned := measurementsBySymptom[symptom]; !isPlanned {
			measurementsBySymptom[symptom] = p.planSymptom(symptom)
		}
		return measurementsBySymptom[symptom]
	}
	if len(diagnosis.CallPaths) > 0 {
		p.planOrigin(diagnosis.CallPaths[0])
	} else {
		p.fault = []measurement{planOnce(diagnosis.GetSymptom())}
	}
	p.impact = p.fault[0]
	if diagnosis.Outcome != nil {
		p.fault = append(p.fault, p.planSegments(diagnosis.Outcome)...)
	}
	if limit := cmp.Or(diagnosis.Mechanism, diagnosis.GetSymptom()).GetLimitSymptom(); limit != nil {
		p.fault = append(p.fault, p.planMetric(limit))
	}
	if !isDetailed {
		return p
	}
	p.impactSymptom = p.rankImpacts()[0].Symptom
	p.impact = p.addLatestLevel(p.impactSymptom, planOnce(p.impactSymptom))
	if mechanism := diagnosis.Mechanism; mechanism != nil && mechanism.Name+string(mechanism.Kind) !=
		diagnosis.GetSymptom().Name+string(diagnosis.GetSymptom().Kind) {
		p.support = append(p.support, planOnce(mechanism))
		if diagnosis.Separator == nil {
			p.fault = append(p.support[:1:1], p.fault...)
		}
	}
	for _, signal := range [...]model.Signal{model.Logs, model.Metrics} {
		index := slices.IndexFunc(diagnosis.Links, func(link localize.Link) bool {
			return link.Signal == signal && (link.Service == p.getObserver() || link.Service == diagnosis.Service)
		})
		if index >= 0 && (diagnosis.Mechanism == nil || diagnosis.Mechanism.Signal != signal) {
			p.support = append(p.support, planOnce(diagnosis.Links[index].Symptom))
		}
	}
	return p
}

// getObserver returns the service whose records show the fault.
func (p *CausePlan) getObserver() string {
	if len(p.diagnosis.CallPaths) > 0 {
		return p.diagnosis.CallPaths[0].Service
	}
	return p.diagnosis.GetSymptom().Service
}

// planOrigin measures the spans at which the degradation enters the traces.
func (p *CausePlan) planOrigin(callPath *localize.CallPath) {
	p.example = callPath.Example
	spans := spanSelection{
		service: callPath.Service, name: p.example.Name, isOutbound: !p.example.IsEntry, peer: p.example.Peer,
		example: p.example,
	}
	windows, separator := p.selectWindows(p.diagnosis.GetSymptom(), callPath.Service), getMeasurableSeparator(p.diagnosis)
	p.fault = p.planSpans(spans, callPath.Kind, windows, separator)
	if separator != nil && separator.IsIndirect {
		p.fault = append(p.fault, p.planIndirectSeparator(*separator, spans, callPath.Kind, windows)...)
	}
	adjectives := map[detect.Kind]string{
		detect.Failures: "failed", detect.Rejections: "rejected", detect.Latency: "slow", detect.Traffic: "repeated",
	}
	p.exampleQuery = p.addSpanQuery("One of the "+adjectives[callPath.Kind]+" spans.", p.example)
}

// planIndirectSeparator measures the spans that have separator themselves, because no query joins them to spans.
func (p *CausePlan) planIndirectSeparator(
	separator attribution.Separator, spans spanSelection, kind detect.Kind, windows callgraph.Windows,
) []measurement {
	if separator.IsIndirect = false; !separator.IsResource {
		spans = spanSelection{service: separator.Service, field: separator.GetField()}
	} else if separator.Service != spans.service {
		spans, kind = selectRequests(p.scope, separator.Service), detect.Throughput
		for _, link := range slices.Backward(p.diagnosis.Links) {
			if link.Service == separator.Service && link.IsTraceable() && !link.IsOutbound && !separator.IsMissing {
				kind, spans.name = link.Kind, link.Name
			}
		}
	}
	return p.planSpans(spans, kind, windows, &separator)
}

// BuildCause returns the cause and its impact, once the queries have their rows.
func (p *CausePlan) BuildCause(snapshotID string) (cause Cause, impact Symptom, err error) {
	d, symptom := p.diagnosis, p.diagnosis.GetSymptom()
	cause = Cause{
		Service: d.Service, Kind: formatKind(d), Attributes: d.AddTriggerAttributes(d.ListAttributes()),
		Probability: roundProbability(d.Probability), Score: roundProbability(d.Probability), Alternatives: listAlternatives(d),
		Path:  p.findPath(),
		Onset: model.Time(getOnsetTime(p.scope, symptom)).UTC(), AlreadyPresent: !symptom.HasOnset,
		Detail: p.findDetail(), Events: p.listEvents(), Figures: []Figure{}, Explains: p.listExplained(),
		Episode: p.EpisodeID,
	}
	if p.example != nil {
		cause.ExampleTraceID = p.example.GetTraceID()
	}
	chain, sentences := p.buildChain()
	cause.Chain, sentences = chain, slices.Concat([]string{p.describeOnset(&cause)}, describeTriggerDetails(d), sentences)
	const maxHeadlineSentences = 3
	sentences[0] += describeExtent(d)
	p.headline = strings.Join(sentences[:min(len(sentences), maxHeadlineSentences)], " ")
	for index, causeMeasurement := range slices.Concat(p.fault, p.sources, []measurement{p.impact}, p.support) {
		figure, clause := causeMeasurement.evaluate()
		if clause == "" || slices.Contains(cause.Figures, figure) {
			continue
		}
		cause.Figures = append(cause.Figures, figure)
		if index < len(p.fault)+len(p.sources) {
			sentences = append(sentences, toSentence(clause))
		}
	}
	if measuredQuery := p.fault[0].current; 2*measuredQuery.getSeconds() <
		p.scope.Timeline.GetDuration(symptom.Cells).Seconds() &&
		len(measuredQuery.Request.Aggregates) > 0 {
		sentences = append(sentences, "That is measured "+measuredQuery.formatTimes()+".")
	}
	if measuredQuery := p.fault[0].baseline; measuredQuery != nil && len(measuredQuery.Request.Aggregates) > 0 &&
		2*measuredQuery.getSeconds() < p.scope.Timeline.GetDuration(symptom.BaselineCells).Seconds() {
		sentences = append(sentences, "The baseline is measured "+measuredQuery.formatTimes()+".")
	}
	if len(d.OtherServices) > 0 {
		sentences = append(sentences, fmt.Sprintf("The fault is also confined to %s in %s.",
			formatSeparator(d.Separator), formatList(d.OtherServices)))
	}
	if cause.Triggers, err = p.listTriggers(snapshotID); err != nil {
		return cause, impact, err
	}
	cause.Summary = strings.Join(sentences, " ")
	impact = Symptom{
		Service: p.impactSymptom.Service, Kind: string(getReportedKind(p.impactSymptom)),
		Ongoing: p.impactSymptom.IsOngoing,
	}
	if p.impactSymptom.IsConfirmedByBacklog {
		impact.Kind = string(detect.Lag)
	}
	figure, clause := p.impact.evaluate()
	impact.Figure, impact.Summary = figure, describeSymptom(p.impactSymptom)+"."
	if clause != "" {
		impact.Summary = toSentence(clause)
	}
	cause.Evidence, err = p.listEvidence(snapshotID)
	return cause, impact, err
}

// getOnsetTime returns the onset of symptom or, if it was already present, the start of its cells.
func getOnsetTime(scope *localize.Scope, symptom *detect.Symptom) int64 {
	if !symptom.HasOnset {
		return scope.Timeline.Cells[symptom.Cells.First].Start
	}
	return scope.GetOnset(symptom).Start
}

// isDatedByCell reports whether the onset of symptom is known only to a gap, or to a cell that is longer than the shortest.
func isDatedByCell(scope *localize.Scope, symptom *detect.Symptom) bool {
	onset := scope.GetOnset(symptom)
	return symptom.HasOnset && (symptom.IsAfterGap || onset.End-onset.Start > summary.BucketNanos)
}

// formatOnset returns the result of getOnsetTime, or an interval if that is only the start of a long cell.
func formatOnset(scope *localize.Scope, symptom *detect.Symptom) string {
	if isDatedByCell(scope, symptom) {
		return "a time " + formatBounds(scope.GetOnsetBounds(symptom))
	}
	return FormatClock(getOnsetTime(scope, symptom))
}

// describeOnset returns the start of cause.Summary.
func (p *CausePlan) describeOnset(cause *Cause) string {
	since := " since "
	if cause.AlreadyPresent {
		since = ", already present at "
	}
	return describeFault(p.diagnosis) + since + formatOnset(p.scope, p.diagnosis.GetSymptom()) + "." + p.describeAlternative() +
		describeLikelyTrigger(p.diagnosis) + describeDoubt(p.diagnosis)
}

// describeAlternative returns a space and a sentence if another explanation gives the same data, and otherwise "".
func (p *CausePlan) describeAlternative() string {
	switch d := p.diagnosis; {
	case d.CanBeNewMix():
		return " Its earlier operations are as before, so more demand for the others gives the same data."
	case d.IsOnlyCoincident && d.Rollout == nil:
		return " Only the time links this to the flag: it was switched for all requests."
	case d.IsOnlyCoincident:
		return " Only the time links this to the release: no other version was measured to be healthy meanwhile."
	case d.IsTraced:
		return " During the rollout, the traces through this version were bad, and those through older ones were not."
	case d.RejectingService != "":
		return fmt.Sprintf(" The data does not show whether those requests are wrong or %s has lost what they ask for.",
			d.RejectingService)
	case d.GetSymptom().IsTraceable() && d.GetSymptom().BaselineCells == changepoint.Interval{}:
		return " No record shows a healthy time, so that can always have been so."
	case d.GetSymptom().IsPartialLoss() && d.Kind == attribution.KindTraffic:
		return " A sudden fall of the demand, or sampling that the records do not state, gives the same data."
	case d.GetSymptom().Kind == detect.MissingLogs && 3*d.GetSymptom().Current > d.GetSymptom().Baseline:
		return " A new cache or branch that needs the step less often, or a lower log level on some hosts, gives the same data."
	case d.GetSymptom().CanBeChronic:
		return " That was as frequent before the baseline, so it is a relapse, or chronic with a pause."
	default:
		return ""
	}
}

// isRefuted reports whether all records of the origin together are no worse than before, and either only a sample
// supports the cause, or it is a slow dependency as a whole. Requests also get slower by calling one more often.
func (p *CausePlan) isRefuted() bool {
	d := p.diagnosis
	figure, clause := p.fault[0].evaluate()
	if len(d.CallPaths) == 0 || clause == "" {
		return false
	}
	if d.Kind == attribution.KindDependency && d.CallPaths[0].Type == localize.OriginDependency &&
		d.CallPaths[0].Kind == detect.Latency && figure.Unit == detect.UnitMillis && d.Separator == nil && d.Shared == nil {
		return figure.Current <= (1+detect.LatencyDrift)*figure.Baseline
	}
	return d.IsProvisional() && figure.Current <= figure.Baseline
}

func (p *CausePlan) listEvidence(snapshotID string) (evidence []Evidence, _ error) {
	for _, q := range p.listEvidenceQueries() {
		request := q.Request
		request.Snapshot = snapshotID
		encodedRequest, err := request.MarshalJSON()
		if err != nil {
			return nil, fmt.Errorf("encode an evidence query: %w", err)
		}
		rows := make([]json.RawMessage, len(q.Rows))
		for index := range q.Rows {
			rows[index] = q.Rows[index].JSON
		}
		evidence = append(evidence, Evidence{
			Signal: convertSignal(request.Signal), Summary: q.summary, Query: encodedRequest, Rows: rows,
		})
	}
	return evidence, nil
}

const versionKey = "service.version"

func formatValues(separator *attribution.Separator) string {
	values := make([]string, len(separator.Values))
	for index, value := range separator.Values {
		values[index] = fmt.Sprint(value)
	}
	return strings.Join(values, " or ")
}

func formatSeparator(separator *attribution.Separator) string {
	return separator.Name + "=" + formatValues(separator)
}

// symptomPhrases completes "The service ...".
var symptomPhrases = map[detect.Kind]string{
	detect.Failures: "fails requests", detect.Rejections: "rejects requests", detect.Latency: "is slow",
	detect.Throughput: "handles fewer requests", detect.Lag: "falls behind its queue",
	detect.Unavailable: "is unavailable",
	detect.Restarts:    "restarts", detect.Saturation: "exhausts a resource", detect.ErrorLogs: "logs problems",
	detect.MissingLogs: "skips a step that it used to log", detect.Named: "has the named symptom",
	detect.Traffic: "gets more requests", detect.Usage: "uses more of a resource",
}

func getSymptomPhrase(symptom *detect.Symptom) string {
	if symptom.IsConfirmedByBacklog {
		return "has stopped sending telemetry while a backlog grows"
	}
	return symptomPhrases[getReportedKind(symptom)]
}

func describeSymptom(symptom *detect.Symptom) string {
	text := symptom.Service + " " + getSymptomPhrase(symptom)
	switch {
	case symptom.IsOutbound && symptom.Kind == detect.Traffic:
		text = fmt.Sprintf("%s makes more calls per request to %s", symptom.Service,
			cmp.Or(symptom.Peer, "its callees"))
	case symptom.IsOutbound:
		text = fmt.Sprintf("%s %s for %s", cmp.Or(symptom.Peer, "A callee"), symptomPhrases[symptom.Kind], symptom.Service)
	}
	if symptom.IsSilence() {
		text = symptom.Service + " has stopped sending telemetry"
	} else if symptom.Signal == model.Metrics && symptom.Name != "" {
		text += " (" + formatMetric(symptom) + ")"
	}
	return text
}

// describeFault returns the cause as a short clause.
func describeFault(d *attribution.Diagnosis) string {
	if d.Shared != nil {
		return describeSharedFault(d)
	}
	if d.Load != nil {
		return describeLoad(d)
	} else if d.Outcome != nil {
		return describeOutcome(d)
	}
	phrase, origin := getSymptomPhrase(d.GetSymptom()), localize.Origin{}
	if len(d.CallPaths) > 0 {
		phrase, origin = symptomPhrases[d.CallPaths[0].Kind], d.CallPaths[0].Origin
	}
	peer := cmp.Or(origin.Peer, "a callee")
	switch {
	case (d.Kind == attribution.KindRelease || d.IsChangedNeighbour) && d.Service != d.Candidate.Service &&
		d.Service != origin.Service && d.GetSymptom().Kind != detect.Rejections:
		phrase = "affects " + d.Candidate.Service + ", which " + phrase
	case origin.Type == localize.OriginTimeout && d.Kind == attribution.KindTraffic:
		phrase = "abandons its calls to " + peer + " too early and repeats them"
	case origin.Type == localize.OriginTimeout:
		phrase = "abandons its calls to " + peer + " too early"
	case origin.Type == localize.OriginRepeats:
		phrase = "repeats its calls to " + peer
	case d.Kind == attribution.KindTraffic && d.Mechanism != nil && d.Mechanism.Kind == detect.Traffic:
		return describeSymptom(d.Mechanism)
	case origin.Type == localize.OriginPool:
		phrase = "waits for its own connection pool"
	case d.Kind == attribution.KindResource:
		phrase = "exhausts a resource (" + d.Mechanism.Name + ")"
	case origin.Type != localize.OriginOwn && origin.Service == d.Service:
		phrase += " in its calls to " + peer
	case origin.Type == localize.OriginCall && d.CallPaths[0].Kind == detect.Latency:
		phrase = "is slow to reach from " + origin.Service
	case origin.Type == localize.OriginOwn && origin.Service != "" && origin.Service != d.Service &&
		d.Separator != nil && d.CallPaths[0].Kind != detect.Rejections:
		phrase = "sends requests for which " + origin.Service + " " + strings.TrimSuffix(phrase, " requests")
	case origin.Type == localize.OriginCall:
		phrase = "gives no valid response to " + origin.Service
	case origin.Type == localize.OriginOwn && origin.Service != "" && origin.Service != d.Service &&
		d.CallPaths[0].Kind == detect.Rejections:
		phrase = "sends requests that " + origin.Service + " rejects"
	}
	switch {
	case d.Kind == attribution.KindRelease && d.Separator == nil:
		return fmt.Sprintf("Version %s of %s %s", d.Rollout.Version, d.Service, phrase)
	case d.Kind == attribution.KindRelease:
		return fmt.Sprintf("Version %s of %s %s", formatValues(d.Separator), d.Service, phrase)
	case d.Kind == attribution.KindHost:
		return fmt.Sprintf("%s %s on host %s%s", d.Service, phrase, formatValues(d.Separator), describeShortage(d.Signs))
	case d.IsAwaited:
		return fmt.Sprintf("%s waits for connections that the dependency %s holds", d.Candidate.Service, d.Service)
	case d.Mention != nil:
		return fmt.Sprintf("%s %s, and its log blames the dependency %s,", d.Candidate.Service, phrase, d.Service)
	case d.Separator != nil:
		return fmt.Sprintf("%s %s with %s", d.Service, phrase, formatSeparator(d.Separator))
	case d.Kind == attribution.KindDependency:
		return fmt.Sprintf("The dependency %s %s", d.Service, phrase)
	default:
		return d.Service + " " + phrase
	}
}

// findDetail returns the error message or statement of the example span, or else the body of an example log record.
func (p *CausePlan) findDetail() string {
	const maxDetailRunes = 300
	readMember := func(q *Query, names ...string) string {
		var record map[string]any
		if q == nil || len(q.Rows) == 0 || json.Unmarshal(q.Rows[0].JSON, &record) != nil {
			return ""
		}
		for _, name := range names {
			if text, isText := cmp.Or(record["attr."+name], record[name]).(string); isText {
				return text
			}
		}
		return ""
	}
	var message string
	if p.example != nil && p.example.Outcome != semconv.OutcomeOK {
		message = p.example.GetErrorMessage()
	}
	statement := readMember(p.exampleQuery, semconv.SpanKeys[semconv.FieldStatement]...)
	return shortenText(cmp.Or(message, statement, readMember(p.logExamples, "body")), maxDetailRunes)
}

// findPath returns the services from the investigated one, or else from the impact, to the cause.
func (p *CausePlan) findPath() []string {
	service, observer := p.diagnosis.Service, p.getObserver()
	for _, start := range [...]string{p.scope.Root, p.impactSymptom.Service} {
		if path := p.scope.Graph.FindPath(start, observer); path != nil && !slices.Contains(path, service) {
			return append(path, service)
		}
		if path := p.scope.Graph.FindPath(start, service); path != nil {
			return path
		}
	}
	return slices.Compact([]string{p.impactSymptom.Service, service})
}

func newEvent(scope *localize.Scope, symptom *detect.Symptom) Event {
	text := describeSymptom(symptom)
	if isDatedByCell(scope, symptom) {
		text += ", from " + formatOnset(scope, symptom)
	}
	text += describeEnd(scope, symptom)
	return Event{Time: model.Time(getOnsetTime(scope, symptom)).UTC(), Service: symptom.Service, Summary: text + "."}
}

// describeEnd returns a clause with the end of symptom, which can be in its last cell or the next, or "" if it goes on.
func describeEnd(scope *localize.Scope, symptom *detect.Symptom) string {
	cells := scope.Timeline.Cells
	last := cells[symptom.Cells.End-1]
	switch {
	case symptom.IsOngoing:
		return ""
	case last.End-last.Start <= summary.BucketNanos:
		return ", until " + FormatClock(last.End)
	case symptom.Cells.End < len(cells) && cells[symptom.Cells.End].Start == last.End:
		last.End = cells[symptom.Cells.End].End
	}
	return ", until a time " + formatBounds(last)
}

func newRolloutEvent(service string, rollout detect.Rollout) Event {
	text := fmt.Sprintf("Version %s of %s appears.", rollout.Version, service)
	if !rollout.HasOnset {
		text = fmt.Sprintf("Version %s of %s has appeared since the baseline.", rollout.Version, service)
	} else if rollout.Times.End-rollout.Times.Start > summary.BucketNanos {
		text = fmt.Sprintf("Version %s of %s appears %s.", rollout.Version, service, formatBounds(rollout.Times))
	}
	return Event{Time: model.Time(rollout.Times.Start).UTC(), Service: service, Summary: text}
}

// listEventSymptoms returns the mechanism of d, and the worst symptom of each of a few services.
func listEventSymptoms(d *attribution.Diagnosis) (listed []*detect.Symptom) {
	const maxSymptoms = 6
	if d.Mechanism != nil {
		listed = append(listed, d.Mechanism)
	}
	var symptoms []*detect.Symptom
	for _, link := range d.Links {
		symptoms = append(symptoms, link.Symptom)
	}
	isListed := map[string]bool{}
	for _, symptom := range append(symptoms, d.PossibleEffects...) {
		isMechanism := d.Mechanism != nil && d.Mechanism.Service == symptom.Service && d.Mechanism.HasSameSeries(symptom)
		if !isListed[symptom.Service] && len(isListed) < maxSymptoms && !isMechanism {
			isListed[symptom.Service], listed = true, append(listed, symptom)
		}
	}
	return listed
}

// ListDatedSymptoms returns the symptoms whose onsets the detailed cause of d prints. They can repeat.
func ListDatedSymptoms(scope *localize.Scope, d *attribution.Diagnosis) []*detect.Symptom {
	symptoms := append(listEventSymptoms(d), d.GetSymptom())
	for _, link := range (&CausePlan{scope: scope, diagnosis: d}).selectImpacts() {
		symptoms = append(symptoms, link.Symptom)
	}
	return symptoms
}

// listEvents returns the rollouts and the triggers of the cause, and the results of listEventSymptoms.
func (p *CausePlan) listEvents() (events []Event) {
	var rollouts []detect.Rollout
	if service := p.scope.Services[p.diagnosis.Service]; service != nil {
		rollouts = service.Rollouts
	}
	if blamed := p.diagnosis.Rollout; blamed != nil &&
		!slices.ContainsFunc(rollouts, func(other detect.Rollout) bool { return other.Version == blamed.Version }) {
		rollouts = append(slices.Clip(rollouts), *blamed)
	}
	for _, rollout := range rollouts {
		if rollout.HasOnset {
			events = append(events, newRolloutEvent(p.diagnosis.Service, rollout))
		}
	}
	for _, trigger := range p.diagnosis.Triggers {
		events = append(events, newChangeEvent(trigger.Service, trigger.Change))
	}
	for _, symptom := range listEventSymptoms(p.diagnosis) {
		events = append(events, newEvent(p.scope, symptom))
	}
	slices.SortStableFunc(events, func(left, right Event) int { return left.Time.Compare(right.Time) })
	return events
}
