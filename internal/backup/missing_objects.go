package backup

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

const (
	// defaultLookupLimit keeps the check of a backup's objects within seconds.
	defaultLookupLimit = 16384
	// backupLookupDivisor reduces it for a cluster's own backup, because that cluster's scrub verifies each object.
	backupLookupDivisor = 64
	// lookupsPerManifest is the number of lookups for which a check reads one manifest file.
	lookupsPerManifest = 64
)

// listMissingObjects returns the parts whose object the bucket lacks. Each of parts must have one.
func (s *Service) listMissingObjects(ctx context.Context, parts []*catalog.Part) ([]*catalog.Part, error) {
	missing := make([]*catalog.Part, len(parts))
	err := admission.ForEach(ctx, len(parts), lookupConcurrency, func(ctx context.Context, index int) error {
		exists, err := s.hasAnyObject(ctx, map[model.CopyID]bool{bucket.GetObjectID(parts[index]): true})
		if err == nil && !exists {
			missing[index] = parts[index]
		}
		return err
	})
	return slices.DeleteFunc(missing, func(entry *catalog.Part) bool { return entry == nil }), err
}

// sampleObjects returns up to limit of the parts with an object. Half are the newest, which a replica of the bucket
// receives last, and the others are random.
func sampleObjects(parts []*catalog.Part, limit int) []*catalog.Part {
	parts = slices.DeleteFunc(slices.Clone(parts), func(entry *catalog.Part) bool { return !entry.HasObject() })
	if len(parts) <= limit {
		return parts
	}
	slices.SortFunc(parts, func(left, right *catalog.Part) int {
		return cmp.Compare(bucket.GetObjectID(right), bucket.GetObjectID(left))
	})
	older := parts[limit/2:]
	rand.Shuffle(len(older), func(left, right int) { older[left], older[right] = older[right], older[left] })
	return parts[:limit]
}

// sampleArchivedParts returns up to limit of the parts that some of the manifest files among parts list.
func (s *Service) sampleArchivedParts(ctx context.Context, parts []*catalog.Part, limit int) ([]*catalog.Part, error) {
	manifests := slices.DeleteFunc(slices.Clone(parts), func(entry *catalog.Part) bool { return entry.Kind != catalog.Manifest })
	manifests = sampleObjects(manifests, (limit+lookupsPerManifest-1)/lookupsPerManifest)
	samples := make([][]*catalog.Part, len(manifests))
	err := admission.ForEach(ctx, len(manifests), lookupConcurrency, func(ctx context.Context, index int) error {
		// The read of a missing file would take the retry timeout.
		exists, err := s.objects.HasObject(ctx, bucket.GetObjectKey(bucket.GetObjectID(manifests[index])), 0)
		if err != nil || !exists {
			return err
		}
		listedParts, err := s.readManifest(ctx, manifests[index])
		for _, entry := range listedParts {
			samples[index] = append(samples[index], new(entry))
		}
		samples[index] = sampleObjects(samples[index], limit/len(manifests))
		return err
	})
	return slices.Concat(samples...), err
}

// checkObjects fails if the bucket lacks an object of a backup of clusterID, unless the operator has accepted that.
func (s *Service) checkObjects(
	ctx context.Context, clusterID uint64, parts []*catalog.Part, limit int, remedy string,
) error {
	archivedParts, err := s.sampleArchivedParts(ctx, parts, limit)
	if err != nil {
		return err
	}
	parts = append(sampleObjects(parts, limit), archivedParts...)
	missing, err := s.listMissingObjects(ctx, parts)
	if err != nil || len(missing) == 0 {
		return err
	}
	acceptanceKey := fmt.Sprintf(bucket.AcceptLossKeyFormat, clusterID)
	if isAccepted, err := s.objects.HasObject(ctx, acceptanceKey, 0); err != nil || isAccepted {
		return err
	}
	var times model.TimeRange
	for _, entry := range missing {
		times = times.Union(entry.Times)
	}
	return model.Errorf(model.CodeUnavailable, "the bucket lacks object_count=%d of the checked_count=%d of the "+
		"backup, such as key=%s, with records from start=%s to end=%s; %s; if they are lost, create an empty object "+
		"with key=%s", len(missing), len(parts), bucket.GetObjectKey(bucket.GetObjectID(missing[0])),
		model.Time(times.Start), model.Time(times.End), remedy, acceptanceKey)
}

// checkOwnObjects is checkObjects for this cluster's backup. No acceptance covers a part with a file, whose rows are not
// lost.
func (s *Service) checkOwnObjects(ctx context.Context, parts []*catalog.Part) error {
	limit := s.lookupLimit / backupLookupDivisor
	partsByHasFiles := map[bool][]*catalog.Part{}
	for _, entry := range parts {
		hasFiles := len(entry.ListFiles()) > 0
		partsByHasFiles[hasFiles] = append(partsByHasFiles[hasFiles], entry)
	}
	missing, err := s.listMissingObjects(ctx, sampleObjects(partsByHasFiles[true], limit))
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		if s.OnMissingObjects != nil {
			s.OnMissingObjects()
		}
		return model.Errorf(model.CodeUnavailable, "the bucket lacks at least object_count=%d of the backup whose parts "+
			"have files, such as key=%s; the nodes upload those again, so see `epochstore admin status`, and back up later",
			len(missing), bucket.GetObjectKey(bucket.GetObjectID(missing[0])))
	}
	return s.checkObjects(ctx, s.catalog.State().GetCluster().ID, partsByHasFiles[false], limit,
		"restore them from a version or a replica of the bucket")
}

// checkSourceObjects is checkObjects for the newest backup of cluster.
func (s *Service) checkSourceObjects(ctx context.Context, cluster *source) error {
	parts := make([]*catalog.Part, len(cluster.parts))
	for index := range parts {
		parts[index] = &cluster.parts[index]
	}
	remedy := "finish the copy or the replication of the bucket"
	if len(cluster.files) > 1 {
		remedy += ", or restore the previous backup by moving away key=" + cluster.getNewest().getKey()
	}
	return s.checkObjects(ctx, cluster.getNewest().clusterID, parts, s.lookupLimit, remedy)
}
