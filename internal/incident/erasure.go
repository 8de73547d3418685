package incident

import (
	"context"
	"encoding/json"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/redact"
)

// MaskIncidents masks the incidents of tenant that this node has in memory. The erasure rewrites their stored records.
func (s *Service) MaskIncidents(ctx context.Context, tenant string, masker *redact.Masker) error {
	s.storesMutex.Lock()
	store := s.stores[tenant]
	s.storesMutex.Unlock()
	if s.inactive.Clear(); store == nil {
		return nil
	}
	_, err := store.commit(ctx, func(_ context.Context, t *transaction) error {
		for id, current := range t.active {
			masked, isChanged, err := maskFields(masker, current)
			if err != nil {
				return err
			}
			if isChanged {
				t.isChanged[id], t.active[id] = true, masked
			}
		}
		return nil
	})
	return err
}

// decodeReport takes the results of a call that returns an encoded report. That can be from before the tenant's rules,
// and its findings no longer tell where a value ends.
func (s *tenantStore) decodeReport(content json.RawMessage, err error) (report *client.Investigation, _ error) {
	if err == nil {
		content, _ = s.options.Control.State().GetMasker(s.tenant).MaskJSON(content)
		err = json.Unmarshal(content, &report)
	}
	return report, err
}

// maskFields returns value itself if masker changes nothing in its JSON.
func maskFields[Value any](masker *redact.Masker, value Value) (masked Value, isChanged bool, _ error) {
	data, err := json.Marshal(value)
	if data, isChanged = masker.MaskJSON(data); err != nil || !isChanged {
		return value, false, err
	}
	err = json.Unmarshal(data, &masked)
	return masked, true, err
}
