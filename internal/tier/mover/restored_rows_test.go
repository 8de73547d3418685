package mover

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/waittest"
)

// restorePoints returns a cluster with one restored part for each of hosts, and the time of their points.
func restorePoints(t *testing.T, hosts ...string) (*testCluster, time.Time) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	pointTime := time.Unix(0, c.buildBlock("a", 20*day, 1).GetTimes()[0])
	for _, host := range hosts {
		c.flush(0, decodePoints(t, host, pointTime, 10))
		c.compact()
		c.waitUntilOnlyLiveCopiesRemain()
		resumePlanner := c.suspendPlanner()
		c.listLiveParts()[len(c.listLiveParts())-1].Level = catalog.FinalLevel // As after a restore.
		resumePlanner()
	}
	for _, node := range c.nodes {
		node.stopMover()
	}
	if parts := c.listLiveParts(); len(parts) != len(hosts) {
		t.Fatalf("parts=%v, expected %d", listPartIDs(parts), len(hosts))
	}
	return c, pointTime
}

// countRestoredRows searches on the first node for the point of host.
func (c *testCluster) countRestoredRows(host string, pointTime time.Time) (int, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	rows, err := c.nodes[0].store.FindStoredRows(ctx, decodePoints(c.t, host, pointTime, 10),
		tier.RowQuery{IsRestored: true})
	return len(rows), err
}

// requireRefusal expects that the search for the point of host names the step that accepts a loss.
func (c *testCluster) requireRefusal(host string, pointTime time.Time) {
	c.t.Helper()
	count, err := c.countRestoredRows(host, pointTime)
	if !model.HasCode(err, model.CodeUnavailable) || !strings.Contains(err.Error(), "accept-missing-objects") {
		c.t.Errorf("host=%s has row_count=%d error=%v, expected code=%s", host, count, err, model.CodeUnavailable)
	}
}

func (c *testCluster) requireAbsence(host string, pointTime time.Time) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, waitTimeout, func() error {
		count, err := c.countRestoredRows(host, pointTime)
		if count != 0 {
			c.t.Errorf("host=%s has row_count=%d error=%v, expected 0", host, count, err)
		}
		return err
	})
}

func TestDamagedObjectStopsOnlyItsBatchesUntilItsLossIsAccepted(t *testing.T) {
	for name, damageObject := range map[string]func(path string, sizeBytes int64) error{
		"corrupt":   func(path string, sizeBytes int64) error { return os.WriteFile(path, make([]byte, sizeBytes), 0o600) },
		"truncated": func(path string, sizeBytes int64) error { return os.Truncate(path, sizeBytes-1) },
		"missing":   func(path string, _ int64) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			c, pointTime := restorePoints(t, "first", "second")
			path := c.getObjectPath(c.listLiveParts()[0])
			info, err := os.Stat(path)
			requireSuccess(t, err)
			requireSuccess(t, damageObject(path, info.Size()))
			for _, node := range c.nodes { // Each node has its own cache.
				rows, err := node.store.FindStoredRows(t.Context(), decodePoints(t, "second", pointTime, 10),
					tier.RowQuery{IsRestored: true})
				if err != nil || len(rows) != 1 {
					t.Errorf("the intact object has row_count=%d error=%v, expected 1", len(rows), err)
				}
			}
			time.Sleep(c.objects.GetRetryTimeout()) // No timeout makes it lost.
			c.requireRefusal("first", pointTime)
			if count, err := c.countRestoredRows("new", pointTime.Add(time.Nanosecond)); err != nil || count != 0 {
				t.Errorf("a point of another time has row_count=%d error=%v, expected 0", count, err)
			}
			c.acceptLoss(c.listLiveParts()[0])
			c.requireAbsence("first", pointTime)
			c.requireAbsence("new", pointTime)
		})
	}
}

func TestRestoredObjectThatAppearsHasItsRows(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	path := c.getObjectPath(c.listLiveParts()[0])
	for range 2 { // Each absence has its own timeout.
		requireSuccess(t, os.Rename(path, path+".hidden"))
		if _, err := c.countRestoredRows("host", pointTime); !model.HasCode(err, model.CodeUnavailable) {
			t.Fatalf("the first search has error=%v, expected code=%s", err, model.CodeUnavailable)
		}
		time.Sleep(c.objects.GetRetryTimeout())
		requireSuccess(t, os.Rename(path+".hidden", path))
		if count, err := c.countRestoredRows("host", pointTime); err != nil || count != 1 {
			t.Fatalf("row_count=%d error=%v, expected 1", count, err)
		}
	}
}

func TestLocationWithoutTheClustersMarkerLosesNoRestoredRows(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	partKey := bucket.GetObjectKey(c.listLiveParts()[0].Locations[0].Copy)
	for _, key := range append(c.nodes[0].bucket.ListMarkerKeys(), partKey) {
		c.setObject(key, false)
	}
	for _, delay := range []time.Duration{0, c.objects.GetRetryTimeout()} {
		time.Sleep(delay)
		if _, err := c.countRestoredRows("host", pointTime); err == nil || !strings.Contains(err.Error(), "object_store.url") {
			t.Fatalf("error=%v after delay=%s, expected one that names object_store.url", err, delay)
		}
	}
}

func TestDamagedManifestFileHidesNoOtherRestoredRows(t *testing.T) {
	c, pointTime := restorePoints(t, "first", "second")
	c.listManifestParts = func(context.Context, *catalog.Part) ([]catalog.Part, error) {
		return nil, model.Errorf(model.CodeCorrupt, "the manifest file is corrupt")
	}
	archivedPart := *c.listLiveParts()[0]
	c.advanceTime(2 * catalog.RecentEpochLifetime)
	locations, err := c.nodes[0].store.Put(t.Context(), []byte("manifest"), model.Cold)
	requireSuccess(t, err)
	c.mustCommit(catalog.Command{Archive: &catalog.ArchiveCommand{
		Inputs: []catalog.Part{archivedPart}, Manifest: catalog.Part{Segments: archivedPart.Segments, Locations: locations},
	}})
	for _, isMissing := range []bool{false, true} {
		c.setObject(bucket.GetObjectKey(locations[0].Copy), !isMissing)
		if count, err := c.countRestoredRows("second", pointTime); err != nil || count != 1 {
			t.Errorf("is_missing=%t: row_count=%d error=%v, expected 1", isMissing, count, err)
		}
		c.requireRefusal("first", pointTime)
	}
	c.acceptLoss()
	c.requireAbsence("first", pointTime)
}

func TestRowsThatRelease030HasRestoredAreFound(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	c.listLiveParts()[0].Level = 1 // That release keeps the level that the part had in the backup.
	count, violation := c.countRestoredRows("host", pointTime)
	requireSuccess(t, violation)
	if count != 1 {
		violation = fmt.Errorf("row_count=%d, expected 1", count)
	}
	knownbugtest.ExpectFailure(t, "restore_by_0_3_0_recognizes_no_resend", violation)
}

// Such a record can be from a fast clock, or have no time of its own.
func TestBatchWithARecordFromAfterTheRestoreCanBeAResend(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	c.mustCommit(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2}})
	restoreTime := c.getTime()
	c.advanceTime(time.Hour)
	times := model.TimeRange{Start: pointTime.UnixNano(), End: restoreTime.Add(10 * time.Minute).UnixNano()}
	if !c.nodes[0].store.CanHaveRestoredRows("a", model.Metrics, times) {
		t.Errorf("a batch with times=%v is not searched for, although its first row is restored", times)
	}
}

func TestRowsOfAnImportedFlushAreRestoredBeforeAndAfterItsMerge(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	pointTime := time.Unix(0, c.buildBlock("a", 0, 1).GetTimes()[0])
	file, err := part.Encode([]*block.Block{decodePoints(t, "restored", pointTime, 10)}, part.Options{})
	requireSuccess(t, err)
	imported, err := c.nodes[0].store.PutPart(t.Context(), file, model.Cold)
	requireSuccess(t, err)
	imported.ID, imported.Kind, imported.Times = 1, catalog.Flushed, file.Times
	c.mustCommit(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2, Parts: []catalog.Part{imported}}})
	for range 2 {
		if count, err := c.countRestoredRows("restored", pointTime); err != nil || count != 1 {
			t.Errorf("row_count=%d error=%v in parts=%v, expected 1", count, err, listPartIDs(c.listLiveParts()))
		}
		c.advanceTime(0)
		c.compact()
	}
	c.flush(0, decodePoints(t, "own", pointTime, 10))
	c.compact()
	if count, err := c.countRestoredRows("own", pointTime); err != nil || count != 0 {
		t.Errorf("a row of this cluster has row_count=%d error=%v, expected 0", count, err)
	}
}

func (c *testCluster) zeroObject(entry *catalog.Part) {
	requireSuccess(c.t, c.objects.Put(c.t.Context(), bucket.GetObjectKey(entry.Locations[0].Copy), make([]byte, entry.SizeBytes)))
}

func TestUnrecognizedRowIsMissingOnlyBesideDamage(t *testing.T) {
	for name, removesObject := range map[string]bool{"corrupt": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			c, pointTime := restorePoints(t, "host")
			entry, store := c.listLiveParts()[0], c.nodes[0].store
			requireCount := func(expected int) {
				waittest.WaitForSuccess(t, waitTimeout, func() error {
					rows, err := store.FindStoredRows(t.Context(), decodePoints(t, "host", pointTime, 20),
						tier.RowQuery{ChecksOnlyDamage: true})
					if err == nil && len(rows) != expected {
						t.Errorf("stored_count=%d, expected %d", len(rows), expected)
					}
					return err
				})
			}
			requireCount(1)
			if store.ClearCaches(); !removesObject {
				c.zeroObject(entry)
				if _, err := store.FindStoredRows(t.Context(), decodePoints(t, "host", pointTime, 20),
					tier.RowQuery{ChecksOnlyDamage: true}); !model.HasCode(err, model.CodeUnavailable) {
					t.Errorf("error=%v, expected code=%s", err, model.CodeUnavailable)
				}
			}
			c.acceptLoss(entry)
			requireCount(0)
		})
	}
}

func TestRowsAreFoundAfterARuleHasMaskedTheirService(t *testing.T) {
	const mask, otherMask = "[REDACTED:aaaaaaaaaaaaaaaa]", "[REDACTED:bbbbbbbbbbbbbbbb]"
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.mustCommit(catalog.Command{SetRedaction: &catalog.SetRedactionCommand{
		Tenant: "a", Rules: []redact.Rule{{Pattern: "checkout"}}, Key: make([]byte, 32),
	}})
	for index, testCase := range []struct {
		storedService, resentService string
		expectedCount                int
	}{
		{"checkout", mask, 1},
		{mask, "checkout", 1},
		{"eu-" + mask, "eu-checkout", 1},
		{"eu-" + mask, "us-checkout", 0},
		{mask, otherMask, 0},
		{"checkout", "billing", 0},
	} {
		buildRows := func(service string) *block.Block {
			return blocktest.Build("a", model.Logs,
				blocktest.Row{"time": testStartTime.Add(time.Duration(index)), "service": service, "body": "paid"})
		}
		c.flush(0, buildRows(testCase.storedService))
		count, err := countStoredRows(t, c.nodes[0].store, buildRows(testCase.resentService), 0)
		if err != nil || count != testCase.expectedCount {
			t.Errorf("%+v: row_count=%d error=%v", testCase, count, err)
		}
	}
}

func TestArchivedRowsOfAnEarlierClusterPrecedeEveryEpoch(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	archivedPart, store := *c.listLiveParts()[0], c.nodes[0].store
	c.listManifestParts = func(context.Context, *catalog.Part) ([]catalog.Part, error) {
		listedPart := archivedPart
		listedPart.Visibility = catalog.Visibility{FirstRowEpoch: 1 << 40, AllRowsEpoch: 1 << 40}
		return []catalog.Part{listedPart}, nil
	}
	c.advanceTime(2 * catalog.RecentEpochLifetime)
	manifest := []byte("manifest")
	locations, err := store.Put(t.Context(), manifest, model.Cold)
	requireSuccess(t, err)
	c.mustCommit(catalog.Command{Archive: &catalog.ArchiveCommand{Inputs: []catalog.Part{archivedPart}, Manifest: catalog.Part{
		Segments: archivedPart.Segments, Locations: locations, SizeBytes: int64(len(manifest)),
	}}})
	c.mustCommit(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2}})
	for _, expectedCount := range []int{1, 0} {
		for _, checksOnlyDamage := range []bool{false, true} {
			query := tier.RowQuery{LastEpoch: c.state.GetNewestEpoch().Number, ChecksOnlyDamage: checksOnlyDamage}
			if rows, err := store.FindStoredRows(t.Context(), decodePoints(t, "host", pointTime, 10), query); len(rows) !=
				expectedCount || model.HasCode(err, model.CodeUnavailable) != (expectedCount == 0) {
				t.Errorf("%+v: stored_count=%d error=%v, expected %d", query, len(rows), err, expectedCount)
			}
		}
		c.zeroObject(&archivedPart)
		store.ClearCaches()
	}
}

func TestPointOfARuleEqualsThatOfARestoredErasure(t *testing.T) {
	decodePoint := func(hash string) *block.Block {
		attributes := fmt.Sprintf(`"attributes":[{"key":"user","value":{"stringValue":"[REDACTED:%s]"}}]`, hash)
		payload, err := otlp.ConvertJSON(model.Metrics, fmt.Appendf(nil, `{"resourceMetrics":[{"resource":{%s},"scopeMetrics":`+
			`[{"metrics":[{"name":"a","gauge":{"dataPoints":[{%[1]s,"timeUnixNano":"%d","asInt":1}]}}]}]}]}`,
			attributes, testStartTime.UnixNano()))
		requireSuccess(t, err)
		batch, err := otlp.Decode(payload, otlp.Options{Tenant: "a", Signal: model.Metrics})
		requireSuccess(t, err)
		return batch.Records.ToBlock()
	}
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, decodePoint("aaaaaaaaaaaaaaaa"))
	for expectedCount, erasedTimes := range []catalog.ErasedTimes{nil, {"a": model.AllTime}} {
		c.mustCommit(catalog.Command{Import: &catalog.ImportCommand{
			SourceCluster: uint64(2 + expectedCount),
			Metadata:      &catalog.BackupMetadata{ErasedTimes: erasedTimes, HasErasedTimes: true},
		}})
		count, err := countStoredRows(t, c.nodes[0].store, decodePoint("bbbbbbbbbbbbbbbb"), 0)
		if err != nil || count != expectedCount {
			t.Errorf("erased_times=%v: row_count=%d error=%v, expected %d", erasedTimes, count, err, expectedCount)
		}
	}
}
