package usage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part"
)

const testTenant = "tenant"

var (
	serviceCount = flag.Int("services", 8, "size of the fleet of TestBytesOfServicesMatchTheirFiles, with 15 hosts each")
	mergeCount   = flag.Int("merges", 1, "its number of merges, of a minute each")
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testStore has parts and manifest files in memory.
type testStore struct {
	entries   []*catalog.Part
	files     map[model.PartID][]byte
	listed    map[model.PartID][]catalog.Part
	openCount atomic.Int64
}

func newTestStore() *testStore {
	return &testStore{files: map[model.PartID][]byte{}, listed: map[model.PartID][]catalog.Part{}}
}

func (s *testStore) addFile(file part.File) error {
	entry := &catalog.Part{
		ID: model.PartID(len(s.files) + 1), Kind: catalog.Rewritten, Segments: file.Segments, Times: file.Times,
		SizeBytes: int64(len(file.Data)), TailBytes: file.TailBytes,
	}
	s.entries, s.files[entry.ID] = append(s.entries, entry), file.Data
	return nil
}

func (s *testStore) openPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	if s.openCount.Add(1); s.files[entry.ID] == nil {
		return nil, errors.New("injected failure")
	}
	return part.Open(ctx, part.MemorySource(s.files[entry.ID]), entry.SizeBytes, entry.TailBytes)
}

// archiveParts replaces the entries by manifest files of partCount parts.
func (s *testStore) archiveParts(partCount int) {
	var manifests []*catalog.Part
	for parts := range slices.Chunk(s.entries, partCount) {
		manifest := archive.DescribeManifest(parts)
		manifest.ID, manifest.Kind, manifest.Times = parts[0].ID, catalog.Manifest, parts[0].Times
		for _, entry := range parts {
			s.listed[manifest.ID] = append(s.listed[manifest.ID], *entry)
		}
		manifests = append(manifests, &manifest)
	}
	s.entries = manifests
}

func (s *testStore) measureParts(t *testing.T, limits sampleLimits) *Measurement {
	meter := NewMeter(Options{
		OpenPart: s.openPart,
		ListListedParts: func(_ context.Context, manifest *catalog.Part) ([]catalog.Part, error) {
			return s.listed[manifest.ID], nil
		},
	})
	meter.limits = limits
	return meter.measureParts(t.Context(), testTenant, s.entries)
}

func (s *testStore) sumBytes() (totalBytes int64) {
	for _, data := range s.files {
		totalBytes += int64(len(data))
	}
	return totalBytes
}

func sumMeasurement(measurement *Measurement) int64 {
	total := measurement.Unattributed
	for _, sizes := range measurement.Services {
		for signal, sizeBytes := range sizes {
			total[signal] += sizeBytes
		}
	}
	return total.Sum()
}

func TestExpiredPartCountsWhileNewSnapshotsReadIt(t *testing.T) {
	state, times := catalog.NewState(), model.TimeRange{Start: 1, End: 2}
	apply := func(command catalog.Command) {
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatalf("command=%+v: %v", command, result.Error)
		}
	}
	seal := catalog.Command{Seal: &catalog.SealCommand{WallTime: 10, Elapsed: time.Second}}
	apply(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, ClusterVersion: model.Version050,
	}})
	apply(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}})
	apply(seal)
	apply(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2, Parts: []catalog.Part{{
		ID: 1, Kind: catalog.Rewritten, Times: times, SizeBytes: 1000, Locations: []catalog.Location{{Copy: 1, Tier: model.Cold}},
		Segments: []model.Segment{{Tenant: testTenant, Times: times, FirstService: "a", LastService: "a", RowCount: 1}},
	}}}})
	expiry := catalog.RewriteCommand{Inputs: []model.PartID{state.ListParts((*catalog.Part).IsLive)[0].ID}}
	for index, command := range []catalog.Command{seal, {Rewrite: &expiry}, seal} {
		apply(command)
		plan, err := state.BuildPlan(state.GetNewestEpoch(), catalog.Selector{Tenant: testTenant, Times: model.AllTime})
		requireSuccess(t, err)
		measurement, err := NewMeter(Options{GetState: func() *catalog.State { return state }}).MeasureTenant(t.Context(), testTenant)
		requireSuccess(t, err)
		if expectedCount := []int{1, 1, 0}[index]; len(plan.Parts) != expectedCount || sumMeasurement(measurement) != int64(1000*expectedCount) {
			t.Errorf("step=%d has size_bytes=%d and part_count=%d, expected %d parts of 1000 bytes",
				index, sumMeasurement(measurement), len(plan.Parts), expectedCount)
		}
	}
}

// flushMinute returns a flushed part with one minute of fleet.
func flushMinute(t *testing.T, fleet *loadgen.Fleet, minuteIndex int) []part.MergeInput {
	start := time.Date(2027, time.January, 5, 10, minuteIndex, 0, 0, time.UTC).UnixNano()
	var mutex sync.Mutex
	var blocks []*block.Block
	builders := map[model.Signal]*block.Builder{}
	for _, signal := range model.Signals {
		builders[signal] = block.NewBuilder(testTenant, signal)
	}
	_, err := fleet.Generate(t.Context(), loadgen.GenerateOptions{Times: model.TimeRange{Start: start, End: start + int64(time.Minute)}},
		func(batch *loadgen.Batch) error {
			decoded, err := otlp.Decode(batch.Payload, otlp.Options{Tenant: testTenant, Signal: batch.Signal, Source: batch.Source})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				builders[batch.Signal].AppendRecords(decoded.Records, 1)
				decoded.Release()
			}
			return err
		})
	requireSuccess(t, err)
	for _, builder := range builders {
		blocks = append(blocks, builder.Snapshot())
	}
	return flushBlocks(t, blocks)
}

func flushBlocks(t *testing.T, blocks []*block.Block) []part.MergeInput {
	file, err := part.Encode(blocks, part.Options{})
	requireSuccess(t, err)
	reader, err := part.Open(t.Context(), part.MemorySource(file.Data), int64(len(file.Data)), file.TailBytes)
	requireSuccess(t, err)
	return []part.MergeInput{{Reader: reader}}
}

// compareServices returns the ascending relative errors of the services, and the share of all bytes that is attributed to
// another service.
func compareServices(actual *Measurement, expectedBytes map[string]float64) (relativeErrors []float64, wrongShare float64) {
	var expectedTotal float64
	for _, sizeBytes := range expectedBytes {
		expectedTotal += sizeBytes
	}
	actualTotal := float64(sumMeasurement(actual))
	for service, sizeBytes := range expectedBytes {
		actualShare, expectedShare := float64(actual.Services[service].Sum())/actualTotal, sizeBytes/expectedTotal
		relativeErrors, wrongShare = append(relativeErrors, math.Abs(actualShare/expectedShare-1)), wrongShare+math.Abs(actualShare-expectedShare)/2
	}
	slices.Sort(relativeErrors)
	return relativeErrors, wrongShare
}

func requireAccuracy(t *testing.T, name string, actual *Measurement, expectedBytes map[string]float64, maxWrongShare float64) {
	t.Helper()
	relativeErrors, wrongShare := compareServices(actual, expectedBytes)
	t.Logf("%s: error of a service: median=%.3f p90=%.3f max=%.3f; wrong_share=%.3f", name,
		relativeErrors[len(relativeErrors)/2], relativeErrors[len(relativeErrors)*9/10], slices.Max(relativeErrors), wrongShare)
	if wrongShare > maxWrongShare {
		t.Errorf("%s: wrong_share=%.3f, expected at most %.3f", name, wrongShare, maxWrongShare)
	}
}

// mergeAndCompare stores the merge of inputs, and adds to savedBytes by how much that shrinks without each service.
func (s *testStore) mergeAndCompare(t *testing.T, inputs []part.MergeInput, savedBytes map[string]float64) {
	merged := newTestStore()
	requireSuccess(t, part.Merge(t.Context(), inputs, part.MergeOptions{}, func(file part.File) error {
		return errors.Join(s.addFile(file), merged.addFile(file))
	}))
	for service := range merged.measureParts(t, defaultLimits).Services {
		others := newTestStore()
		isOther := func(_ string, _ model.Signal, name string) bool { return name != service }
		requireSuccess(t, part.Merge(t.Context(), inputs, part.MergeOptions{Select: isOther}, others.addFile))
		savedBytes[service] += float64(merged.sumBytes() - others.sumBytes())
	}
}

func TestUnlikeServicesDivideTheirBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawWords := func(wordCount int) string {
		var text strings.Builder
		for range wordCount {
			fmt.Fprintf(&text, "%x%s", random.Uint64()>>random.IntN(40), []string{" ", ", ", "/"}[random.IntN(3)])
		}
		return text.String()
	}
	var rows []blocktest.Row
	for index := range 500 {
		for service, row := range map[string]blocktest.Row{
			"short bodies":    {"body": fmt.Sprint("paid ", random.IntN(1e6))},
			"long bodies":     {"body": "request " + drawWords(100)},
			"repeated bodies": {"body": fmt.Sprint(strings.Repeat("at com.example.Ledger.post(Ledger.java:12)\n", 100), random.IntN(1e6))},
			"long attributes": {"body": "sent", "attr.payload": drawWords(30)},
			"identifiers":     {"body": fmt.Sprintf("order=%016x user=%016x", random.Uint64(), random.Uint64())},
		} {
			row["time"], row["service"] = int64(index)*int64(time.Millisecond)+random.Int64N(1e6), service
			rows = append(rows, row)
		}
	}
	store, savedBytes := newTestStore(), map[string]float64{}
	store.mergeAndCompare(t, flushBlocks(t, []*block.Block{blocktest.Build(testTenant, model.Logs, rows...)}), savedBytes)
	requireAccuracy(t, "one block", store.measureParts(t, defaultLimits), savedBytes, 0.05)
}

func TestBytesOfServicesMatchTheirFiles(t *testing.T) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 3, ServiceCount: *serviceCount, HostCount: 15 * *serviceCount})
	requireSuccess(t, err)
	store, savedBytes := newTestStore(), map[string]float64{}
	for minuteIndex := range *mergeCount {
		store.mergeAndCompare(t, flushMinute(t, fleet, minuteIndex), savedBytes)
	}
	measurement := store.measureParts(t, defaultLimits)
	if difference := sumMeasurement(measurement) - store.sumBytes(); max(difference, -difference) > model.SignalCount ||
		measurement.IsSampled || len(savedBytes) < *serviceCount {
		t.Errorf("bytes=%d is_sampled=%t service_count=%d, expected the %d of all files",
			sumMeasurement(measurement), measurement.IsSampled, len(savedBytes), store.sumBytes())
	}
	requireAccuracy(t, "all parts", measurement, savedBytes, 0.05)

	delete(store.files, store.entries[0].ID)
	if actual := store.measureParts(t, defaultLimits).Unattributed.Sum(); actual != store.entries[0].SizeBytes {
		t.Errorf("unattributed_bytes=%d, expected the %d of the unreadable part", actual, store.entries[0].SizeBytes)
	}
}

// TestSampleIsBoundedAndAccurate divides each merge into about 100 parts, as at the full load.
func TestSampleIsBoundedAndAccurate(t *testing.T) {
	const repeatCount = 400
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 4, ServiceCount: 5 * *serviceCount, HostCount: 15 * *serviceCount})
	requireSuccess(t, err)
	store := newTestStore()
	for minuteIndex := range *mergeCount {
		inputs := flushMinute(t, fleet, minuteIndex)
		requireSuccess(t, part.Merge(t.Context(), inputs, part.MergeOptions{TargetBytes: int64(*serviceCount) << 14}, store.addFile))
	}
	expectedBytes := map[string]float64{}
	for service, sizes := range store.measureParts(t, sampleLimits{partCount: math.MaxInt}).Services {
		expectedBytes[service] = float64(sizes.Sum())
	}
	originals := slices.Clone(store.entries)
	for range repeatCount - 1 {
		for _, entry := range originals {
			requireSuccess(t, store.addFile(part.File{Data: store.files[entry.ID], Segments: entry.Segments, Times: entry.Times, TailBytes: entry.TailBytes}))
		}
	}
	for _, name := range []string{"catalog", "manifest files"} {
		store.openCount.Store(0)
		measurement := store.measureParts(t, defaultLimits)
		if ratio := float64(sumMeasurement(measurement)) / float64(store.sumBytes()); math.Abs(ratio-1) > 1e-6 || !measurement.IsSampled ||
			store.openCount.Load() > int64(model.SignalCount*defaultLimits.partCount) {
			t.Errorf("%s: the total has ratio=%f to the files, is_sampled=%t, and open_count=%d", name, ratio, measurement.IsSampled, store.openCount.Load())
		}
		requireAccuracy(t, name, measurement, expectedBytes, 0.05)
		store.archiveParts(7*len(originals) + 3)
	}
}
