package catalog

import "time"

// GetSpreadLifetime returns the least time on the lease clock for which HasSpreadSender stays true for tenant. It is
// not positive if there is none.
func (s *State) GetSpreadLifetime(tenant string) time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if registered, exists := s.SpreadTenants[tenant]; exists {
		return registered.ReportedAt + spreadTenantLifetime - s.LeaseTime
	}
	return 0
}
