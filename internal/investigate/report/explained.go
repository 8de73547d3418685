package report

import (
	"slices"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// listExplained returns client.Cause.Explains, the strongest first.
func (p *CausePlan) listExplained() (symptoms []client.ExplainedSymptom) {
	const maxCount = 1000
	for _, link := range p.diagnosis.Links {
		symptom := client.ExplainedSymptom{
			Service: link.Service, Signal: convertSignal(link.Signal), IsNamed: link.IsRequested(),
		}
		if link.Signal == model.Metrics {
			symptom.Metric = link.Name
		}
		if p.ListsExplained && len(symptoms) < maxCount && !slices.Contains(symptoms, symptom) {
			symptoms = append(symptoms, symptom)
		}
	}
	return symptoms
}
