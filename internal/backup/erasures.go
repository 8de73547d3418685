package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/wire"
)

// A backup from before the start of an erasure has its values, and does not list it. So each erasure has a marker in
// the bucket, without its rules, and a restore reports those that its backup lacks as interrupted.

// erasureClockMargin is the time before a restore point from which an erasure can be unknown to the backup's catalog.
// An earlier one that the backup lacks has left that catalog's bounded list.
const erasureClockMargin = 24 * time.Hour

func getErasurePrefix(clusterID uint64) string { return "erasures/" + formatClusterID(clusterID) + "/" }

// RecordErasures returns once the bucket has the marker of each running erasure.
func (s *Service) RecordErasures(ctx context.Context) error {
	state := s.catalog.State()
	for _, erasure := range state.ListErasures() {
		if !erasure.IsRunning() {
			continue
		}
		key := fmt.Sprintf("%s%016x", getErasurePrefix(state.GetCluster().ID), erasure.ID)
		exists, err := s.objects.HasObject(ctx, key, 0)
		if err == nil && !exists {
			err = s.objects.Put(ctx, key, wire.Marshal(catalog.Erasure{
				ID: erasure.ID, Selector: erasure.Selector, StartedAt: erasure.StartedAt,
			}))
		}
		if err != nil {
			return fmt.Errorf("write the marker of erasure id=%016x: %w", erasure.ID, err)
		}
	}
	return nil
}

// listLaterErasures returns the erasures that the newest backup of cluster does not know: its own, and those of the
// clusters that have restored it. Listings must be current.
func (s *Service) listLaterErasures(ctx context.Context, cluster *source) (erasures []catalog.Erasure, _ error) {
	sourceID := cluster.getNewest().clusterID
	clusterIDs := slices.Sorted(slices.Values(append(listSuccessors(cluster.markerKeys, sourceID), sourceID)))
	clusterIDs = slices.DeleteFunc(clusterIDs, func(id uint64) bool { return id == s.catalog.State().GetCluster().ID })
	var markers []objstore.Object
	for _, id := range slices.Compact(clusterIDs) {
		addMarker := func(marker objstore.Object) { markers = append(markers, marker) }
		if err := s.objects.List(ctx, getErasurePrefix(id), addMarker); err != nil {
			return nil, err
		}
	}
	for _, marker := range markers {
		id, err := strconv.ParseUint(path.Base(marker.Key), 16, 64)
		if err != nil || cluster.point.hasErasure(id) {
			continue
		}
		data, err := s.objects.ReadRange(ctx, marker.Key, 0, marker.SizeBytes)
		if err != nil && !errors.Is(err, objstore.ErrMissing) {
			return nil, err
		}
		var erasure catalog.Erasure
		if wire.Unmarshal(data, &erasure) != nil { // A damaged marker still tells that there was an erasure.
			erasure = catalog.Erasure{StartedAt: marker.ModifiedAt.UnixNano()}
		}
		erasure.ID, erasure.Phase = id, catalog.ErasureInterrupted
		if point := cluster.point; point == nil ||
			erasure.StartedAt > point.Metadata.Sharding.EndTime-int64(erasureClockMargin) {
			erasures = append(erasures, erasure)
		}
	}
	return erasures, nil
}

// hasErasure reports whether the backup was written after the start of an erasure. h can be nil.
func (h *pointHeader) hasErasure(id uint64) bool {
	return h != nil && (slices.Contains(h.ErasureIDs, id) ||
		slices.ContainsFunc(h.Metadata.Erasures, func(erasure catalog.Erasure) bool { return erasure.ID == id }))
}
