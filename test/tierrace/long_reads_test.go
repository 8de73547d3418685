package tierrace

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// coldBaselineAge exceeds tiers.warm.
	coldBaselineAge = 24 * time.Hour
	pacedStepCount  = 60
)

// objectProxy can throttle the reads of objects, which then progress without ending. It can also hide
// objects, like writes that are not yet visible.
type objectProxy struct {
	writtenPaths   sync.Map
	throttledPaths atomic.Pointer[map[string]bool]
	hiddenPaths    atomic.Pointer[map[string]bool]
	// hiddenReadCount counts the reads of hiddenPaths. Those after maxHiddenReads succeed.
	hiddenReadCount atomic.Int64
	// outageHandler, if set, answers all requests.
	outageHandler atomic.Pointer[http.HandlerFunc]
}

const maxHiddenReads = 4

// throttledWriter sends four bytes a second while isThrottled.
type throttledWriter struct {
	http.ResponseWriter
	isThrottled func() bool
}

func (w throttledWriter) Write(data []byte) (writtenCount int, err error) {
	for ; writtenCount < len(data) && w.isThrottled(); writtenCount++ {
		_, err = w.ResponseWriter.Write(data[writtenCount:][:1])
		if err := errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush()); err != nil {
			return writtenCount, err
		}
		time.Sleep(time.Second / 4)
	}
	remainingCount, err := w.ResponseWriter.Write(data[writtenCount:])
	return writtenCount + remainingCount, err
}

// install puts the proxy between the nodes of cluster and its object store.
func (p *objectProxy) install(cluster *devcluster.Cluster) (*httptest.Server, error) {
	target, err := url.Parse(cluster.ObjectStore.URL)
	if err != nil {
		return nil, err
	}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorLog = log.New(io.Discard, "", 0) // The simulator aborts some responses on purpose.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if handler := p.outageHandler.Load(); handler != nil {
			handler.ServeHTTP(writer, request)
			return
		}
		if request.Method == http.MethodPut {
			p.writtenPaths.Store(request.URL.Path, true)
		}
		if request.Method == http.MethodGet {
			hiddenPaths := p.hiddenPaths.Load()
			if hiddenPaths != nil && (*hiddenPaths)[request.URL.Path] && p.hiddenReadCount.Add(1) <= maxHiddenReads {
				http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
				return
			}
			writer = throttledWriter{writer, func() bool {
				paths := p.throttledPaths.Load()
				return paths != nil && (*paths)[request.URL.Path]
			}}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	for _, node := range cluster.Nodes {
		node.Argv[slices.Index(node.Argv, cluster.ObjectStore.URL)] = server.URL
	}
	return server, nil
}

// longReads are single requests, and one chain of pages, that stay in flight while the files of their snapshot are
// rewritten, relocated and deleted.
type longReads struct {
	*harness
	baseline      client.Window
	baselinePaths map[string]bool // Of the objects that hold the baseline.
}

// sendColdBaseline stores the given length of data in the object store. It must precede the load.
func (r *longReads) sendColdBaseline(length time.Duration) {
	start := time.Now().Add(-coldBaselineAge)
	r.baseline = client.Window{Start: start, End: start.Add(length)}
	runner, err := loadgen.NewRunner(r.fleet, loadgen.RunOptions{
		Client: client.Options{URLs: r.cluster.ListURLs()},
		GenerateOptions: loadgen.GenerateOptions{
			Times:        model.TimeRange{Start: start.UnixNano(), End: r.baseline.End.UnixNano()},
			ConstantRate: true, CloseStreams: true,
		},
	})
	requireSuccess(r.t, err)
	requireSuccess(r.t, runner.Run(r.t.Context()))
	requireSuccess(r.t, r.client.Compact(r.t.Context()))
	r.baselinePaths = map[string]bool{}
	r.proxy.writtenPaths.Range(func(path, _ any) bool {
		r.baselinePaths[path.(string)] = filepath.Ext(path.(string)) == ".part"
		return true
	})
}

// expandToCells returns the whole cells of an investigation's timeline that window overlaps.
func expandToCells(window client.Window) client.Window {
	const cellDuration = 10 * time.Second
	start, end := window.Start.Truncate(cellDuration), window.End.Truncate(cellDuration).Add(cellDuration)
	return client.Window{Start: start, End: end}
}

// compareReads runs each read at once and then, on empty caches, stretched to duration. The results must be equal.
func (r *longReads) compareReads(current client.Window, duration time.Duration) error {
	ctx := r.t.Context()
	snapshot, err := r.client.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	// No rollup can answer a filter on the body, so the investigation must read the rows of both windows.
	filter := []client.Filter{{Field: "body", Op: "contains", Value: "1"}}
	investigation := client.InvestigationRequest{
		Snapshot: snapshot.ID, Current: expandToCells(current), Baseline: expandToCells(r.baseline),
		Symptom: client.NamedSymptom{Signal: client.Logs, Filter: filter},
	}
	query := client.QueryRequest{Snapshot: snapshot.ID, Signal: client.Logs, Start: r.startTime, End: snapshot.SealedAt}
	rowCount, err := r.client.CountRecords(ctx, query)
	if err != nil {
		return err
	}
	var exportBytes int64
	// Each read takes its pause pacedStepCount times.
	reads := map[string]func(pause time.Duration) (string, error){
		"investigation": func(time.Duration) (string, error) { return r.runInvestigation(investigation) },
		"paged query":   func(pause time.Duration) (string, error) { return r.readPages(query, int(rowCount), pause) },
		"export":        func(pause time.Duration) (string, error) { return r.readExport(query, &exportBytes, pause) },
	}
	expected := map[string]string{}
	for name, read := range reads {
		expected[name], err = read(0)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}

	startTime, files := time.Now(), r.listPartFiles()
	r.proxy.throttledPaths.Store(&r.baselinePaths)
	if err := r.clearCaches(); err != nil {
		return err
	}
	var group sync.WaitGroup
	for name, read := range reads {
		group.Go(func() {
			actual, err := read(duration / pacedStepCount)
			elapsedTime := time.Since(startTime)
			if err != nil || actual != expected[name] || elapsedTime < duration*9/10 {
				r.t.Errorf("the long %s returned %s with error=%v after %s, expected %s after %s",
					name, actual, err, elapsedTime, expected[name], duration)
			}
			r.t.Logf("the long %s was in flight for %s", name, elapsedTime.Round(time.Second))
		})
	}
	time.Sleep(duration)
	deletedCount := len(slices.DeleteFunc(slices.Clone(files), func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}))
	r.proxy.throttledPaths.Store(nil)
	group.Wait()
	r.t.Logf("long reads: row_count=%d export_bytes=%d; %d of the %d files at their start were deleted during them; "+
		"investigation=%.300s",
		rowCount, exportBytes, deletedCount, len(files), expected["investigation"])
	if 2*deletedCount < len(files) {
		r.t.Errorf("only %d of %d files were deleted during the long reads, so the test shows nothing",
			deletedCount, len(files))
	}
	r.proxy.hiddenPaths.Store(&r.baselinePaths)
	if err := r.clearCaches(); err != nil {
		return err
	}
	actual, err := r.runInvestigation(investigation)
	readCount := r.proxy.hiddenReadCount.Load()
	if err != nil || actual != expected["investigation"] || readCount <= maxHiddenReads {
		r.t.Errorf("with hidden objects, the investigation returned %s with error=%v after read_count=%d, expected %s",
			actual, err, readCount, expected["investigation"])
	}
	return r.client.ReleaseSnapshot(ctx, snapshot.ID)
}

func (r *longReads) listPartFiles() (paths []string) {
	for _, node := range r.cluster.Nodes {
		matches, _ := filepath.Glob(filepath.Join(node.DataDirectory, "parts", "*.part")) // The pattern is valid.
		paths = append(paths, matches...)
	}
	return paths
}

// readPages returns a digest of the rows of request. Successive pages come from successive nodes.
func (r *longReads) readPages(request client.QueryRequest, rowCount int, pause time.Duration) (string, error) {
	digest := sha256.New()
	request.Limit = rowCount/pacedStepCount + 1
	for pageIndex := 0; ; pageIndex++ {
		time.Sleep(pause)
		page, err := r.readers[pageIndex%len(r.readers)].Query(r.t.Context(), request)
		if err != nil {
			return "", err
		}
		digest.Write(page.Body)
		request.Cursor = page.NextCursor
		if request.Cursor == "" {
			return fmt.Sprintf("%x", digest.Sum(nil)), nil
		}
	}
}

// readExport returns a digest of one export response. It paces itself by sizeBytes, which it sets.
func (r *longReads) readExport(query client.QueryRequest, sizeBytes *int64, pause time.Duration) (string, error) {
	body, _ := json.Marshal(query)
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, r.cluster.Nodes[0].URL+"/api/v1/export",
		bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Accept-Encoding", "identity") // A compressed response could fit in the socket buffers.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the export has status=%d", response.StatusCode)
	}
	digest, stepBytes := sha256.New(), *sizeBytes/pacedStepCount
	for range pacedStepCount {
		time.Sleep(pause)
		if _, err := io.CopyN(digest, response.Body, stepBytes); err != nil {
			return "", err
		}
	}
	remainingBytes, err := io.Copy(digest, response.Body)
	*sizeBytes = stepBytes*pacedStepCount + remainingBytes
	return fmt.Sprintf("%x", digest.Sum(nil)), err
}
