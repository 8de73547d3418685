package family

import (
	"fmt"
	"slices"
	"strings"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Outcomes are business failures, in which every response has the status 200, and their harmless opposites.
var Outcomes = listLongFamilies(Traces|Metrics, []namedPlan{
	{"declines_of_value", func(s *Scenario) { planDeclines(s, 1) }},
	{"declines_of_pair", func(s *Scenario) { planDeclines(s, 2) }},
	{"declines_of_all", func(s *Scenario) { planDeclines(s, 0) }},
	{"harmless_decline_mix", planDeclineMix},
	{"harmless_declines_in_sale", planDeclinesInSale},
})

// outcomeConvention is how an application records the outcome of a request.
type outcomeConvention struct{ key, good, bad, counter string }

var outcomeConventions = []outcomeConvention{
	{"outcome", "approved", "declined", "authorizations"},
	{"payment.status", "captured", "failed", "payments"},
	{"result", "success", "do_not_honor", "charges"},
	{"risk.decision", "allow", "block", "screenings"},
	{"iso8583.response_code", "00", "91", "messages"},
	{"state", "delivered", "rejected", "otp"},
}

// drawSegments replaces the last two dimensions.
func (s *Scenario) drawSegments() {
	banks := sim.Dimension{Key: sim.DrawElement(s.Random, "card.issuer", "issuer", "bank_code", "psp")}
	for index := range 4 + s.IntN(8) {
		banks.Values = append(banks.Values, fmt.Sprintf("%cbank", 'a'+index))
	}
	s.Dimensions[1] = sim.DrawElement(s.Random,
		sim.Dimension{Key: "card.network", Values: []string{"visa", "mastercard", "rupay"}},
		sim.Dimension{Key: "payment_method", Values: []string{"debit", "netbanking", "prepaid", "voucher"}})
	s.Dimensions[2] = sim.DrawElement(s.Random, banks, banks,
		sim.Dimension{Key: "country", Values: []string{"IND", "BRA", "DEU", "SGP", "KEN"}})
}

// addOutcomes records an outcome for each request of service, in a random choice of counters, spans and logs.
// getShare returns the probability of the bad one, given the usual probability.
func (s *Scenario) addOutcomes(service *sim.Service, getShare func(visit *sim.Visit, usualShare float64) float64) {
	convention, usualShare := sim.DrawElement(s.Random, outcomeConventions...), s.DrawUniform(0.02, 0.08)
	sinks := sim.DrawElement(s.Random, []string{"labels"}, []string{"labels", "spans"}, []string{"spans"},
		[]string{"logs"}, []string{"total", "spans"}, []string{"total", "logs"}, []string{"own_counter"}, []string{"text"})
	s.Describe("outcome=%s:%s in=%v usual=%.2f", convention.key, convention.bad, sinks, usualShare)
	formatLog, getNoise := s.drawLogFormat(), s.DrawNoise(s.Duration, 0.1, 200)
	s.Telemetry.HasRequestLogs = s.Telemetry.HasRequestLogs || slices.Contains(sinks, "logs") || sinks[0] == "text"
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		outcome, values := convention.good, visit.Request.Values
		if s.DrawBool(getShare(visit, usualShare*getNoise(visit.Time))) {
			outcome = convention.bad
		}
		pairs := []string{convention.key, outcome, s.Dimensions[1].Key, values[1], s.Dimensions[2].Key, values[2]}
		visit.OutcomeName = convention.counter + "_total"
		for _, sink := range sinks {
			switch {
			case sink == "labels":
				visit.Outcome = pairs
			case sink == "total":
				visit.Outcome = pairs[:2]
			case sink == "spans":
				visit.Attributes = append(visit.Attributes, pairs...)
			case sink == "logs":
				visit.Logs = append(visit.Logs, formatLog("request was processed", pairs...))
			case sink == "text":
				message := map[string]string{convention.good: "Card was approved", convention.bad: "Card was declined:"}
				visit.Logs = append(visit.Logs, formatLog(message[outcome], pairs[2:]...))
			case outcome == convention.bad:
				visit.OutcomeName, visit.Outcome = convention.counter+"_declined_total", pairs[2:]
			}
		}
	})
}

// planDeclines declines most requests that have one value in each of keyCount dimensions.
func planDeclines(s *Scenario, keyCount int) {
	s.drawSegments()
	service, share := s.DrawServer(), s.DrawUniform(0.5, 1)
	values := []string{s.Dimensions[2].Values[s.IntN(4)], s.Dimensions[1].Values[s.IntN(2)]}[:keyCount]
	s.addOutcomes(service, func(visit *sim.Visit, usualShare float64) float64 {
		if visit.Time < s.Onset ||
			slices.ContainsFunc(values, func(value string) bool { return !slices.Contains(visit.Request.Values, value) }) {
			return usualShare
		}
		visit.Request.IsAffected = true
		return share
	})
	s.MinAffectedCount = 40
	s.Expect(service.Name).AllValues = values
}

// planDeclineMix adds requests with a value that has always been declined often.
func planDeclineMix(s *Scenario) {
	s.drawSegments()
	dimension, share := s.Dimensions[2], s.DrawUniform(0.3, 0.6)
	value := dimension.Values[len(dimension.Values)-1]
	s.addOutcomes(s.DrawServer(), func(visit *sim.Visit, usualShare float64) float64 {
		if visit.Request.Values[2] == value {
			return share
		}
		return usualShare
	})
	s.Require(!strings.Contains(s.Label.Description, "own_counter")) // It lacks the requests of each value.
	s.Loads = append(s.Loads, &sim.Load{
		Service: s.Entry, Rate: s.Entry.GetRate() * s.DrawUniform(0.2, 1), Factors: []sim.Curve{s.GetStep},
		Attributes: map[string]string{dimension.Key: value},
	})
}

func planDeclinesInSale(s *Scenario) {
	s.drawSegments()
	s.addOutcomes(s.DrawServer(), func(_ *sim.Visit, usualShare float64) float64 { return usualShare })
	s.ScaleDemand(s.DrawShape(), s.DrawUniform(2, 4))
}
