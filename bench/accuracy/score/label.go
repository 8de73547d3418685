// Package score compares reports with their labels, and summarizes the results with confidence intervals.
package score

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
)

// Label is the right answer of a case. Without Causes, the case is healthy.
type Label struct {
	Causes []Expected `json:"causes,omitempty"`
	// IsExhaustive means that a right answer has all of Causes, in any order, and no other cause but those of Optional.
	IsExhaustive bool       `json:"exhaustive,omitempty"`
	Optional     []Expected `json:"optional,omitempty"`
	// IsAmbiguous means that the data cannot decide between Causes, or whether there is a fault at all.
	IsAmbiguous bool `json:"ambiguous,omitempty"`
	// IsLate means that the records of the fault have not arrived, so that an abstention is also right.
	IsLate      bool   `json:"late,omitempty"`
	Description string `json:"description,omitempty"` // The drawn parameters.
	Truth       *Truth `json:"-"`                     // Only of generated cases.
}

// Expected is one true cause. In each list, any element suffices, and an empty list accepts everything.
type Expected struct {
	Locations []string `json:"locations"` // The service of the cause, or the value of one of its attributes.
	Kinds     []string `json:"kinds,omitempty"`
	Values    []string `json:"values,omitempty"`   // The value of an attribute.
	Triggers  []string `json:"triggers,omitempty"` // A part of Cause.Text.
	// HasNoTrigger means that the cause must not have a trigger that is more likely than not.
	HasNoTrigger bool `json:"no_trigger,omitempty"`
	// ExcludedTexts must each be absent from Cause.Text.
	ExcludedTexts []string `json:"excluded_texts,omitempty"`
	// AllValues must each be the value of an attribute.
	AllValues []string `json:"all_values,omitempty"`
	// IsServiceOnly means that no attribute counts as a location, as in the public data sets.
	IsServiceOnly bool `json:"service_only,omitempty"`
}

func (e Expected) String() string {
	return strings.Join(slices.Concat(e.Locations, e.Kinds, e.Values, e.AllValues, e.Triggers), "|")
}

// Cause is what the scorer reads of a cause or of an alternative, in the report of any release.
type Cause struct {
	Service, Kind, Summary string
	Attributes             map[string]any
	Probability            float64 // In a release without probabilities, the score.
	Alternatives           []Cause
	Triggers               []struct{ Probability float64 }
	Onset                  time.Time
	AlreadyPresent         bool `json:"already_present"`
	Chain                  []client.ChainLink
	Text                   string `json:"-"` // The JSON of its summary, detail, attributes and chain.
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *Cause) UnmarshalJSON(data []byte) error {
	type plainCause Cause
	var fields map[string]json.RawMessage
	decodedCause := struct {
		*plainCause
		Score float64
	}{plainCause: (*plainCause)(c)}
	if err := cmp.Or(json.Unmarshal(data, &decodedCause), json.Unmarshal(data, &fields)); err != nil {
		return err
	}
	if fields["probability"] == nil {
		c.Probability = decodedCause.Score
	}
	text, err := json.Marshal([]json.RawMessage{fields["summary"], fields["detail"], fields["attributes"], fields["chain"]})
	c.Text = string(text)
	return err
}

func (c Cause) hasValue(values []string) bool {
	for _, value := range c.Attributes {
		if slices.Contains(values, fmt.Sprint(value)) {
			return true
		}
	}
	return false
}

// MatchesLocation reports whether cause names the faulty component.
func (e Expected) MatchesLocation(cause Cause) bool {
	return slices.Contains(e.Locations, cause.Service) || !e.IsServiceOnly && cause.hasValue(e.Locations)
}

// MatchesMechanism reports whether cause has the location, the kind and the attribute.
func (e Expected) MatchesMechanism(cause Cause) bool {
	return e.MatchesLocation(cause) && (len(e.Kinds) == 0 || slices.Contains(e.Kinds, cause.Kind)) &&
		(len(e.Values) == 0 || cause.hasValue(e.Values)) &&
		!slices.ContainsFunc(e.AllValues, func(value string) bool { return !cause.hasValue([]string{value}) })
}

// MatchesTrigger reports whether cause has the mechanism, and also mentions the trigger.
func (e Expected) MatchesTrigger(cause Cause) bool {
	if e.HasNoTrigger && len(cause.Triggers) > 0 && cause.Triggers[0].Probability >= 0.5 ||
		slices.ContainsFunc(e.ExcludedTexts, func(text string) bool { return strings.Contains(cause.Text, text) }) {
		return false
	}
	return e.MatchesMechanism(cause) && (len(e.Triggers) == 0 ||
		slices.ContainsFunc(e.Triggers, func(trigger string) bool { return strings.Contains(cause.Text, trigger) }))
}
