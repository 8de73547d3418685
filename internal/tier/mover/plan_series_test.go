package mover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/part"
)

// With seriesOptions, a part of flushMinute is not small, and no series merge starts before startSeriesMerges.
var seriesOptions = Options{TargetPartBytes: 32 << 10, MergeDelay: 4 * time.Minute}

const seriesServiceCount = 12

func newSeriesCluster(t *testing.T, version model.ClusterVersion) *testCluster {
	return newTestClusterAtVersion(t, version, seriesOptions, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
}

// flushMinute adds the incompressible metrics of a minute as a part of the first merge.
func (c *testCluster) flushMinute(start time.Time) {
	var rows []blocktest.Row
	for index := range seriesServiceCount * 120 {
		rows = append(rows, blocktest.Row{
			"service": fmt.Sprintf("service-%02d", index%seriesServiceCount), "name": fmt.Sprint("metric", index%5),
			"time": start.Add(time.Duration(index) * time.Millisecond), "value": rand.Float64(),
		})
	}
	c.flush(0, blocktest.Build("a", model.Metrics, rows...))
	c.compact()
}

// flushHours adds minSeriesDepth parts to each of hourCount hours from start.
func (c *testCluster) flushHours(start time.Time, hourCount int) {
	for hour := range hourCount {
		for minute := range minSeriesDepth {
			c.flushMinute(start.Add(time.Duration(hour)*time.Hour + time.Duration(minute)*time.Minute))
		}
	}
}

func (c *testCluster) startSeriesMerges() {
	c.waitForUploads()
	c.advanceTime(seriesSettleDelays * seriesOptions.MergeDelay)
}

func (c *testCluster) countPartsByLevel(start time.Time, duration time.Duration) map[uint8]int {
	counts := map[uint8]int{}
	for _, entry := range c.listLiveParts() {
		if entry.HasOnlyMergedMetrics() &&
			entry.Times.Overlaps(model.TimeRange{Start: start.UnixNano(), End: start.Add(duration).UnixNano()}) {
			counts[entry.Level]++
		}
	}
	return counts
}

func (c *testCluster) waitForLevel(start time.Time, duration time.Duration, level uint8) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the parts from start=%s have level=%d", start, level), func() bool {
		counts := c.countPartsByLevel(start, duration)
		return len(counts) == 1 && counts[level] > 0
	})
	c.advanceTime(0)
}

// countPlannedSeriesInputs returns the inputs of the jobs that one pass starts, and stops the movers.
func (c *testCluster) countPlannedSeriesInputs(behindNodes ...model.NodeID) int {
	ctx, setBehindNodes := c.startWithLoads()
	setBehindNodes(behindNodes...)
	c.advanceTime(seriesSettleDelays * seriesOptions.MergeDelay)
	return c.countStartedJobs(ctx, (*pass).planSeriesMerges)
}

var (
	seriesDay  = testStartTime.Truncate(day).Add(-6 * day)
	seriesHour = testStartTime.Truncate(time.Hour).Add(-4 * time.Hour)
)

func TestMetricsAreMergedByHourAndByDayUnderAPin(t *testing.T) {
	c, newHour := newSeriesCluster(t, model.MaxClusterVersion), testStartTime.Add(-time.Hour)
	c.flushHours(seriesDay, 2)
	c.flushMinute(seriesHour.Add(30 * time.Minute))
	pinnedEpoch, pinnedRows := c.pin(2*time.Hour), slices.Clone(c.expectedRows)
	c.flushHours(seriesDay.Add(2*time.Hour), 3)
	c.flushHours(seriesHour, 1)
	c.flushHours(newHour, 1)
	c.startSeriesMerges()
	c.waitForLevel(seriesDay, day, catalog.DayLevel)
	c.waitForLevel(seriesHour, time.Hour, catalog.HourLevel)
	c.waitForUploads()
	c.advanceTime(2 * catalog.RecentEpochLifetime)
	c.waitForAllParts("the pin retains no input", func(entry *catalog.Part) bool { return !entry.IsMerged })
	c.verifyNewestRows(c.nodes[1])
	c.verifyRows(c.nodes[2], pinnedEpoch, pinnedRows)
	if counts := c.countPartsByLevel(newHour, time.Hour); counts[1] != minSeriesDepth {
		t.Errorf("the last hour has parts_by_level=%v, expected %d of level 1", counts, minSeriesDepth)
	}
	dayParts := slices.DeleteFunc(c.listLiveParts(), func(entry *catalog.Part) bool {
		return entry.Level != catalog.DayLevel
	})
	if depth := computeDepth(dayParts); depth != 1 || len(dayParts) < 3 {
		t.Errorf("part_count=%d with depth=%d, expected several parts with distinct services", len(dayParts), depth)
	}
	if count := c.countPlannedSeriesInputs(); count != 0 {
		t.Errorf("input_count=%d after all merges, expected 0", count)
	}
}

func TestSeriesMergesWaitForSpareCapacityAndTheUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		version       model.ClusterVersion
		behindNodes   []model.NodeID
		expectedCount int
	}{
		"idle":        {model.MaxClusterVersion, nil, minSeriesDepth},
		"catching up": {model.MaxClusterVersion, []model.NodeID{2, 3}, 0},
		"0.6.0":       {model.Version060, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSeriesCluster(t, test.version)
			c.flushHours(seriesHour, 1)
			c.waitForUploads()
			if count := c.countPlannedSeriesInputs(test.behindNodes...); count != test.expectedCount {
				t.Errorf("input_count=%d, expected %d", count, test.expectedCount)
			}
		})
	}
}

func TestSeriesMergesWaitForTheEndOfAnOutageOfTheBucket(t *testing.T) {
	c := newSeriesCluster(t, model.MaxClusterVersion)
	c.flushHours(seriesHour, 1)
	c.waitForUploads()
	c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
	c.flushMinute(c.getTime())
	if count := c.countPlannedSeriesInputs(); count != 0 {
		t.Errorf("input_count=%d, expected 0", count)
	}
}

func TestSeriesMergesKeepLaterRowsOutOfTheRestorePoint(t *testing.T) {
	c := newSeriesCluster(t, model.MaxClusterVersion)
	c.flushHours(seriesHour, 1)
	expectedRowCount := int64(len(c.expectedRows))
	c.mustCommit(catalog.Command{RestorePoint: &catalog.RestorePointCommand{Begins: true}})
	c.advanceTime(0)
	backup := catalog.RestorePointCommand{BackedUpEpoch: c.state.GetRestorePoint().Epoch}
	c.mustCommit(catalog.Command{RestorePoint: &backup})
	c.flushHours(seriesHour.Add(30*time.Minute), 1)
	c.startSeriesMerges()
	c.waitForLevel(seriesHour, time.Hour, catalog.HourLevel)
	var rowCount int64
	for _, entry := range c.state.ListBackup().Parts {
		rowCount += entry.Segments[0].RowCount
	}
	if rowCount != expectedRowCount {
		t.Errorf("the restore point has row_count=%d, expected %d", rowCount, expectedRowCount)
	}
}

func TestSeriesMergesDelayNoExpiry(t *testing.T) {
	const retention = 3 * time.Hour
	c := newSeriesCluster(t, model.MaxClusterVersion)
	c.setRetention(map[string]time.Duration{"a": retention})
	start := testStartTime.Truncate(time.Hour).Add(-2 * time.Hour)
	for index := range minSeriesDepth {
		c.flushMinute(start.Add(time.Duration(index) * 15 * time.Minute))
	}
	c.waitForUploads()
	for c.getTime().Before(start.Add(retention + 10*time.Minute)) { // The hour has then reached minSeriesAge.
		c.advanceTime(5 * time.Minute)
	}
	c.waitUntil("only the first part has expired", func() bool {
		counts := c.countPartsByLevel(start, time.Hour)
		return len(counts) == 1 && counts[1] == minSeriesDepth-1
	})
	if policy := c.nodes[0].getAgePolicy(); policy.isSeriesWindowDue("a", hourStage.getWindow(start.UnixNano())) ||
		!policy.isSeriesWindowDue("b", hourStage.getWindow(start.Add(-time.Hour).UnixNano())) {
		t.Errorf("policy=%+v, expected merges by hour only without retention=%s", policy, retention)
	}
}

func TestArchivedMetricsReturnForTheirSeriesMerges(t *testing.T) {
	c, start := newSeriesCluster(t, model.Version060), seriesDay.Add(-30*day)
	listings := map[int64][]catalog.Part{} // By the start of the day.
	c.listManifestParts = func(_ context.Context, manifest *catalog.Part) ([]catalog.Part, error) {
		return listings[dayStage.getWindow(manifest.Times.Start).Start], nil
	}
	c.flushHours(start, minSeriesDepth)
	c.flushMinute(start.Add(day)) // This day needs no merge.
	c.waitUntilOnlyLiveCopiesRemain()
	c.advanceTime(2 * catalog.RecentEpochLifetime)
	for _, entry := range c.listLiveParts() {
		dayStart := dayStage.getWindow(entry.Times.Start).Start
		listings[dayStart] = append(listings[dayStart], *entry)
	}
	for _, parts := range listings {
		data, segment := []byte("manifest"), parts[0].Segments[0]
		segment.RowCount *= int64(len(parts))
		manifest, err := c.nodes[0].store.PutPart(t.Context(),
			part.File{Data: data, Checksum: xxh3.Hash(data), Segments: []model.Segment{segment}}, model.Cold)
		requireSuccess(t, err)
		c.mustCommit(catalog.Command{Archive: &catalog.ArchiveCommand{Inputs: parts, Manifest: manifest}})
	}
	c.mustCommit(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	c.waitUntil("the first day has returned", func() bool { return len(c.countPartsByLevel(start, day)) > 0 })
	c.startSeriesMerges()
	c.waitForLevel(start, day, catalog.DayLevel)
	c.verifyRows(c.nodes[1], c.state.GetNewestEpoch(), c.expectedRows[:len(c.expectedRows)-seriesServiceCount*120])
	if counts := c.countPartsByLevel(start.Add(day), day); len(counts) > 0 {
		t.Errorf("the second day has parts_by_level=%v, expected it to stay archived", counts)
	}
	if count := c.sumCounters(func(m *metrics) prometheus.Counter {
		return m.failedJobs.WithLabelValues(string(reasonUnarchive))
	}); count != 0 {
		t.Errorf("failed_job_count=%v, expected 0", count)
	}
}

// buildSeriesGroup returns sliceCount consecutive times of a window, each as columnCount parts of 100 MiB with
// random boundaries between their services.
func buildSeriesGroup(stage seriesStage, sliceCount, columnCount int) *seriesGroup {
	group, random := &seriesGroup{stage: stage}, rand.New(rand.NewPCG(1, 2))
	group.window = stage.getWindow(seriesDay.UnixNano())
	sliceNanos := int64(stage.duration) / int64(sliceCount)
	for slice := range int64(sliceCount) {
		times := model.TimeRange{Start: group.window.Start + slice*sliceNanos,
			End: group.window.Start + (slice+1)*sliceNanos}
		for column, first := 0, 0; column < columnCount; column++ {
			end := (column+1)*100 - random.IntN(50)
			group.parts = append(group.parts, &catalog.Part{
				ID: model.PartID(len(group.parts)), Times: times, SizeBytes: 100 << 20,
				Segments: []model.Segment{
					{FirstService: fmt.Sprintf("%06d", first), LastService: fmt.Sprintf("%06d", end-1)},
				},
			})
			first = end
		}
	}
	return group
}

func TestJobsOfTheFullLoadAreBoundedAndLeaveFewPartsPerService(t *testing.T) {
	const maxCostBytes = 18 << 30 // Of 24 nodes.
	for _, test := range []struct {
		stage                                   seriesStage
		sliceCount, columnCount, maxJobsPerName int
	}{{hourStage, 95, 3, 2}, {hourStage, 950, 3, 16}, {dayStage, 48, 64, 2}, {dayStage, 384, 80, 16}} {
		group, jobsByService := buildSeriesGroup(test.stage, test.sliceCount, test.columnCount), map[string]int{}
		for len(group.parts) > 0 {
			inputs := group.selectInputs(maxCostBytes)
			if costBytes := computeCost(inputs...); costBytes > maxCostBytes+100<<20 || len(inputs) == 0 {
				t.Fatalf("test=%+v: a job has cost_bytes=%d, expected at most %d", test, costBytes, maxCostBytes)
			}
			for number := 0; number < test.columnCount*100-50; number += 37 {
				service := fmt.Sprintf("%06d", number)
				if slices.ContainsFunc(inputs, func(entry *catalog.Part) bool {
					return entry.Segments[0].FirstService <= service && service <= entry.Segments[0].LastService
				}) {
					jobsByService[service]++
				}
			}
			group.parts = slices.DeleteFunc(group.parts, func(entry *catalog.Part) bool {
				return slices.Contains(inputs, entry)
			})
		}
		for service, jobCount := range jobsByService {
			if jobCount > test.maxJobsPerName {
				t.Fatalf("test=%+v: service=%s is in job_count=%d", test, service, jobCount)
			}
		}
	}
}

func TestSeriesTasksAreBoundedWhateverTheSizeOfAService(t *testing.T) {
	p := &planner{Mover: &Mover{options: Options{TargetPartBytes: 128 << 20, MemoryBytes: 12 << 30}}}
	small, large := rowKey{Service: "a"}, rowKey{Service: "b"}
	inputs := make([]seriesInput, 3*maxRewriteInputs)
	for index := range inputs {
		inputs[index] = seriesInput{&catalog.Part{}, map[rowKey]float64{small: 1 << 10, large: 64 << 20}}
	}
	ranges := divideKeys(inputs, float64(p.getTaskBytes()))
	if len(ranges) != 2 {
		t.Fatalf("ranges=%v, expected one for each service", ranges)
	}
	for index, expectedMaxCount := range []int{maxRewriteInputs, 5} {
		lists := p.divideByTime(inputs, ranges[index])
		if len(lists[0]) != expectedMaxCount || len(slices.Concat(lists...)) != len(inputs) {
			t.Errorf("keys=%v have task_count=%d with input_count=%d, expected %d inputs each, and all once",
				ranges[index], len(lists), len(lists[0]), expectedMaxCount)
		}
	}
}
