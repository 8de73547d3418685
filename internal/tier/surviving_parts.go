package tier

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// maskPrefix starts redact.Mask, and the masks with a hash.
var maskPrefix = strings.TrimSuffix(redact.Mask, "]")

// maxBatchWait is how long the request for a batch, whose sender retries, waits for a missing object.
const maxBatchWait = 5 * time.Second

// listSurvivingParts returns the selected live parts, also those in manifest files, whose loss the operator has not
// accepted. That includes the parts of an abandoned node, which can return. losses has the other selected ones.
// isSelected must select a manifest file if it selects one of its parts.
func (s *Store) listSurvivingParts(
	ctx context.Context, isSelected func(*catalog.Part) bool,
) (parts []*catalog.Part, losses []lostParts, _ error) {
	selectedEntries := s.Catalog.State().ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && isSelected(entry)
	})
	entries, err := s.Bucket.RemoveLostParts(ctx, selectedEntries, maxBatchWait)
	if err != nil {
		return nil, nil, err
	}
	var archivedParts []*catalog.Part
	partsByManifest := map[*catalog.Part][]*catalog.Part{}
	for _, entry := range entries {
		if entry.Kind != catalog.Manifest {
			parts = append(parts, entry)
			continue
		}
		listedParts, err := s.ListManifestParts(ctx, entry)
		if err != nil {
			return nil, nil, err
		}
		partsByManifest[entry] = s.adoptListedParts(entry, listedParts)
		for _, listedPart := range partsByManifest[entry] {
			if isSelected(listedPart) {
				archivedParts = append(archivedParts, listedPart)
			}
		}
	}
	archivedParts, err = s.Bucket.RemoveLostParts(ctx, archivedParts, maxBatchWait)
	losses = []lostParts{s.selectLostParts(selectedEntries, nil)}
	for manifest, listedParts := range partsByManifest {
		losses = append(losses, s.selectLostParts(listedParts, manifest))
	}
	return append(parts, archivedParts...), losses, err
}

// adoptListedParts returns copies of the entries of a manifest file that this cluster can compare with its own. A
// restore marks only the file, and its entries keep the epochs of the earlier cluster, also in a later file.
func (s *Store) adoptListedParts(manifest *catalog.Part, listedParts []catalog.Part) (adopted []*catalog.Part) {
	hasImports := s.Catalog.State().CountImports() > 0
	for _, listedPart := range listedParts {
		if manifest.Level == catalog.FinalLevel {
			listedPart.Level = catalog.FinalLevel
		}
		if hasImports {
			listedPart.Visibility = catalog.Visibility{}
		}
		adopted = append(adopted, new(listedPart))
	}
	return adopted
}

// IsLost reports whether the object of entry is lost. The result is false if the bucket does not answer.
func (s *Store) IsLost(ctx context.Context, entry *catalog.Part) bool {
	parts, err := s.Bucket.RemoveLostParts(ctx, []*catalog.Part{entry}, maxBatchWait)
	return err == nil && len(parts) == 0
}

// IsLostWithRows reports whether a batch index file is lost, and so is each part that can have selected rows of its
// batches. No retry of those batches can then duplicate such a row. A selector without a tenant selects all rows.
func (s *Store) IsLostWithRows(ctx context.Context, index *catalog.Part, rows catalog.Selector) bool {
	if !s.IsLost(ctx, index) {
		return false
	}
	if slices.ContainsFunc(rows.Services, hasMask) {
		rows.Services = nil
	}
	parts, _, err := s.listSurvivingParts(ctx, func(entry *catalog.Part) bool {
		return index.CanIndex(entry) && (rows.Tenant == "" || canHaveRows(entry, rows))
	})
	return err == nil && len(parts) == 0
}

// hasMask reports whether a redaction has changed service, which can then stand for any.
func hasMask(service string) bool { return strings.Contains(service, maskPrefix) }

func canHaveRows(entry *catalog.Part, rows catalog.Selector) bool {
	if slices.ContainsFunc(entry.Segments, func(segment model.Segment) bool {
		return hasMask(segment.FirstService + segment.LastService)
	}) {
		rows.Services = nil
	}
	return rows.Matches(entry)
}
