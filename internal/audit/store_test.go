package audit

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

const erasureDuration = 5 * time.Minute

// completeErasure returns a catalog in which an erasure of tenant has ended at endTime.
func completeErasure(t *testing.T, tenant string) (_ *catalog.State, endTime time.Time) {
	const erasureID = 1
	state, wallTime := catalog.NewState(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	applyCommand := func(command catalog.Command) catalog.Erasure {
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
		erasure, _ := state.GetErasure(erasureID)
		return erasure
	}
	applyCommand(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: wallTime, ClusterVersion: model.MaxClusterVersion,
	}})
	applyCommand(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}})
	applyCommand(catalog.Command{Seal: &catalog.SealCommand{WallTime: wallTime}})
	erasure := applyCommand(catalog.Command{Erasure: &catalog.ErasureCommand{
		Begin: &catalog.Erasure{
			ID: erasureID, Selector: catalog.Selector{Tenant: tenant, Times: model.AllTime}, StartedAt: wallTime - int64(erasureDuration),
		},
	}})
	for erasure.IsRunning() {
		erasure = applyCommand(catalog.Command{Erasure: &catalog.ErasureCommand{ID: erasureID, Step: erasure.Step, EndsStep: true}})
	}
	return state, time.Unix(0, erasure.EndedAt)
}

func TestRemovedNodeStoresNoTextFromBeforeACompleteErasure(t *testing.T) {
	const address, principal = "asha@example.com", "analyst"
	state, endTime := completeErasure(t, "alpha")
	for _, testCase := range []struct {
		name, tenant                    string
		offset                          time.Duration
		isRemoved, isRestarted, hasText bool
	}{
		{"before the erasure", "alpha", -time.Minute, true, false, false},
		{"after the erasure", "alpha", time.Minute, true, false, true},
		{"other tenant", "beta", -time.Minute, true, false, true},
		{"member", "alpha", -time.Second, false, false, true},
		{"node that was declared lost", "alpha", -time.Minute, false, true, false},
		{"request that begins during the erasure and outlasts it", "alpha", -time.Minute, false, false, false},
		{"restart after the erasure", "alpha", time.Minute, false, true, true},
		{"request that outlasts the erasure", "alpha", -erasureDuration - time.Second, false, false, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var body []byte
			store := Store{
				Catalog: state, CheckCatalog: func(context.Context) error { return nil }, IsRemoved: func() bool { return testCase.isRemoved },
				AcquireMaskers: func(context.Context, string) ([]*redact.Masker, func(), error) { return nil, func() {}, nil },
				Ingest: func(_ context.Context, request ingest.Request) (ingest.Result, error) {
					body = request.Body
					return ingest.Result{}, nil
				},
			}
			if testCase.isRestarted {
				store.ProcessStartTime = endTime.Add(time.Hour)
			}
			err := store.Write(t.Context(), []client.AuditRecord{{
				Time: endTime.Add(testCase.offset), Tenant: testCase.tenant, Principal: principal, URL: address, Body: address, Error: address,
			}})
			if err != nil || bytes.Contains(body, []byte(address)) != testCase.hasText || !bytes.Contains(body, []byte(principal)) {
				t.Errorf("body=%q and error=%v, expected principal=%s and has_text=%t", body, err, principal, testCase.hasText)
			}
		})
	}
}

func TestSearchAfterAnErasureStoresNoErasedValue(t *testing.T) {
	const address = "asha@example.com"
	state, endTime := completeErasure(t, "alpha")
	var violation error
	store := Store{
		Catalog: state, CheckCatalog: func(context.Context) error { return nil }, IsRemoved: func() bool { return false },
		AcquireMaskers: func(context.Context, string) ([]*redact.Masker, func(), error) { return nil, func() {}, nil },
		Ingest: func(_ context.Context, request ingest.Request) (ingest.Result, error) {
			if bytes.Contains(request.Body, []byte(address)) {
				violation = fmt.Errorf("the record has value=%s", address)
			}
			return ingest.Result{}, nil
		},
	}
	if err := store.Write(t.Context(), []client.AuditRecord{{Time: endTime.Add(time.Minute), Tenant: "alpha", Body: address}}); err != nil {
		t.Fatal(err)
	}
	knownbugtest.ExpectFailure(t, "later_search_stores_erased_value", violation)
}
