package report

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// The roles of links.
const (
	roleTrigger   = client.RoleTrigger
	roleMechanism = client.RoleMechanism
	roleImpact    = client.RoleImpact
)

// linkPlan is a ChainLink before its queries have run.
type linkPlan struct {
	role, service string
	timeNanos     int64 // When it happened or began, or 0 if that is unknown.
	// queries are results of addQuery, and can be nil. The link is absent unless one of them has rows.
	queries []*Query
	// describe returns whole sentences, or "" if the rows of queries do not show the link, which is then absent.
	describe func() string
	// isInSummary also adds those sentences to the summary of the cause.
	isInSummary bool
	requests    *requestCountPlan // Only for roleImpact.
}

// planChain lets each kind of hypothesis call addLink. Links of one role keep the order of these calls, which is from
// the origin of the incident to its effect. The fault itself, which describeFault words, is the last mechanism.
func (p *CausePlan) planChain(isDetailed bool) {
	p.planTriggerLinks()
	p.planReleaseLink()
	p.planLoadLinks()
	p.planComponentLinks()
	p.planSharedFaultLink()
	p.planFaultLink()
	p.planRetryLink()
	if isDetailed {
		p.planImpactLinks()
	}
}

func (p *CausePlan) addLink(link linkPlan) { p.links = append(p.links, link) }

func listQueries(measurements ...measurement) (queries []*Query) {
	for _, m := range measurements {
		queries = append(queries, m.current, m.baseline, m.latest)
	}
	return queries
}

// describeMeasurements returns a sentence for each of measurements whose level is known.
func describeMeasurements(measurements ...measurement) string {
	var sentences []string
	for _, m := range measurements {
		if _, clause := m.evaluate(); clause != "" && !slices.Contains(sentences, toSentence(clause)) {
			sentences = append(sentences, toSentence(clause))
		}
	}
	return joinSentences(sentences...)
}

// joinSentences omits the empty ones.
func joinSentences(sentences ...string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(sentences), func(text string) bool { return text == "" }), " ")
}

// planReleaseLink shows the first records of the blamed version.
func (p *CausePlan) planReleaseLink() {
	service, rollout := p.diagnosis.Service, p.diagnosis.Rollout
	if rollout == nil {
		return
	}
	records := p.buildVersionQuery(service, rollout.Times)
	p.Queries = append(p.Queries, records)
	link := linkPlan{role: roleTrigger, service: service, queries: []*Query{records}, describe: func() string {
		if !slices.ContainsFunc(records.Rows, func(row query.Row) bool { return row.Group[0] == rollout.Version }) {
			return ""
		}
		return newRolloutEvent(service, *rollout).Summary
	}}
	if rollout.HasOnset {
		link.timeNanos = rollout.Times.Start
	}
	p.addLink(link)
}

func (p *CausePlan) planFaultLink() {
	p.addLink(linkPlan{
		role: roleMechanism, service: p.diagnosis.Candidate.Service, timeNanos: p.findOnsetTime(p.diagnosis.GetSymptom()),
		queries: append(listQueries(p.fault...), p.exampleQuery, p.logExamples),
		describe: func() string {
			return joinSentences(describeFault(removeSource(p.diagnosis))+".", describeMeasurements(p.fault...))
		},
	})
}

// buildChain returns the links that the rows show, and their sentences for the summary of the cause.
func (p *CausePlan) buildChain() (chain []ChainLink, sentences []string) {
	evidenceQueries := p.listEvidenceQueries()
	for _, role := range [...]string{roleTrigger, roleMechanism, roleImpact} {
		for _, plan := range p.links {
			link := ChainLink{Role: role, Service: plan.service}
			for index, q := range evidenceQueries {
				if plan.role == role && slices.Contains(plan.queries, q) {
					link.Evidence = append(link.Evidence, index)
				}
			}
			if len(link.Evidence) == 0 {
				continue
			}
			if link.Summary = plan.describe(); link.Summary == "" {
				continue
			}
			if plan.isInSummary {
				sentences = append(sentences, link.Summary)
			}
			if plan.timeNanos != 0 {
				link.Time = model.Time(plan.timeNanos).UTC()
			}
			if plan.requests != nil {
				var sentence string
				link.Requests, sentence = plan.requests.evaluate()
				link.Summary = joinSentences(link.Summary, sentence)
			}
			chain = append(chain, link)
		}
	}
	return chain, sentences
}

// listEvidenceQueries returns the query of each element of Cause.Evidence.
func (p *CausePlan) listEvidenceQueries() []*Query {
	return slices.DeleteFunc(slices.Clone(p.Queries), func(q *Query) bool { return len(q.Rows) == 0 })
}
