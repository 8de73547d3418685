package changepoint

// The decision parameters of the scan.
const (
	// driftShare is the standard deviation of the level of a healthy series, however busy, as a share of the margin.
	driftShare = 0.1
	// priorDegrees is the weight, in windows, of the assumption that the history shows the usual variance.
	priorDegrees = 10.0
	// burstSeconds is the mean duration of a harmless burst that reaches the margin.
	burstSeconds = 10.0
	// EpisodeSeconds is the mean time between the harmless episodes of a series that has any.
	EpisodeSeconds = 180.0
	// TailIndex is that of the Pareto distributions of the sizes of harmless episodes, and of single durations.
	TailIndex = 1.5
	// likeMassShare is the share of the excess of a shift from which another episode is like it.
	likeMassShare = 0.4
	// ageGrowth is the growth of the margin of a gradual shift for each doubling of its age.
	ageGrowth = 0.25
	// MinEvidence is the Shift.Evidence from which a single series has changed.
	MinEvidence = 3.0
)
