package localize

import "github.com/epochstore/epochstore/internal/investigate/detect"

// SetExamined makes services, whose examination is complete, those of s. It adds no call to Graph.
func (s *Scope) SetExamined(services []*detect.Findings) {
	s.fleet, s.notable = services, map[string]*detect.Findings{}
	s.Services = make(map[string]*detect.Findings, len(services))
	for _, service := range services {
		if s.Services[service.Service] = service; service.HasDetails || service.HasScreeningSigns() {
			s.notable[service.Service] = service
		}
	}
}

// ShareFindings returns a copy of s with an empty Graph. Neither may change the findings afterwards.
func (s *Scope) ShareFindings() *Scope {
	return &Scope{
		Timeline: s.Timeline, Root: s.Root, Services: s.Services, Deliveries: s.Deliveries, MinEvidence: s.MinEvidence,
		Changes: s.Changes, fleet: s.fleet, notable: s.notable,
	}
}

// KeepServices removes all services but names, in a time that does not depend on the number of the others.
func (s *Scope) KeepServices(names []string) {
	kept := make(map[string]*detect.Findings, len(names))
	for _, name := range names {
		if service := s.Services[name]; service != nil {
			kept[name] = service
		}
	}
	s.Services, s.fleet, s.notable = kept, nil, nil
}
