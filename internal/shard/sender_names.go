package shard

import "github.com/epochstore/epochstore/internal/model"

// VisitSenderNames calls visit with each text that the flushed stream tables of this node's replicas have of tenant: the
// sources, sessions, services and instances. service is empty if the name belongs to none.
func (m *Manager) VisitSenderNames(tenant string, visit func(signal model.Signal, service, name string)) {
	for _, r := range m.listReplicas() {
		r.mutex.Lock()
		table := r.base
		r.mutex.Unlock()
		for key, stream := range table.Streams {
			if key.Tenant == tenant {
				stream.visitNames(visit)
			}
		}
		for key, origins := range table.Transferred {
			if key.Tenant == tenant {
				origins.visitNames(key.Signal, visit)
			}
		}
	}
}

func (s *Stream) visitNames(visit func(signal model.Signal, service, name string)) {
	services := s.Services
	if len(services) == 0 {
		services = []ServiceProgress{{}}
	}
	for _, service := range services {
		for _, name := range []string{s.Key.Source, s.Key.Session, service.Name} {
			visit(s.Key.Signal, service.Name, name)
		}
	}
	s.Origins.visitNames(s.Key.Signal, visit)
}

func (l *RunList) visitNames(signal model.Signal, visit func(signal model.Signal, service, name string)) {
	for run := range l.RunsAfter(0) {
		for origin := range run.Origins() {
			service := string(origin.Service)
			visit(signal, service, service)
			visit(signal, service, string(origin.Instance))
		}
	}
}
