package client

// The severities of a Problem.
const (
	SeverityCritical = "critical"
	SeverityWarning  = "warning"
)

// Health is the assessment of a cluster for its operator.
type Health struct {
	Safe     bool      `json:"safe"`     // All data would stay reachable if one more machine failed.
	Readable bool      `json:"readable"` // Every part has a reachable copy, and new data becomes visible.
	Writable bool      `json:"writable"` // Every shard accepts batches.
	Problems []Problem `json:"problems"` // The critical ones first.
}

// Problem is one finding of Health.
type Problem struct {
	Severity string `json:"severity"`
	Kind     string `json:"kind"`
	Message  string `json:"message"`
	Action   string `json:"action"`
}
