package investigate

import (
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
)

// An investigation runs in stages on its coordinator. Each stage embeds the earlier one whose results it needs, and its
// own fields are its results. It can therefore read nothing of a later stage.

// gaps is what the stages could not see or explain. See report.Analysis.
type gaps struct {
	notes, omissions []string
	unexplained      []*detect.Symptom
}

// screenStage chooses the windows and the services for a request, and reads their health.
type screenStage struct {
	reader
	request Request

	gaps
	windows windowPair
	layout  cellLayout // Of scope.Timeline.
	scope   *localize.Scope
	// isFleetWide means that the health of all services was read.
	isFleetWide bool
	// absentCallees are the names of callees without a record on the timeline, whose sources can have stalled.
	absentCallees []string
}

// coverageStage finds how far the sources of the scope have delivered. No probability overrides its results.
type coverageStage struct {
	*screenStage

	// possiblyStalledServices can lack more than coverage.MaxMissingShare of their traffic.
	possiblyStalledServices []string
	coverage                []coverage.Coverage
}

// detectionStage adds the symptoms to the services of the scope.
type detectionStage struct {
	*coverageStage

	// tenantStart, if not zero, is the time of a record of the tenant that precedes all those of the scope.
	tenantStart int64
	// historyStart is the start of the first cell of the screen with a record of the scope.
	historyStart int64
	// namedServices can have the symptom that the request names.
	namedServices []string
}

func newDetectionStage(r reader, request Request) *detectionStage {
	return &detectionStage{coverageStage: &coverageStage{screenStage: &screenStage{reader: r, request: request}}}
}

// traceStage follows the symptoms of the scope down sampled traces.
type traceStage struct{ *screenStage }

// contrastStage compares the bad and the good records of candidates.
type contrastStage struct{ *screenStage }

// explanationStage reads what package explain needs to turn symptoms and call paths into causes.
type explanationStage struct {
	*detectionStage
	contrasts *contrastStage
}

// reportStage runs the evidence queries of causes, and words the result.
type reportStage struct{ *coverageStage }
