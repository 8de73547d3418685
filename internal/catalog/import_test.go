package catalog

import (
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func buildBackupParts(count int) []Part {
	parts, times := make([]Part, count), model.TimeRange{Start: 1, End: 2}
	for index := range parts {
		parts[index] = Part{
			ID: model.PartID(count - index), Kind: Rewritten, Level: FinalLevel, Times: times, Checksum: uint64(index),
			Segments:  []model.Segment{{Tenant: testTenant, Times: times, RowCount: 1}},
			Locations: []Location{{Copy: model.CopyID(index+1) << 40, Tier: model.Cold}},
		}
	}
	return parts
}

func TestLargeImportHasBoundedEntriesAndTakesEffectAtOnce(t *testing.T) {
	const maxEntryBytes = 2 << 20
	parts, split, whole := buildBackupParts(20_000), newFixture(t), newFixture(t)
	split.state.ClusterVersion, whole.state.ClusterVersion = model.Version040, model.Version040
	for _, command := range SplitImport(ImportCommand{SourceCluster: 2, Parts: parts}) {
		if count := len(split.state.ListParts((*Part).IsLive)); count > 0 || split.state.CountImports() > 0 {
			t.Fatalf("part_count=%d are visible before chunk_index=%d", count, command.ChunkIndex)
		}
		if sizeBytes := len(EncodeCommand(Command{Import: &command})); sizeBytes > maxEntryBytes {
			t.Fatalf("an entry has size_bytes=%d, expected at most %d", sizeBytes, maxEntryBytes)
		}
		split.mustApply(Command{Import: &command})
		if err := split.state.Restore(split.state.CreateCheckpoint().Encode()); err != nil {
			t.Fatal(err)
		}
	}
	whole.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: parts}})
	if !reflect.DeepEqual(split.state.ListParts((*Part).IsLive), whole.state.ListParts((*Part).IsLive)) ||
		split.state.NextCopyID != whole.state.NextCopyID || split.state.StagedImport != nil {
		t.Error("the state differs from that after one entry with all parts")
	}
}

func TestRepeatedImportReplacesAnInterruptedOne(t *testing.T) {
	f, parts := newFixture(t), buildBackupParts(2*maxImportPartCount+1)
	first, second := SplitImport(ImportCommand{SourceCluster: 2, Parts: parts}), SplitImport(ImportCommand{SourceCluster: 2, Parts: parts})
	f.state.ClusterVersion = model.Version030
	f.expectError(Command{Import: &first[0]}, model.CodeInvalidArgument)
	f.state.ClusterVersion = model.Version040
	f.mustApply(Command{Import: &first[0]})
	f.expectError(Command{Import: &first[2]}, model.CodeConflict)
	f.mustApply(Command{Import: &second[0]})
	f.expectError(Command{Import: &first[1]}, model.CodeConflict)
	f.mustApply(Command{Import: &second[1]})
	f.mustApply(Command{Import: &second[2]})
	if count := len(f.state.ListParts((*Part).IsLive)); count != len(parts) {
		t.Errorf("part_count=%d, expected %d", count, len(parts))
	}
}
