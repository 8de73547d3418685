package coverage

import (
	"context"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/shard"
)

// countingOpener serves one file for any part.
type countingOpener struct {
	file      part.File
	openCount int
}

func (o *countingOpener) OpenPart(ctx context.Context, _ *catalog.Part) (*part.Reader, error) {
	o.openCount++
	return part.Open(ctx, part.MemorySource(o.file.Data), int64(len(o.file.Data)), o.file.TailBytes)
}

func TestOldEpochsOfOneFlushShareItsRead(t *testing.T) {
	cluster := newSenderCluster(t, []sender{newRelayed("a", model.Logs, 0, 200)})
	listInstances := func(snapshot catalog.Snapshot) (instances []instance) {
		request := partitionRequest[struct{}]{
			Epoch:      epochState{"tenant", snapshot.Epoch.Number, snapshot.Epoch.Cuts, newClock(snapshot), 0, true},
			Selections: []selection{{Partition: shard.GetPartition("ledger")}},
		}
		if err := request.visitPartitions(t.Context(), cluster.services[0], func(view *partitionView, _ []string) {
			instances = append(instances, *view.services[0].instances[0])
		}); err != nil {
			t.Fatal(err)
		}
		return instances
	}
	var snapshots []catalog.Snapshot
	var expected [][]instance
	for second := 100; second < 100+2*maxRecentEpochAge; second++ {
		snapshots = append(snapshots, cluster.sealEpoch(getTime(second)))
		expected = append(expected, listInstances(snapshots[len(snapshots)-1]))
	}
	log := cluster.logs[0]
	file, err := part.Encode(nil, part.Options{Sections: map[string][]byte{shard.CoverageSection: log.Encode()}})
	if err != nil {
		t.Fatal(err)
	}
	reservation := catalog.Command{Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Tier: model.Cold}}}}
	cluster.apply(catalog.Command{Flush: &catalog.FlushCommand{
		Log:  model.LogRange{Through: uint64(len(log.Headers))},
		Part: &catalog.Part{Locations: cluster.state.Apply(cluster.state.GetIndex()+1, catalog.EncodeCommand(reservation)).Locations},
	}})
	opener := &countingOpener{file: file}
	for _, service := range cluster.services {
		service.options.Store = opener
		service.ClearCaches()
	}
	for index, snapshot := range snapshots[:maxRecentEpochAge-1] {
		if actual := listInstances(snapshot); !reflect.DeepEqual(actual, expected[index]) {
			t.Errorf("epoch=%d has instances=%+v after the flush, expected %+v", snapshot.Epoch.Number, actual, expected[index])
		}
	}
	if opener.openCount != 1 {
		t.Errorf("open_count=%d, expected 1", opener.openCount)
	}
}
