package coverage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// listServicesOfPartition returns count names that have the partition of "ledger".
func listServicesOfPartition(count int) (names []string) {
	for number := 0; len(names) < count; number++ {
		if name := fmt.Sprint("service-", number); shard.GetPartition(name) == shard.GetPartition("ledger") {
			names = append(names, name)
		}
	}
	return names
}

// startRead returns the context of a read whose limit holds instanceCount instances.
func startRead(t *testing.T, instanceCount int64) (context.Context, *admission.Controller) {
	t.Helper()
	controller := admission.NewController(admission.Options{MemoryBytes: 4 * instanceCount * bytesPerListedInstance})
	ctx, request := controller.Start(t.Context(), admission.Read, "tenant")
	t.Cleanup(request.Finish)
	return ctx, controller
}

func newLedgerRequest[Parameters any](snapshot catalog.Snapshot, services ...string) partitionRequest[Parameters] {
	return partitionRequest[Parameters]{
		Epoch:      epochState{snapshot.Tenant, snapshot.Epoch.Number, snapshot.Epoch.Cuts, newClock(snapshot), 0, true},
		Selections: []selection{{shard.GetPartition("ledger"), services}},
	}
}

func TestStepsOfALargePartitionGiveTheResultOfOneView(t *testing.T) {
	var senders []sender
	for index, service := range listServicesOfPartition(3 * maxTimelySignals) {
		last := 2000 - 200*(index%3/2)
		senders = append(senders, newRelayed("a", model.Logs, 1500, last).withInterval(10+index%7),
			newDeclaring(fmt.Sprint("agent-", index), model.Traces, 1900, 2000).withDelay(index%11))
		senders[2*index].service, senders[2*index+1].service, senders[2*index].isLate = service, service, index%5 == 4
	}
	cluster := newSenderCluster(t, senders)
	snapshot, service := cluster.sealEpoch(getTime(2000)), cluster.services[0]
	read := func(ctx context.Context) (coverages []Coverage, page OriginPage) {
		check := newLedgerRequest[checkParameters](snapshot)
		check.Parameters.Window = testWindow
		response, err := service.handleCheck(ctx, model.Peer{}, wire.Marshal(check))
		if err == nil {
			coverages, err = decodeCoverages([][]byte{response}, testWindow.End)
		}
		if err == nil {
			page, err = service.handleOrigins(ctx, newLedgerRequest[OriginFilter](snapshot))
		}
		if err != nil {
			t.Fatal(err)
		}
		return coverages, page
	}
	expectedCoverages, expectedPage := read(t.Context())
	service.ClearCaches()
	service.options.CacheBytes = 0
	ctx, _ := startRead(t, 200)
	coverages, page := read(ctx)
	if difference := gocmp.Diff(expectedCoverages, coverages) + gocmp.Diff(expectedPage, page); difference != "" {
		t.Error(difference)
	}
}

func TestViewsOfALargePartitionAreReserved(t *testing.T) {
	const maxInstanceCount = 100
	names := listServicesOfPartition(3)
	instanceCounts := map[string]int{names[0]: maxInstanceCount, names[1]: 20, names[2]: 20, "ledger": maxInstanceCount + 1}
	var senders []sender
	for service, count := range instanceCounts {
		for number := range count {
			senders = append(senders, newRelayed(fmt.Sprint(number), model.Logs, 0, 5).with(func(s *sender) { s.service = service }))
		}
	}
	cluster := newSenderCluster(t, senders)
	snapshot, service := cluster.sealEpoch(getTime(10)), cluster.services[0]
	service.options.CacheBytes = 10 * bytesPerInstance
	ctx, controller := startRead(t, maxInstanceCount)
	visitedCount := 0
	visit := func(view *partitionView, _ []string) {
		instanceCount := view.entryCount - len(view.services)
		if reservedBytes := controller.GetReservedBytes(); reservedBytes < int64(instanceCount)*bytesPerListedInstance {
			t.Errorf("instance_count=%d has reserved_bytes=%d", instanceCount, reservedBytes)
		}
		visitedCount += instanceCount
	}
	request := newLedgerRequest[struct{}](snapshot, slices.Sorted(slices.Values(names))...)
	if err := request.visitPartitions(ctx, service, visit); err != nil || visitedCount != maxInstanceCount+40 {
		t.Errorf("the services within the limit have error=%v and visited_count=%d", err, visitedCount)
	}
	request = newLedgerRequest[struct{}](snapshot)
	if err := request.visitPartitions(ctx, service, visit); !model.HasCode(err, model.CodeInvalidArgument) ||
		!strings.Contains(err.Error(), `service="ledger"`) {
		t.Errorf("error=%v, expected one that names the service above the limit", err)
	}
	if reservedBytes := controller.GetReservedBytes(); reservedBytes != 0 {
		t.Errorf("reserved_bytes=%d after the requests", reservedBytes)
	}
}
