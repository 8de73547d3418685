package incident

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// hold refers to a snapshot that an incident has held. The catalog knows whether it still does.
type hold struct {
	Snapshot string
	until    time.Time // Only in the result of listActiveHolds.
}

// listHolds returns the latest last.
func (s *state) listHolds() []hold {
	if s.HeldSnapshot == "" {
		return nil
	}
	return append(slices.Clone(s.EarlierHolds), hold{Snapshot: s.HeldSnapshot})
}

func (s *state) hasHold(snapshot string) bool {
	return slices.Contains(s.listHolds(), hold{Snapshot: snapshot})
}

// listActiveHolds returns those of current.listHolds that have not ended.
func (s *tenantStore) listActiveHolds(current *state) (active []hold) {
	catalogState := s.options.Control.State()
	for _, entry := range current.listHolds() {
		reference, err := catalogState.ParseSnapshotID(s.tenant, entry.Snapshot)
		if err != nil || !catalogState.IsPinExtended(s.tenant, reference, current.Holder) {
			continue
		}
		if snapshot, err := catalogState.GetSnapshot(s.tenant, reference); err == nil {
			active = append(active, hold{entry.Snapshot, model.Time(snapshot.ExpiresAt).UTC()})
		}
	}
	return active
}

// holdSnapshot changes the catalog, and sets request.heldSnapshot. It holds the snapshot of the findings, and extends
// the incident's other holds that would end earlier. A zero duration ends them all.
func (s *tenantStore) holdSnapshot(ctx context.Context, request *updateRequest) (err error) {
	current := &state{}
	if request.ID != 0 {
		if current, err = s.readState(ctx, request.ID); err != nil {
			return err
		}
	}
	if request.isAppliedTo(current) {
		return nil
	}
	if err := request.checkLimits(current); err != nil {
		return err
	}
	current = current.clone()
	request.addReport(current, time.Time{})
	if request.holder = cmp.Or(current.Holder, fmt.Sprint("incident ", request.ID)); request.ID == 0 { // It has no ID yet.
		request.holder = "request " + cmp.Or(request.RequestID, rand.Text())
	}
	active := s.listActiveHolds(current)
	if request.KeepsHolds && request.HoldDuration == 0 && len(active) > 0 {
		return model.Errorf(model.CodePermissionDenied, "hold=%s would end a hold, which needs scope=admin",
			request.Hold)
	}
	extendPin := func(snapshot string) error {
		if request.KeepsHolds && slices.ContainsFunc(active, func(other hold) bool {
			return other.Snapshot == snapshot && other.until.After(s.getTime().Add(request.HoldDuration))
		}) {
			return nil
		}
		return s.options.Control.ExtendPin(ctx, s.tenant, snapshot, request.holder, request.HoldDuration,
			s.options.Config.GetTenant(s.tenant).MaxHeldSnapshots)
	}
	if request.HoldDuration > 0 {
		if request.heldSnapshot = current.Findings.Snapshot; request.heldSnapshot == "" {
			return model.Errorf(model.CodeConflict, "the incident has no report whose snapshot it could hold")
		}
		if err = extendPin(request.heldSnapshot); model.HasCode(err, model.CodeGone) && len(active) > 0 {
			request.heldSnapshot = active[len(active)-1].Snapshot
			err = extendPin(request.heldSnapshot)
		}
	}
	for _, other := range active {
		if err == nil && other.Snapshot != request.heldSnapshot &&
			(request.HoldDuration == 0 || other.until.Before(s.getTime().Add(request.HoldDuration))) {
			err = extendPin(other.Snapshot)
		}
	}
	return err
}

// applyHold returns the text of the entry.
func (r *updateRequest) applyHold(current *state) string {
	current.EarlierHolds = slices.DeleteFunc(current.listHolds(), func(other hold) bool {
		return r.HoldDuration == 0 || other.Snapshot == r.heldSnapshot
	})
	switch current.HeldSnapshot, current.Holder = r.heldSnapshot, r.holder; {
	case r.HoldDuration == 0:
		return "Ended the hold on the snapshot."
	case r.heldSnapshot != current.Findings.Snapshot:
		return "Held the snapshot of an earlier report for " + r.Hold + ". That of the latest is not held."
	default:
		return "Held the snapshot for " + r.Hold + "."
	}
}
