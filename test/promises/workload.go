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
		options: settings, history: history, grpcConnections: grpcConnections,
		transport: &http.Transport{MaxIdleConnsPerHost: 256},
		startTime: now, loadDeadline: now.Add(settings.duration),
		settleDeadline: now.Add(settings.duration + settings.settleTimeout),
	}
	for sourceIndex := range settings.sourceCount {
		for _, signal := range signals {
			source := fmt.Sprintf("host-%03d", sourceIndex)
			createdStream := &stream{
				name: source + "/" + signal, source: source, signal: signal,
				service: []string{investigatedService, "ledger", "gateway", "archive"}[sourceIndex%4],
				form:    batchIDForm(sourceIndex) % formCount, usesJSON: sourceIndex%5 == 0,
			}
			switch {
			case sourceIndex%8 == 3: // Backfill, for the cold tier at its default age.
				createdStream.lag = backfillAge
			case sourceIndex%8 == 7: // Backfill, for the warm tier at its default age.
				createdStream.lag = warmBackfillAge
			case sourceIndex%8 == 0:
				createdStream.releaseTime = now.Add(releaseDelay).UnixNano()
			case sourceIndex == 4 && signal == "logs":
				createdStream.lag = 40 * time.Second
			}
			w.streams = append(w.streams, createdStream)
		}
	}
	return w
}

func (w *workload) run() {
	var workers sync.WaitGroup
	for _, target := range w.streams {
		workers.Go(func() { w.runWriter(target) })
	}
	workers.Go(w.runRules)
	var erasure sync.WaitGroup // It can outlast settleDeadline.
	erasure.Go(w.runErasure)
	defer erasure.Wait()
	workers.Go(w.runIncidentNotes)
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
	// These audits overlap, so that pins continue while other requests wait for an unreachable node.
	repeatDuringLoad(1, time.Second, func() { workers.Go(w.auditNewSnapshot) })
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
	createdSnapshot := &snapshot{tenant: tenant}
	historyEvent := send(request{
		event: pin, method: http.MethodPost, path: "/api/v1/snapshots",
		header: map[string]string{"X-Scope-OrgID": tenant}, body: encodeJSON(object{"commit_tokens": commitTokens}),
		parse: func(historyEvent *event, _ http.Header, body []byte) error {
			err := json.Unmarshal(body, createdSnapshot)
			historyEvent.Snapshot, historyEvent.Epoch, historyEvent.ExpiresAt = createdSnapshot.ID,
				createdSnapshot.Epoch, createdSnapshot.ExpiresAt.UnixNano()
			return err
		},
	})
	if historyEvent.Snapshot == "" {
		return nil
	}
	return createdSnapshot
}

// createSnapshot returns nil if the request fails.
func (w *workload) createSnapshot(send sender, tokenStreams []*stream) *snapshot {
	commitTokens, pin := []string{}, event{Kind: kindPin}
	for _, target := range tokenStreams {
		if acknowledgements := target.listAcknowledged(); len(acknowledgements) > 0 {
			newest := acknowledgements[len(acknowledgements)-1]
			commitTokens = append(commitTokens, newest.commitToken)
			pin.TokenBatches = append(pin.TokenBatches, batch{Stream: target.name, Index: newest.batch.Index})
		}
	}
	createdSnapshot := pinSnapshot(send, pin, w.tenant, commitTokens)
	if createdSnapshot == nil {
		return nil
	}
	sampledStream := w.streams[rand.IntN(w.sourceCount)*len(signals)+slices.Index(signals, "traces")]
	createdSnapshot.sampledSource, createdSnapshot.sampledBatch = sampledStream.source, batch{
		Stream: sampledStream.name, Index: 1,
	}
	if acknowledgements := sampledStream.listAcknowledged(); len(acknowledgements) > 0 {
		createdSnapshot.sampledBatch.Index = pickRandom(acknowledgements[max(0, len(acknowledgements)-4):]).batch.Index
	}
	return createdSnapshot
}

// auditNewSnapshot pins a snapshot and reads its coverage and totals. It then releases the snapshot,
// or keeps it for repeated reads.
func (w *workload) auditNewSnapshot() {
	var tokenStreams []*stream
	if rand.IntN(2) == 0 {
		tokenStreams = []*stream{pickRandom(w.streams), pickRandom(w.streams), pickRandom(w.streams)}
	}
	pinnedSnapshot := w.createSnapshot(w.send, tokenStreams)
	if pinnedSnapshot == nil {
		return
	}
	w.auditSnapshot(w.sendWithRetries, pinnedSnapshot)
	if rand.IntN(4) == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.snapshots = append(w.snapshots, pinnedSnapshot)
		return
	}
	foreign := buildQuery(pinnedSnapshot, "unknown", object{"signal": "logs", "limit": 1})
	foreign.Kind, foreign.header["X-Scope-OrgID"] = kindUnknown, w.tenant+"-other"
	if rand.IntN(2) == 0 {
		foreign.header = map[string]string{"X-Snapshot-Id": computeDigest([]byte(pinnedSnapshot.ID))}
	}
	w.send(foreign)
	w.releaseSnapshot(pinnedSnapshot.ID, w.tenant)
	pickRandom(w.listReads())(w.send, pinnedSnapshot)
}

func (w *workload) releaseSnapshot(id, tenant string) {
	w.sendWithRetries(request{
		event: event{Kind: kindRelease, Snapshot: id}, method: http.MethodDelete, path: "/api/v1/snapshots/" + id,
		header: map[string]string{"X-Scope-OrgID": tenant},
	})
}

func (w *workload) auditSnapshot(send sender, pinnedSnapshot *snapshot) {
	w.readCoverage(send, pinnedSnapshot)
	for _, signal := range signals {
		w.readTotals(send, pinnedSnapshot, signal)
	}
	w.readOverviews(send, pinnedSnapshot)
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
	first := slices.IndexFunc(snapshots, func(pinnedSnapshot *snapshot) bool {
		return time.Since(pinnedSnapshot.ExpiresAt) < 20*time.Second
	})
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
	sampledSnapshots := []*snapshot{final}
	for index := range min(finalSnapshotCount, len(w.snapshots)) {
		sampledSnapshots = append(sampledSnapshots, w.snapshots[index*len(w.snapshots)/finalSnapshotCount])
	}
	var workers sync.WaitGroup
	for _, pinnedSnapshot := range w.snapshots {
		workers.Go(func() { w.auditSnapshot(w.sendWithRetries, pinnedSnapshot) })
	}
	workers.Wait()
	for _, url := range w.urls {
		for _, pinnedSnapshot := range sampledSnapshots {
			workers.Go(func() {
				isReachable := true
				send := func(sentRequest request) *event {
					sentRequest.URL = url
					historyEvent := w.send(sentRequest)
					isReachable = historyEvent.Status != 0
					return historyEvent
				}
				for _, read := range w.listReads() {
					if isReachable {
						read(send, pinnedSnapshot)
					}
				}
			})
		}
	}
	workers.Wait()
}
