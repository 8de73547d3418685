package backup

import (
	"context"
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// importRecorder records the size of the largest import.
type importRecorder struct {
	*testCluster
	maxPartCount int
}

func (r *importRecorder) ImportParts(ctx context.Context, sourceCluster uint64, parts []catalog.Part) error {
	r.maxPartCount = max(r.maxPartCount, len(parts))
	return r.testCluster.ImportParts(ctx, sourceCluster, parts)
}

func TestRestoreImportsInBoundedEntries(t *testing.T) {
	const partCount = 20_000
	objects, parts := startObjectStore(t, 0), make([]*catalog.Part, partCount)
	for index := range parts {
		parts[index] = &catalog.Part{
			ID: model.PartID(index + 1), Kind: catalog.Rewritten,
			Locations: []catalog.Location{{Copy: model.CopyID(index + 1), Tier: model.Cold}},
		}
	}
	data := archive.EncodeManifest(parts)
	backupFile := file{clusterID: 1, catalogIndex: 1, checksum: xxh3.Hash(data)}
	requireSuccess(t, objects.Put(t.Context(), backupFile.getKey(), data))
	recorder := &importRecorder{testCluster: newTestCluster(t, objects, 2)}
	summary, err := New(recorder, objects, func(context.Context) error { return nil }).Restore(t.Context(), "")
	if err != nil || summary.Files != partCount {
		t.Fatalf("summary=%+v, error=%v, expected files=%d", summary, err, partCount)
	}
	var violation error
	if recorder.maxPartCount == partCount {
		violation = fmt.Errorf("one catalog entry has all part_count=%d", partCount)
	}
	knownbugtest.ExpectFailure(t, "restore_is_one_catalog_entry", violation)
}
