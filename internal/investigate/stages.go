package investigate

import (
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/outage"
)

// An investigation runs in stages on its coordinator. A stage embeds its inputs, which are the results of earlier
// stages, and its own fields are its results. Only a stage that embeds gaps can add to those of the report.

// gaps is what the stages could not see or explain. See report.Analysis.
type gaps struct {
	notes, omissions []string
	unexplained      []*detect.Symptom
	// weakSymptoms have too few records to be a cause by themselves.
	weakSymptoms []*detect.Symptom
	// refuted are the symptoms that a measurement of further records has refuted. See removeRefutedChanges.
	refuted []detect.Symptom
	// hasUnreadHistory means that followUp.readsHistory can show a symptom.
	hasUnreadHistory bool
	// sharedNotes and signs are for an analysis.Content.
	sharedNotes []string
	signs       map[string][]analysis.Sign
}

// scopeReader is the windows and the services of a request, and reads their records.
type scopeReader struct {
	reader
	request Request
	windows windowPair
	layout  cellLayout // Of scope.Timeline.
	scope   *localize.Scope
	// isFleetWide means that the health of all services was read.
	isFleetWide bool
	tenantSize  int // An estimate of the number of its services.
	// record is that of the snapshot, if its ticks have observed the end of the current window. It can be nil.
	record   *analysis.Record
	followUp followUp
	// historyStart is the start of the first cell of the screen with a record of the scope. examineScope sets it.
	historyStart int64
	// segments has, by service, those that the segmentStage has found.
	segments map[string]*attribution.Segment
}

// screenStage chooses the windows and the services for a request, and reads their health.
type screenStage struct {
	*scopeReader
	*gaps

	// absentCallees are the names of callees without a record on the timeline, whose sources can have stalled.
	absentCallees []string
	// isLarge means that the scope has too many services for the details of all, so the screen reads all tables.
	isLarge bool
	expiry  expiry
}

func newScreenStage(r reader, request Request) *screenStage {
	return &screenStage{scopeReader: &scopeReader{reader: r, request: request}, gaps: &gaps{}}
}

// coverageStage finds how far the sources of the scope have delivered. No probability overrides its results.
type coverageStage struct {
	*screenStage

	// possiblyStalledServices can lack more than coverage.MaxMissingShare of their traffic.
	possiblyStalledServices []string
	coverage                []coverage.Coverage
}

// namedStage tests the symptom that the request names.
type namedStage struct {
	*scopeReader
	*gaps

	screening namedScreening
	// namedServices can have it. examineNamedSymptom adds those in which the screens have found it absent.
	namedServices []string
}

// detectionStage finds the symptoms in the rollups of operations, templates and instances.
type detectionStage struct {
	*coverageStage
	namedServices []string // An input from the namedStage.

	// tenantStart, if not zero, is the time of a record of the tenant that precedes all those of the scope.
	tenantStart int64
	// outage has the services that need no details, because others with the same origin have them.
	outage *outage.Division
}

// verificationStage weighs symptoms against the harmless hypotheses that only raw records can tell.
type verificationStage struct {
	*scopeReader
	*gaps
}

// dependencyStage adds the symptoms that only the calls of several services together show.
type dependencyStage struct {
	*scopeReader
	*gaps
}

// outcomeStage adds the failures that successful responses state.
type outcomeStage struct {
	*scopeReader
	*gaps
	observedFromNanos int64 // As in servicesTask.
}

// queueStage adds the delays between spans of two services.
type queueStage struct {
	*scopeReader
	*gaps
}

// onsetStage repeats the detection on other timelines, to date symptoms and to find their recurrences.
type onsetStage struct{ *detectionStage }

// recoveryStage finds the symptoms that have ended.
type recoveryStage struct {
	scope   *localize.Scope
	windows windowPair
}

// traceStage follows the symptoms of the scope down sampled traces.
type traceStage struct {
	*scopeReader
	*gaps
}

// contrastStage compares the bad and the good records of candidates.
type contrastStage struct{ *scopeReader }

// explanationStage reads what package explain needs to turn symptoms and call paths into causes.
type explanationStage struct {
	*detectionStage
	contrasts *contrastStage
}

// reportStage runs the evidence queries of causes, and words the result.
type reportStage struct{ *coverageStage }
