package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
)

const (
	// investigatedService gets a faulty release after releaseDelay, and has a log stream that lags.
	investigatedService = "checkout"
	releaseDelay        = 40 * time.Second
	pinnerCount         = 3
	// finalSnapshotCount is the number of earlier snapshots that every node is asked for at the end.
	finalSnapshotCount = 4
)

var signals = []string{"logs", "traces", "metrics"}

type snapshot struct {
	ID        string    `json:"id"`
	Epoch     int64     `json:"epoch"`
	SealedAt  time.Time `json:"sealed_at"`
	ExpiresAt time.Time `json:"expires_at"`
	// tenant defaults to the workload's own.
	tenant string
	// sampledBatch is an acknowledged or pending batch of spans that is looked up by its trace ID.
	sampledBatch  batch
	sampledSource string
}

type workload struct {
	options
	history                                 *recorder
	transport                               *http.Transport
	grpcConnections                         map[string]*grpc.ClientConn
	startTime, loadDeadline, settleDeadline time.Time
	streams                                 []*stream
	failureTimes                            sync.Map // URL to time.Time

	mutex          sync.Mutex
	snapshots      []*snapshot
	fleetSnapshots []*snapshot
	storedResults  []request
}

func newWorkload(settings options, history *recorder, grpcConnections map[string]*grpc.ClientConn) *workload {
	now := time.Now()
	w := &workload{
		options: settings, history: history, grpcConnections: grpcConnections, transport: &http.Transport{MaxIdleConnsPerHost: 256},
		startTime: now, loadDeadline: now.Add(settings.duration), settleDeadline: now.Add(settings.duration + settings.settleTimeout),
	}
	for sourceIndex := range settings.sourceCount {
		for _, signal := range signals {
			source := fmt.Sprintf("host-%03d", sourceIndex)
			created := &stream{
				name: source + "/" + signal, source: source, signal: signal,
				service: []string{investigatedService, "ledger", "gateway", "archive"}[sourceIndex%4],
				form:    batchIDForm(sourceIndex) % formCount, usesJSON: sourceIndex%5 == 0,
			}
			switch {
			case sourceIndex%8 == 3: // Backfill, for the cold tier at its default age.
				created.lag = backfillAge
			case sourceIndex%8 == 7: // Backfill, for the warm tier at its default age.
				created.lag = warmBackfillAge
			case sourceIndex%8 == 0:
				created.releaseTime = now.Add(releaseDelay).UnixNano()
			case sourceIndex == 4 && signal == "logs":
				created.lag = 40 * time.Second
			}
			w.streams = append(w.streams, created)
		}
	}
	return w
}

func (w *workload) run() {
	var workers sync.WaitGroup
	for _, target := range w.streams {
		workers.Go(func() { w.runWriter(target) })
	}
	repeatDuringLoad := func(workerCount int, interval time.Duration, step func()) {
		for range workerCount {
			workers.Go(func() {
				for time.Now().Before(w.loadDeadline) {
					time.Sleep(rand.N(2 * interval))
					step()
				}
			})
		}
	}
	repeatDuringLoad(pinnerCount, time.Second, w.auditNewSnapshot)
	repeatDuringLoad(w.readerCount, 50*time.Millisecond, w.repeatRandomRead)
	repeatDuringLoad(2, 500*time.Millisecond, func() { w.readTotals(w.send, &snapshot{}, pickRandom(signals)) })
	if w.fleetTenant != "" {
		repeatDuringLoad(1, 5*time.Second, w.investigateNewFleetSnapshot)
		repeatDuringLoad(2, time.Second, w.repeatFleetInvestigation)
	}
	workers.Wait()
	w.auditFinalState()
}

// pinSnapshot records the request as pin. It returns nil if the request fails.
func pinSnapshot(send sender, pin event, tenant string, commitTokens []string) *snapshot {
	created := &snapshot{tenant: tenant}
	recorded := send(request{
		event: pin, method: http.MethodPost, path: "/api/v1/snapshots",
		header: map[string]string{"X-Scope-OrgID": tenant}, body: encodeJSON(object{"commit_tokens": commitTokens}),
		parse: func(recorded *event, _ http.Header, body []byte) error {
			err := json.Unmarshal(body, created)
			recorded.Snapshot, recorded.Epoch, recorded.ExpiresAt = created.ID, created.Epoch, created.ExpiresAt.UnixNano()
			return err
		},
	})
	if recorded.Snapshot == "" {
		return nil
	}
	return created
}

// createSnapshot returns nil if the request fails.
func (w *workload) createSnapshot(send sender, tokenStreams []*stream) *snapshot {
	commitTokens, pin := []string{}, event{Kind: kindPin}
	for _, target := range tokenStreams {
		if acknowledged := target.listAcknowledged(); len(acknowledged) > 0 {
			newest := acknowledged[len(acknowledged)-1]
			commitTokens = append(commitTokens, newest.commitToken)
			pin.TokenBatches = append(pin.TokenBatches, batch{Stream: target.name, Index: newest.batch.Index})
		}
	}
	created := pinSnapshot(send, pin, w.tenant, commitTokens)
	if created == nil {
		return nil
	}
	sampled := w.streams[rand.IntN(w.sourceCount)*len(signals)+slices.Index(signals, "traces")]
	created.sampledSource, created.sampledBatch = sampled.source, batch{Stream: sampled.name, Index: 1}
	if acknowledged := sampled.listAcknowledged(); len(acknowledged) > 0 {
		created.sampledBatch.Index = pickRandom(acknowledged[max(0, len(acknowledged)-4):]).batch.Index
	}
	return created
}

// auditNewSnapshot pins a snapshot and reads its coverage and totals. It then releases the snapshot,
// or keeps it for repeated reads.
func (w *workload) auditNewSnapshot() {
	var tokenStreams []*stream
	if rand.IntN(2) == 0 {
		tokenStreams = []*stream{pickRandom(w.streams), pickRandom(w.streams), pickRandom(w.streams)}
	}
	pinned := w.createSnapshot(w.send, tokenStreams)
	if pinned == nil {
		return
	}
	w.auditSnapshot(w.sendWithRetries, pinned)
	if rand.IntN(4) == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.snapshots = append(w.snapshots, pinned)
		return
	}
	foreign := buildQuery(pinned, "unknown", object{"signal": "logs", "limit": 1})
	foreign.Kind, foreign.header["X-Scope-OrgID"] = kindUnknown, w.tenant+"-other"
	if rand.IntN(2) == 0 {
		foreign.header = map[string]string{"X-Snapshot-Id": computeDigest([]byte(pinned.ID))}
	}
	w.send(foreign)
	w.sendWithRetries(request{event: event{Kind: kindRelease, Snapshot: pinned.ID}, method: http.MethodDelete, path: "/api/v1/snapshots/" + pinned.ID})
	pickRandom(w.listReads())(w.send, pinned)
}

func (w *workload) auditSnapshot(send sender, pinned *snapshot) {
	w.readCoverage(send, pinned)
	for _, signal := range signals {
		w.readTotals(send, pinned, signal)
	}
	w.readOverviews(send, pinned)
}

// repeatRandomRead prefers every eighth snapshot, so that a request recurs over the snapshot's whole lease.
func (w *workload) repeatRandomRead() {
	w.mutex.Lock()
	snapshots, storedResults := w.snapshots, w.storedResults
	w.mutex.Unlock()
	if len(storedResults) > 0 && rand.IntN(20) == 0 {
		w.send(pickRandom(storedResults))
	}
	if len(snapshots) == 0 {
		return
	}
	// Snapshots that expired over 20 s ago are left out.
	first := slices.IndexFunc(snapshots, func(pinned *snapshot) bool { return time.Since(pinned.ExpiresAt) < 20*time.Second })
	index := max(first, 0) + rand.IntN(len(snapshots)-max(first, 0))
	if rand.IntN(3) > 0 {
		index -= index % 8
	}
	pickRandom(w.listReads())(w.sendWithRetries, snapshots[index])
}

// auditFinalState reads a snapshot of all writes and every kept one, and then a sample of them from every node.
func (w *workload) auditFinalState() {
	final := w.createSnapshot(w.sendWithRetries, w.streams)
	if final == nil {
		return
	}
	w.history.appendEvent(&event{Kind: kindFinal, Start: w.getTime(), End: w.getTime(), Snapshot: final.ID})
	w.auditSnapshot(w.sendWithRetries, final)
	sampled := []*snapshot{final}
	for index := range min(finalSnapshotCount, len(w.snapshots)) {
		sampled = append(sampled, w.snapshots[index*len(w.snapshots)/finalSnapshotCount])
	}
	var workers sync.WaitGroup
	for _, pinned := range w.snapshots {
		workers.Go(func() { w.auditSnapshot(w.sendWithRetries, pinned) })
	}
	workers.Wait()
	for _, url := range w.urls {
		for _, pinned := range sampled {
			workers.Go(func() {
				isReachable := true
				send := func(sent request) *event {
					sent.URL = url
					recorded := w.send(sent)
					isReachable = recorded.Status != 0
					return recorded
				}
				for _, read := range w.listReads() {
					if isReachable {
						read(send, pinned)
					}
				}
			})
		}
	}
	workers.Wait()
}
