package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const overviewStep = 30 * time.Second

type investigationResult struct {
	ID, Verdict string
	Coverage    []struct {
		Signal         string
		LaggingSources []string `json:"lagging_sources"`
	}
	Causes []struct {
		Service  string
		Evidence []struct{ Query, Rows json.RawMessage }
	}
}

func buildWindow(start, end time.Time) object {
	return object{"start": formatTime(start.UnixNano()), "end": formatTime(end.UnixNano())}
}

// readOverviews reads the counts in the summaries of the live streams and of both backfills.
func (w *workload) readOverviews(send sender, pinnedSnapshot *snapshot) {
	for _, age := range []time.Duration{0, warmBackfillAge, backfillAge} {
		start := w.startTime.Add(-age - time.Minute).Truncate(overviewStep)
		end := pinnedSnapshot.SealedAt.Add(-age + overviewStep).Truncate(overviewStep)
		parameters := url.Values{"start": {formatTime(start.UnixNano())}, "end": {formatTime(end.UnixNano())},
			"step": {overviewStep.String()}}
		send(withParser(buildRead(pinnedSnapshot, "overview", http.MethodGet, "/api/v1/services?"+parameters.Encode(),
			nil), func(historyEvent *event, decodedOverview overview) error {
			if !decodedOverview.Start.Equal(start) ||
				time.Duration(decodedOverview.StepSeconds)*time.Second != overviewStep {
				return fmt.Errorf("the overview has start=%v and step_seconds=%d, expected start=%v and step=%v",
					decodedOverview.Start, decodedOverview.StepSeconds, start, overviewStep)
			}
			decodedOverview.End, historyEvent.Overview = end, &decodedOverview
			return nil
		}))
	}
}

// readInvestigation investigates the faulty release.
func (w *workload) readInvestigation(send sender, pinnedSnapshot *snapshot) {
	currentStart := w.startTime.Add(releaseDelay - 5*time.Second)
	currentEnd := time.Unix(0,
		max(pinnedSnapshot.SealedAt.Add(-time.Second).UnixNano(), currentStart.Add(10*time.Second).UnixNano()))
	body := object{
		"service": investigatedService, "baseline": buildWindow(w.startTime, currentStart),
		"current": buildWindow(currentStart, currentEnd),
	}
	w.runInvestigation(send, pinnedSnapshot, apiInvestigation, body,
		investigationSummary{Service: investigatedService, WindowEnd: currentEnd.UnixNano()})
}

// investigateNewFleetSnapshot pins a snapshot of the fleet's tenant, and investigates it twice at once.
func (w *workload) investigateNewFleetSnapshot() {
	pinnedSnapshot := pinSnapshot(w.send, event{Kind: kindPin}, w.fleetTenant, []string{})
	if pinnedSnapshot == nil {
		return
	}
	var workers sync.WaitGroup
	for range 2 {
		workers.Go(func() { w.investigateFleet(pinnedSnapshot) })
	}
	workers.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.fleetSnapshots = append(w.fleetSnapshots, pinnedSnapshot)
}

// repeatFleetInvestigation uses a snapshot of any age within the lease, when caches hold later epochs or are lost.
func (w *workload) repeatFleetInvestigation() {
	w.mutex.Lock()
	snapshots := w.fleetSnapshots
	w.mutex.Unlock()
	first := slices.IndexFunc(snapshots, func(pinnedSnapshot *snapshot) bool {
		return time.Now().Before(pinnedSnapshot.ExpiresAt)
	})
	if first >= 0 {
		w.investigateFleet(pickRandom(snapshots[first:]))
	}
}

// investigateFleet investigates the whole tenant in whole minutes, a window that several epochs share.
// It then investigates the first cause's service up to the newest data, and the tenant in default windows.
func (w *workload) investigateFleet(pinnedSnapshot *snapshot) {
	buildBody := func(end time.Time) object {
		start := end.Add(-3 * time.Minute)
		return object{"baseline": buildWindow(start.Add(-3*time.Minute), start), "current": buildWindow(start, end)}
	}
	result := w.runInvestigation(w.sendWithRetries, pinnedSnapshot, apiFleetInvestigation,
		buildBody(pinnedSnapshot.SealedAt.Truncate(time.Minute)), investigationSummary{})
	body := buildBody(pinnedSnapshot.SealedAt)
	if len(result.Causes) > 0 {
		body["service"] = result.Causes[0].Service
	}
	w.runInvestigation(w.sendWithRetries, pinnedSnapshot, apiFleetInvestigation, body, investigationSummary{})
	w.runInvestigation(w.sendWithRetries, pinnedSnapshot, apiFleetInvestigation, object{}, investigationSummary{})
	w.aggregateFleet(pinnedSnapshot)
}

// runInvestigation records summary with the verdict and the lagging streams added. It replays the evidence, and keeps a
// request for the stored result. The result is empty if the request fails.
func (w *workload) runInvestigation(
	send sender, pinnedSnapshot *snapshot, api string, body object, summary investigationSummary,
) (result investigationResult) {
	body["snapshot"] = pinnedSnapshot.ID
	sentRequest := buildRead(pinnedSnapshot, api, http.MethodPost, "/api/v1/investigations", encodeJSON(body))
	var storedDigest string
	sentRequest.parse = func(historyEvent *event, _ http.Header, body []byte) error {
		if err := json.Unmarshal(body, &result); err != nil {
			return err
		}
		storedDigest, historyEvent.Digest = historyEvent.Digest,
			computeDigest(bytes.Replace(body, []byte(result.ID), nil, 1))
		historyEvent.Investigation, summary.Verdict = &summary, result.Verdict
		for _, entry := range result.Coverage {
			for _, source := range entry.LaggingSources {
				if api == apiInvestigation { // The checker does not know the fleet's streams.
					summary.LaggingStreams = append(summary.LaggingStreams, source+"/"+entry.Signal)
				}
			}
		}
		for index, cause := range result.Causes {
			if len(cause.Evidence) == 0 {
				return fmt.Errorf("cause index=%d has no evidence", index)
			}
		}
		return nil
	}
	if send(sentRequest); storedDigest == "" {
		return result
	}
	unpinnedSnapshot := &snapshot{tenant: pinnedSnapshot.tenant}
	storedRequest := buildRead(unpinnedSnapshot, "stored_result", http.MethodGet,
		"/api/v1/investigations/"+result.ID, nil)
	storedRequest.ExpectedDigest = storedDigest
	send(storedRequest)
	w.mutex.Lock()
	w.storedResults = append(w.storedResults, storedRequest)
	w.mutex.Unlock()
	for _, cause := range result.Causes {
		for _, evidence := range cause.Evidence {
			// The query must name the snapshot itself.
			replay := buildRead(unpinnedSnapshot, "evidence", http.MethodPost, "/api/v1/query", evidence.Query)
			replay.Snapshot, replay.ExpectedDigest = pinnedSnapshot.ID, computeDigest(encodeJSON(evidence.Rows))
			send(withParser(replay, func(historyEvent *event, decodedResponse struct{ Rows json.RawMessage }) error {
				// Encoding normalizes the escapes of <, > and &.
				historyEvent.Digest = computeDigest(encodeJSON(decodedResponse.Rows))
				return nil
			}))
		}
	}
	return result
}
