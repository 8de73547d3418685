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
func (w *workload) readOverviews(send sender, pinned *snapshot) {
	for _, age := range []time.Duration{0, warmBackfillAge, backfillAge} {
		start, end := w.startTime.Add(-age-time.Minute).Truncate(overviewStep), pinned.SealedAt.Add(-age+overviewStep).Truncate(overviewStep)
		parameters := url.Values{"start": {formatTime(start.UnixNano())}, "end": {formatTime(end.UnixNano())}, "step": {overviewStep.String()}}
		send(withParser(buildRead(pinned, "overview", http.MethodGet, "/api/v1/services?"+parameters.Encode(), nil), func(recorded *event, decoded overview) error {
			if !decoded.Start.Equal(start) || time.Duration(decoded.StepSeconds)*time.Second != overviewStep {
				return fmt.Errorf("the overview has start=%v and step_seconds=%d, expected start=%v and step=%v", decoded.Start, decoded.StepSeconds, start, overviewStep)
			}
			decoded.End, recorded.Overview = end, &decoded
			return nil
		}))
	}
}

// readInvestigation investigates the faulty release.
func (w *workload) readInvestigation(send sender, pinned *snapshot) {
	currentStart := w.startTime.Add(releaseDelay - 5*time.Second)
	currentEnd := time.Unix(0, max(pinned.SealedAt.Add(-time.Second).UnixNano(), currentStart.Add(10*time.Second).UnixNano()))
	body := object{"service": investigatedService, "baseline": buildWindow(w.startTime, currentStart), "current": buildWindow(currentStart, currentEnd)}
	w.runInvestigation(send, pinned, apiInvestigation, body, investigationSummary{Service: investigatedService, WindowEnd: currentEnd.UnixNano()})
}

// investigateNewFleetSnapshot pins a snapshot of the fleet's tenant, and investigates it twice at once.
func (w *workload) investigateNewFleetSnapshot() {
	pinned := pinSnapshot(w.send, event{Kind: kindPin}, w.fleetTenant, []string{})
	if pinned == nil {
		return
	}
	var workers sync.WaitGroup
	for range 2 {
		workers.Go(func() { w.investigateFleet(pinned) })
	}
	workers.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.fleetSnapshots = append(w.fleetSnapshots, pinned)
}

// repeatFleetInvestigation uses a snapshot of any age within the lease, when caches hold later epochs or are lost.
func (w *workload) repeatFleetInvestigation() {
	w.mutex.Lock()
	snapshots := w.fleetSnapshots
	w.mutex.Unlock()
	if first := slices.IndexFunc(snapshots, func(pinned *snapshot) bool { return time.Now().Before(pinned.ExpiresAt) }); first >= 0 {
		w.investigateFleet(pickRandom(snapshots[first:]))
	}
}

// investigateFleet investigates the whole tenant in whole minutes, a window that several epochs share.
// It then investigates the first cause's service up to the newest data, and the tenant in default windows.
func (w *workload) investigateFleet(pinned *snapshot) {
	buildBody := func(end time.Time) object {
		start := end.Add(-3 * time.Minute)
		return object{"baseline": buildWindow(start.Add(-3*time.Minute), start), "current": buildWindow(start, end)}
	}
	result := w.runInvestigation(w.sendWithRetries, pinned, apiFleetInvestigation, buildBody(pinned.SealedAt.Truncate(time.Minute)), investigationSummary{})
	body := buildBody(pinned.SealedAt)
	if len(result.Causes) > 0 {
		body["service"] = result.Causes[0].Service
	}
	w.runInvestigation(w.sendWithRetries, pinned, apiFleetInvestigation, body, investigationSummary{})
	w.runInvestigation(w.sendWithRetries, pinned, apiFleetInvestigation, object{}, investigationSummary{})
	w.aggregateFleet(pinned)
}

// runInvestigation records summary with the verdict and the lagging streams added. It replays the evidence, and keeps a request
// for the stored result. The result is empty if the request fails.
func (w *workload) runInvestigation(send sender, pinned *snapshot, api string, body object, summary investigationSummary) (result investigationResult) {
	body["snapshot"] = pinned.ID
	sent := buildRead(pinned, api, http.MethodPost, "/api/v1/investigations", encodeJSON(body))
	var storedDigest string
	sent.parse = func(recorded *event, _ http.Header, body []byte) error {
		if err := json.Unmarshal(body, &result); err != nil {
			return err
		}
		storedDigest, recorded.Digest = recorded.Digest, computeDigest(bytes.Replace(body, []byte(result.ID), nil, 1))
		recorded.Investigation, summary.Verdict = &summary, result.Verdict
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
	if send(sent); storedDigest == "" {
		return result
	}
	unpinned := &snapshot{tenant: pinned.tenant}
	stored := buildRead(unpinned, "stored_result", http.MethodGet, "/api/v1/investigations/"+result.ID, nil)
	stored.ExpectedDigest = storedDigest
	send(stored)
	w.mutex.Lock()
	w.storedResults = append(w.storedResults, stored)
	w.mutex.Unlock()
	for _, cause := range result.Causes {
		for _, evidence := range cause.Evidence {
			replay := buildRead(unpinned, "evidence", http.MethodPost, "/api/v1/query", evidence.Query) // The query must name the snapshot itself.
			replay.Snapshot, replay.ExpectedDigest = pinned.ID, computeDigest(encodeJSON(evidence.Rows))
			send(withParser(replay, func(recorded *event, decoded struct{ Rows json.RawMessage }) error {
				recorded.Digest = computeDigest(encodeJSON(decoded.Rows)) // Encoding normalizes the escapes of <, > and &.
				return nil
			}))
		}
	}
	return result
}
