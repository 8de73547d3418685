package mover

import (
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const moveMethod = "tier.move"

// move replaces the locations of Part by Kept and new copies at Targets.
type move struct {
	Part    *catalog.Part
	Kept    []catalog.Location
	Targets []catalog.Location // Without copy IDs.
}

func (m *move) listRemoved() []catalog.Location {
	return slices.DeleteFunc(slices.Clone(m.Part.Locations), func(location catalog.Location) bool {
		return slices.Contains(m.Kept, location)
	})
}

// newMove returns the move after which entry has keptFiles, copies at targets, and its object if it has one.
func newMove(entry *catalog.Part, keptFiles, targets []catalog.Location) *move {
	kept := slices.Clone(keptFiles)
	if object, exists := entry.GetObject(); exists {
		kept = append(kept, object)
	}
	return &move{Part: entry, Kept: kept, Targets: targets}
}

// newMoveToObject returns the move after which entry has keptFiles and an object.
func newMoveToObject(entry *catalog.Part, keptFiles []catalog.Location) *move {
	if entry.HasObject() {
		return newMove(entry, keptFiles, nil)
	}
	return newMove(entry, keptFiles, bucket.ObjectTargets)
}

func (m *move) removesCopies() bool { return len(m.Kept) < len(m.Part.Locations) }

// reliesOnObject reports whether an existing object takes the place of a file.
func (m *move) reliesOnObject() bool {
	return m.Part.HasObject() && len(m.Kept)+len(m.Targets) < len(m.Part.Locations)
}

func (m *move) usesBucket() bool {
	return m.reliesOnObject() || slices.ContainsFunc(m.Targets, catalog.Location.IsObject)
}

func (m *Mover) runMove(ctx context.Context, request move) (struct{}, error) {
	if _, isRunning := m.movingParts.LoadOrStore(request.Part.ID, struct{}{}); isRunning {
		return struct{}{}, model.Errorf(model.CodeConflict, "another planner is moving part=%d", request.Part.ID)
	}
	defer m.movingParts.Delete(request.Part.ID)
	defer m.store.TrackRewrite(request.Part)()
	err := admission.UseMemory(ctx, request.Part.SizeBytes, func(ctx context.Context) error {
		return m.movePart(ctx, request)
	})
	return struct{}{}, err
}

// movePart verifies the kept copies, writes the new ones, and swaps the locations with one catalog command.
func (m *Mover) movePart(ctx context.Context, request move) error {
	entry := request.Part
	if err := m.checkLocations(entry); err != nil { // The move can have waited for its memory.
		return err
	}
	if err := m.verifyKeptCopies(ctx, request); err != nil {
		return err
	}
	readFile := sync.OnceValues(func() ([]byte, error) { return m.store.ReadFile(ctx, entry) })
	writtenCopies, _, err := m.store.CreateCopies(ctx, request.Targets, func(target catalog.Location) error {
		// If target.Node already has a copy of entry, it needs only a new name for the file.
		if existing, exists := placer.FindLocation(entry.Locations, target.Node); exists && target.Tier != model.Cold {
			if m.store.LinkCopy(ctx, entry, existing, target) == nil {
				return nil
			}
		}
		data, err := readFile()
		if err != nil {
			return err
		}
		return m.store.WriteCopy(ctx, target, data, entry.Checksum)
	})
	if err == nil {
		err = m.checkLocations(entry)
	}
	if err == nil {
		err = m.Catalog.Relocate(ctx, entry.ID, writtenCopies, placer.ListCopyIDs(request.listRemoved()))
	}
	if err != nil {
		m.store.Abandon(ctx, writtenCopies)
	}
	return err
}

// verifyKeptCopies checks the copies that take the place of those that a move removes.
func (m *Mover) verifyKeptCopies(ctx context.Context, request move) (err error) {
	for _, location := range request.Kept {
		switch {
		case location.IsObject() && request.reliesOnObject():
			err = m.verifyOrRestoreObject(ctx, request.Part, len(request.Kept)+len(request.Targets) > 1)
		case !location.IsObject() && request.removesCopies():
			err = m.store.VerifyCopy(ctx, request.Part, location)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLocations returns CodeConflict if the part has moved since plannedPart was read. The catalog
// refuses the harmful results of such a plan itself.
func (m *Mover) checkLocations(plannedPart *catalog.Part) error {
	state := m.Catalog.State()
	if current := state.GetPart(plannedPart.ID); current == nil ||
		!slices.Equal(current.Locations, plannedPart.Locations) {
		return model.Errorf(model.CodeConflict, "part=%d no longer has locations=%v",
			plannedPart.ID, plannedPart.Locations)
	}
	return nil
}
