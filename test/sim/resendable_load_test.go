package sim_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/simtest"
)

const (
	loadSourceCount     = 6
	loadServiceCount    = 12 // Too few for a standing analysis.
	loadRecordsPerBatch = 4
	loadRecordBytes     = 1000 // So that the payloads, and not the headers, determine the size of a log.
	maxBatchInterval    = 600 * time.Millisecond
	loadRequestTimeout  = 3 * time.Minute
)

// resendableLoad sends batches and keeps them. Unlike a checkedLoad, it outlasts a recovery that ends snapshots.
// The sources identify their batches by sequence, by ID and by payload in turn.
type resendableLoad struct {
	t         *testing.T
	cluster   *simtest.Cluster
	stop      func()
	startTime time.Time

	mutex        sync.Mutex
	acknowledged []namedBatch // The batches of each source are in order.
	// rejectedCounts has, by name, the RejectedCount of the last response. While it is nil, a rejection fails the test.
	rejectedCounts map[string]int
}

// namedBatch has name as the attribute "batch" of each record.
type namedBatch struct {
	client.Batch

	name string
}

func startResendableLoad(t *testing.T, cluster *simtest.Cluster) *resendableLoad {
	load := &resendableLoad{t: t, cluster: cluster, startTime: time.Now()}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for sourceIndex := range loadSourceCount {
		writers.Go(func() {
			for sequence := uint64(1); admission.Sleep(ctx, rand.N(maxBatchInterval)) == nil; sequence++ {
				batch := load.createBatch(sourceIndex, sequence)
				if _, isAcknowledged := load.sendBatch(batch); !isAcknowledged {
					return
				}
				load.mutex.Lock()
				load.acknowledged = append(load.acknowledged, batch)
				load.mutex.Unlock()
			}
		})
	}
	load.stop = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(load.stop)
	return load
}

func newStringValue(text string) *commonpb.AnyValue {
	return &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: text}}
}

func (l *resendableLoad) createBatch(sourceIndex int, sequence uint64) namedBatch {
	batch := namedBatch{name: fmt.Sprintf("batch-%d-%05d", sourceIndex, sequence)}
	records := make([]*logspb.LogRecord, loadRecordsPerBatch)
	for index := range records {
		records[index] = &logspb.LogRecord{
			TimeUnixNano: uint64(time.Now().UnixNano()) - uint64(index),
			Attributes:   []*commonpb.KeyValue{{Key: "batch", Value: newStringValue(batch.name)}},
			Body:         newStringValue(strings.Repeat("x", loadRecordBytes)),
		}
	}
	var err error
	batch.Body, err = proto.Marshal(&logspb.LogsData{
		ResourceLogs: []*logspb.ResourceLogs{{
			Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{
				{Key: "service.name", Value: newStringValue(fmt.Sprint("service-", rand.IntN(loadServiceCount)))},
			}},
			ScopeLogs: []*logspb.ScopeLogs{{LogRecords: records}},
		}},
	})
	if err != nil {
		l.t.Error(err)
	}
	batch.StreamKey = client.StreamKey{Source: fmt.Sprint("host-", sourceIndex), Signal: client.Logs}
	switch sourceIndex % 3 {
	case 0:
		batch.Sequence = sequence
	case 1:
		batch.ID = batch.name
	}
	return batch
}

func (l *resendableLoad) sendBatch(batch namedBatch) (_ client.Acknowledgement, isAcknowledged bool) {
	ctx, cancel := context.WithTimeout(l.t.Context(), loadRequestTimeout)
	defer cancel()
	acknowledgement, err := l.cluster.Client.SendBatch(ctx, batch.Batch)
	if err != nil && l.t.Context().Err() == nil {
		l.t.Errorf("send %s: %v", batch.name, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.rejectedCounts != nil {
		l.rejectedCounts[batch.name] = int(acknowledgement.RejectedCount)
	} else if acknowledgement.RejectedCount > 0 {
		l.t.Errorf("%s has acknowledgement=%+v, expected no rejection", batch.name, acknowledgement)
	}
	return acknowledgement, err == nil
}

// permitRejections must precede the loss of a merged part or a batch index, after which a resend can be undecidable.
func (l *resendableLoad) permitRejections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rejectedCounts = map[string]int{}
}

// countRejectedBatches must follow stop.
func (l *resendableLoad) countRejectedBatches() (batchCount int) {
	for _, count := range l.rejectedCounts {
		batchCount += min(count, 1)
	}
	return batchCount
}

func (l *resendableLoad) listAcknowledged() []namedBatch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.acknowledged)
}

// countRecords returns the record count of each batch name in a snapshot.
func (l *resendableLoad) countRecords(snapshot string) map[string]int {
	l.t.Helper()
	counts, err := l.countRecordsBy("attr.batch", snapshot)
	requireSuccess(l.t, err)
	return counts
}

// countRecordsBy scans the rows of snapshot.
func (l *resendableLoad) countRecordsBy(field, snapshot string) (map[string]int, error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), loadRequestTimeout)
	defer cancel()
	result, err := l.cluster.Client.Query(ctx, client.QueryRequest{
		Snapshot: snapshot, Signal: client.Logs, GroupBy: []string{field}, Limit: 100_000,
		Filter:     []client.Filter{{Field: "attr.batch", Op: "exists"}}, // No summary of a part can answer that.
		Aggregates: []client.Aggregate{{Op: "count"}},
	})
	counts := map[string]int{}
	for _, data := range result.Rows {
		var row struct {
			Group  map[string]string
			Values [1]int
		}
		err = cmp.Or(err, json.Unmarshal(data, &row))
		counts[row.Group[field]] = row.Values[0]
	}
	return counts, err
}

// checkRollups returns an error unless the rollups of a new snapshot have the counts of a scan of it.
func (l *resendableLoad) checkRollups() error {
	ctx, cancel := context.WithTimeout(l.t.Context(), loadRequestTimeout)
	defer cancel()
	snapshot, err := l.cluster.Client.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	var overview investigate.Overview
	parameters := url.Values{
		"snapshot": {snapshot.ID}, "step": {"1m"}, "start": {l.startTime.Add(-time.Minute).Format(time.RFC3339)},
		"end": {time.Now().Add(time.Minute).Format(time.RFC3339)},
	}
	_, err = l.cluster.Client.Call(ctx, http.MethodGet, "/api/v1/services?"+parameters.Encode(), nil, &overview)
	if err != nil {
		return err
	}
	counts := map[string]int{}
	for _, service := range overview.Services {
		for _, count := range service.Logs {
			counts[service.Service] += int(count)
		}
	}
	maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 0 })
	expected, err := l.countRecordsBy("service", snapshot.ID)
	if err == nil && !maps.Equal(counts, expected) {
		return fmt.Errorf("the rollups of snapshot=%s have counts=%v, expected %v", snapshot.ID, counts, expected)
	}
	return cmp.Or(err, l.cluster.Client.ReleaseSnapshot(ctx, snapshot.ID))
}

// startRollupChecks calls checkRollups repeatedly until stop.
func (l *resendableLoad) startRollupChecks() (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for admission.Sleep(ctx, rand.N(3*time.Second)) == nil {
				startTime := time.Now()
				if err := l.checkRollups(); err != nil {
					l.t.Errorf("%s: %v", formatClock(), err)
				} else if duration := time.Since(startTime); duration > 2*maxStaleness {
					l.t.Logf("%s: the reads of one snapshot took duration=%s", formatClock(), duration)
				}
			}
		})
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// expectPinUnchanged fails unless snapshot still has the counts of expected, and a readable coverage.
func (l *resendableLoad) expectPinUnchanged(snapshot string, expected map[string]int) {
	l.t.Helper()
	if counts := l.countRecords(snapshot); !maps.Equal(counts, expected) {
		l.t.Fatalf("snapshot=%s has batch_count=%d or other counts, expected %d", snapshot, len(counts), len(expected))
	}
	_, err := l.cluster.Client.ListCoverage(l.t.Context(), snapshot, client.CoverageFilter{})
	requireSuccess(l.t, err)
}

// listMissingBatches returns the acknowledged batches of which a fresh snapshot lacks records that were not
// rejected. A repeated record fails the test. It must follow stop.
func (l *resendableLoad) listMissingBatches() (names []string) {
	l.t.Helper()
	batches := l.listAcknowledged()
	time.Sleep(maxStaleness)
	counts := l.countRecords("")
	for _, batch := range batches {
		if count := counts[batch.name]; count+l.rejectedCounts[batch.name] < loadRecordsPerBatch {
			names = append(names, batch.name)
		} else if count > loadRecordsPerBatch {
			l.t.Errorf("%s has record_count=%d, expected %d", batch.name, count, loadRecordsPerBatch)
		}
	}
	return names
}

func (l *resendableLoad) expectAllBatches() {
	l.t.Helper()
	if names := l.listMissingBatches(); len(names) > 0 {
		l.t.Fatalf("the acknowledged batches=%v are missing", names)
	}
	requireSuccess(l.t, l.checkRollups())
}

// resendAll returns the number of batches that were no duplicates.
func (l *resendableLoad) resendAll() (storedCount int) {
	for _, batch := range l.listAcknowledged() {
		if acknowledgement, isAcknowledged := l.sendBatch(batch); !isAcknowledged {
			l.t.FailNow()
		} else if !acknowledgement.IsDuplicate {
			storedCount++
		}
	}
	return storedCount
}
