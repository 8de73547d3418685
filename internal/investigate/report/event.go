package report

import (
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// NewEvent returns the onset of symptom, and a sentence that describes it.
func NewEvent(scope *localize.Scope, symptom *detect.Symptom) Event { return newEvent(scope, symptom) }
