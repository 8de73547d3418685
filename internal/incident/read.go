package incident

import (
	"context"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const maxListLimit = 200

var (
	getMethod  = method[int, client.Incident]{"incident.get.1", (*tenantStore).getIncident}
	listMethod = method[listRequest, []client.IncidentSummary]{"incident.list.1", (*tenantStore).listIncidents}
)

type listRequest struct{ BeforeID, Limit int }

// Get returns an incident, or the one into which it was merged.
func (s *Service) Get(ctx context.Context, tenant string, id int) (client.Incident, error) {
	return getMethod.call(ctx, s, tenant, id)
}

// List returns up to limit incidents, the newest first. A positive beforeID selects those with a lower ID.
func (s *Service) List(ctx context.Context, tenant string, beforeID, limit int) ([]client.IncidentSummary, error) {
	if limit < 1 || limit > maxListLimit {
		return nil, model.Errorf(model.CodeInvalidArgument, "limit=%d must be in [1, %d]", limit, maxListLimit)
	}
	return listMethod.call(ctx, s, tenant, listRequest{beforeID, limit})
}

func (s *tenantStore) readState(ctx context.Context, id int) (*state, error) {
	source, err := s.getVersion(ctx)
	if err != nil {
		return nil, err
	}
	return s.resolveIncident(ctx, source, id)
}

func (s *tenantStore) getIncident(ctx context.Context, id int) (client.Incident, error) {
	current, err := s.readState(ctx, id)
	if err != nil {
		return client.Incident{}, err
	}
	return current.describe(s.listActiveHolds(current)), nil
}

func (s *tenantStore) listIncidents(ctx context.Context, request listRequest) ([]client.IncidentSummary, error) {
	source, err := s.getVersion(ctx)
	if err != nil {
		return nil, err
	}
	summaries, nextID := []client.IncidentSummary{}, source.LastID
	if request.BeforeID > 0 {
		nextID = min(nextID, request.BeforeID-1)
	}
	// Incidents expire by their last change, so a long run of expired ones is the end of the retention.
	for expiredCount := 0; nextID > 0 && len(summaries) < request.Limit && expiredCount < maxListLimit; {
		page := make([]*state, min(nextID, request.Limit-len(summaries)))
		if err := admission.ForEach(ctx, len(page), readConcurrency, func(ctx context.Context, offset int) (err error) {
			page[offset], err = s.readIncident(ctx, source, nextID-offset)
			return err
		}); err != nil {
			return nil, err
		}
		for _, current := range page {
			if nextID--; current == nil {
				expiredCount++
			} else if expiredCount = 0; current.MergedInto == 0 {
				summaries = append(summaries, current.summarize())
			}
		}
	}
	return summaries, nil
}
