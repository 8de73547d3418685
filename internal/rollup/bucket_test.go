package rollup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore/objstoretest"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func (c *testCluster) UpdateRollups(_ context.Context, command catalog.RollupsCommand) error {
	c.applyCommand(catalog.Command{Rollups: &command})
	return nil
}

func uploadCheckpoint(store *Store, ctx context.Context) error { //nolint:revive // The signature is that of runOnAll.
	return errors.Join(store.writeCheckpoint(ctx), store.uploads.uploadCheckpoint(ctx))
}

// deleteAllRollups restarts each store with an empty directory.
func (c *testCluster) deleteAllRollups() {
	for _, store := range c.stores {
		c.requireSuccess(os.RemoveAll(store.options.Directory))
	}
	c.restartAll()
	c.sealEpoch()
	c.runOnAll((*Store).updateReplicas)
}

// newClusterWithUploads returns a cluster whose replicas have uploaded all rows.
func newClusterWithUploads(t *testing.T, nodeCount int) *testCluster {
	c := newTestCluster(t, nodeCount)
	for range 4 {
		c.ingestInOrder(15)
		c.runOnAll(uploadCheckpoint)
	}
	c.flushAndMerge()
	c.completeAll()
	return c
}

func TestReadAfterTheLossOfAllReplicasNeedsNoRows(t *testing.T) {
	c := newClusterWithUploads(t, 3)
	c.deleteAllRollups()
	c.verifyStoredReads()
}

func TestOnlyTheRowsAfterTheUploadRemainGaps(t *testing.T) {
	c := newClusterWithUploads(t, 2)
	c.nowNanos += 3 * summary.HourNanos
	tailStartNanos := model.FloorTime(c.nowNanos, summary.HourNanos)
	c.ingestInOrder(5)
	c.deleteAllRollups()
	c.requireSuccess(c.stores[0].rebuildGaps(t.Context(), false))
	if rebuiltBytes := testutil.ToFloat64(c.stores[0].metrics.rebuiltBytes); rebuiltBytes > 0 {
		t.Errorf("rebuilt_bytes=%v before the download, expected 0", rebuiltBytes)
	}
	c.requireSuccess(c.stores[0].downloadInBackground(t.Context()))
	for _, r := range c.stores[0].listReplicas() {
		gaps := r.getNewestView().gaps
		isOld := func(gap *segment.Region) bool { return gap.Times.GetBounds().Start < tailStartNanos }
		if len(gaps) == 0 || slices.ContainsFunc(gaps, isOld) {
			t.Fatalf("partition=%d has gap_count=%d, expected gaps only after the upload", r.partition, len(gaps))
		}
	}
}

func TestUploadsOfEmptyReplicasKeepTheEarlierOnes(t *testing.T) {
	c := newClusterWithUploads(t, 2)
	c.deleteAllRollups()
	c.bucket.IsDown.Store(true)
	if c.stores[0].downloadInBackground(t.Context()) == nil {
		t.Fatal("the download succeeded without the bucket")
	}
	c.bucket.IsDown.Store(false)
	c.sealEpochAfter(time.Second)
	c.runOnAll((*Store).followEpochs)
	c.runOnAll(uploadCheckpoint)
	c.setOpenHook(func() error { return errors.New("a rebuild has read rows") })
	c.completeAll()
	c.requireNoGaps()
}

func TestRestartUploadsNoFileAgain(t *testing.T) {
	c := newClusterWithUploads(t, 1)
	isManifest := func(key string) bool { return strings.HasSuffix(key, ".manifest") }
	expected := slices.DeleteFunc(c.bucket.ListKeys(), isManifest)
	c.restartAll()
	c.completeAll()
	if actual := slices.DeleteFunc(c.bucket.ListKeys(), isManifest); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("packs=%v, expected %v", actual, expected)
	}
}

func TestLostPacksAreUploadedAgain(t *testing.T) {
	c := newClusterWithUploads(t, 1)
	c.bucket.Objects.Clear()
	for c.state.GetLeaseTime() < 2*maxListingDelay {
		c.sealEpochAfter(time.Minute)
	}
	c.completeAll()
	c.completeAll()
	c.deleteAllRollups()
	c.verifyStoredReads()
}

func TestNoObjectOutlastsItsRows(t *testing.T) {
	c := newClusterWithUploads(t, 3)
	c.ingestInOrder(5)
	c.bucket.IsDown.Store(true)
	if uploadCheckpoint(c.stores[0], t.Context()) == nil {
		t.Fatal("the upload succeeded without the bucket")
	}
	c.bucket.IsDown.Store(false)
	c.bucket.IsListingBehind.Store(true)
	c.completeAll()
	c.bucket.IsListingBehind.Store(false)
	const restoredClusterID = 7
	c.bucket.Objects.Store(fmt.Sprintf(clusterPrefixFormat+"1/1.pack", restoredClusterID), []byte{0})
	c.applyCommand(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: restoredClusterID}})
	c.downNodes[3] = true
	c.flushAndMerge()
	for c.state.GetLeaseTime() <= maxNodeAbsence {
		c.sealEpochAfter(time.Hour)
	}
	c.expireParts(func(*catalog.Part) bool { return true })
	c.completeAll()
	c.completeAll()
	expected := []string{c.stores[0].uploads.lastEntry.Key, c.stores[1].uploads.lastEntry.Key}
	if actual := c.bucket.ListKeys(); !slices.Equal(actual, expected) {
		t.Errorf("keys=%v, expected only the manifests %v", actual, expected)
	}
}

func TestResultsDoNotDependOnTheBucket(t *testing.T) {
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, random := newClusterWithUploads(t, 1+int(seed%3)), rand.New(rand.NewPCG(seed, 1))
			epochs := []*catalog.Epoch{c.sealEpoch()}
			var background sync.WaitGroup // Its tasks overlap the following steps, and fail while the bucket is down.
			defer background.Wait()
			for range 300 {
				switch store, choice := c.stores[random.IntN(len(c.stores))], random.IntN(100); {
				case choice < 35:
					c.nowNanos += random.Int64N(int64(40 * time.Second))
					delayNanos := int64(choice/33) * random.Int64N(int64(30*time.Minute))
					c.appendBatch(random.IntN(testShardCount), generateBatch(random, c.nowNanos-delayNanos))
				case choice < 50:
					epochs = append(epochs, c.sealEpoch())
					c.runOnAll((*Store).followEpochs)
				case choice < 58:
					c.flushAndMerge()
				case choice < 59:
					c.expireParts(func(entry *catalog.Part) bool { return entry.Times.End < c.nowNanos-int64(25*time.Minute) })
				case choice < 68:
					background.Go(func() { _ = uploadCheckpoint(store, t.Context()) })
				case choice < 73:
					background.Go(func() { _ = store.downloadInBackground(t.Context()) })
				case choice < 76:
					background.Go(func() { _ = store.rebuildGaps(t.Context(), choice%2 == 0) })
				case choice < 80:
					background.Wait()
					c.deleteAllRollups()
					epochs = append(epochs, c.sealEpoch())
				case choice < 81:
					background.Wait()
					c.bucket.DamageObject(random)
					c.damageFile(random, store)
				case choice < 85:
					c.bucket.IsDown.Store(choice == 81)
				default:
					epoch := epochs[max(len(epochs)-1-random.IntN(1<<random.IntN(4)), 0)]
					snapshot := catalog.Snapshot{Tenant: testTenants[random.IntN(4)/3], Epoch: epoch}
					c.verifyRead(store, snapshot, generateRequest(random, c.nowNanos))
					c.verifyCount(random, store, snapshot)
				}
			}
		})
	}
}

func TestEarlierSnapshotNeedsNoRowsAfterADownload(t *testing.T) {
	c := newClusterWithUploads(t, 2)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	c.deleteAllRollups()
	grid := summary.NewGrid(model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos}, summary.MinuteNanos)
	c.verifyRead(c.stores[0], snapshot,
		Request{Partitions: ListPartitions(), Grids: summary.Grids{grid}, Tables: summary.Health})
	for _, store := range c.stores {
		if scanCount := store.scans.GetStatistics().MissCount; scanCount > 0 {
			t.Errorf("node=%s has scan_count=%d, expected 0", store.self.ID, scanCount)
		}
	}
}

func TestLateRecordDoesNotExtendTheGapToItsAge(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		for _, losesFiles := range []bool{false, true} {
			c := newClusterWithUploads(t, 1)
			history := model.TimeRange{Start: c.nowNanos - summary.HourNanos, End: c.nowNanos + dayNanos}
			c.nowNanos += 2 * dayNanos
			c.appendLogs(c.nowNanos-4*dayNanos, c.nowNanos)
			c.sealEpochAfter(2 * catalog.RecentEpochLifetime)
			if isFlushed {
				c.flushShard(0)
			}
			if losesFiles {
				c.deleteAllRollups()
				c.runOnAll((*Store).downloadInBackground)
			} else {
				c.restartAll()
				c.runOnAll((*Store).updateReplicas)
			}
			gaps := c.stores[0].replicas[GetPartition(testTenants[0], "api")].Load().getNewestView().gaps
			if len(gaps) == 0 || slices.ContainsFunc(gaps, func(gap *segment.Region) bool { return gap.Times.Overlaps(history) }) {
				t.Errorf("is_flushed=%t loses_files=%t: expected gaps only at the two records", isFlushed, losesFiles)
			}
		}
	}
}

func TestThirdNodeDownloadsAPartitionWhoseReplicasAreDown(t *testing.T) {
	c := newClusterWithUploads(t, 3)
	for _, store := range c.stores[1:] {
		c.downNodes[store.self.ID] = false
		c.requireSuccess(store.options.Transport.Close())
	}
	c.sealEpoch()
	c.updateOwners()
	c.verifyStoredReads()
}

// countingBucket counts the reads of each object.
type countingBucket struct {
	*objstoretest.Bucket
	mutex      sync.Mutex
	readCounts map[string]int // By key.
}

func (b *countingBucket) ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readCounts[key]++
	return b.Bucket.ReadRange(ctx, key, offset, length)
}

func TestDownloadReadsAManifestOnceEvenIfNoCacheHoldsIt(t *testing.T) {
	c := newClusterWithUploads(t, 3)
	bucket, options := &countingBucket{Bucket: &c.bucket, readCounts: map[string]int{}}, c.stores[0].options
	options.Bucket = bucket
	c.startStore(0, options)
	c.deleteAllRollups()
	store := c.stores[0]
	clear(bucket.readCounts)
	pass := &download{
		downloader: &downloader{
			replicaSet: store.replicaSet,
			manifests:  cache.New[string, *uploadedManifest](1),
		},
		cells: demand{times: segment.TimeSet{model.AllTime}},
	}
	c.requireSuccess(pass.fillReplicas(t.Context(), store.listCurrentReplicas()))
	var readCounts []int
	for _, entry := range c.state.ListRollupManifests() {
		readCounts = append(readCounts, bucket.readCounts[entry.Key])
	}
	if slices.Max(readCounts) != 1 {
		t.Errorf("manifest read_counts=%v, expected at most one each", readCounts)
	}
	c.verifyStoredReads()
}

func TestManifestWithoutNeededCellsIsNotReadAgain(t *testing.T) {
	c := newClusterWithUploads(t, 3)
	c.ingestInOrder(15) // No manifest has these rows.
	c.flushAndMerge()
	c.deleteAllRollups()
	store := c.stores[0]
	downloadAll := func() (downloadedBytes float64) {
		pass := &download{
			downloader: &downloader{replicaSet: store.replicaSet, manifests: cache.New[string, *uploadedManifest](1)},
			cells:      demand{times: segment.TimeSet{model.AllTime}},
		}
		previousBytes := testutil.ToFloat64(store.metrics.downloadedBytes)
		c.requireSuccess(pass.fillReplicas(t.Context(), store.listCurrentReplicas()))
		return testutil.ToFloat64(store.metrics.downloadedBytes) - previousBytes
	}
	if sizes := []float64{downloadAll(), downloadAll(), downloadAll()}; sizes[0] == 0 || sizes[2] > 0 {
		t.Errorf("downloaded_bytes=%v by pass, expected none in the last", sizes)
	}
}
