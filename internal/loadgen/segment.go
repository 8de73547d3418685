package loadgen

// Segment is the part of the requests of a service in which a fault acts.
type Segment struct {
	// RequestRate is the daily mean of the whole service, per second, and Share that of the segment in it.
	RequestRate, Share float64
	// ErrorProbability is that which the fault adds, and UsualErrorProbability that of the service's own errors.
	ErrorProbability, UsualErrorProbability float64
	// AddedLatencyRatio is the added latency, relative to the mean duration of the service's requests.
	AddedLatencyRatio float64
}

// GetBadRate returns the requests per second that the fault delays or fails.
func (s *Segment) GetBadRate() float64 {
	if s.AddedLatencyRatio > 0 {
		return s.RequestRate * s.Share
	}
	return s.RequestRate * s.Share * s.ErrorProbability
}

func (p *incidentPlanner) setSegment(target *service, change *fault, share float64) {
	p.incident.Segment = &Segment{
		RequestRate: target.requestRate, Share: share, ErrorProbability: change.errorProbability,
		UsualErrorProbability: target.errorProbability, AddedLatencyRatio: change.addedLatencyNanos / target.meanDurationNanos,
	}
}
