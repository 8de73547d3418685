package stocksenders

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	observationInterval = time.Second
	windowDuration      = 20 * time.Second
	// maxWindowAge lets the investigated windows end on both sides of ReorderBound.
	maxWindowAge = 2 * ReorderBound
)

type object = map[string]any

type window struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// callAPI sends a GET if body is nil, and otherwise a POST.
func (w *workload) callAPI(ctx context.Context, snapshot, path string, body object, response any) (err error) {
	apiRequest := request{
		method: http.MethodGet, path: "/api/v1/" + path,
		header: map[string]string{"Content-Type": "application/json"},
	}
	if snapshot != "" {
		apiRequest.header["X-Snapshot-Id"] = snapshot
	}
	if body != nil {
		apiRequest.method = http.MethodPost
		apiRequest.body, err = json.Marshal(body)
		if err != nil {
			return err
		}
	}
	data, err := w.send(ctx, apiRequest)
	if err != nil {
		return err
	}
	if snapshot != "" {
		w.addPinnedRead(snapshot, apiRequest, data)
	}
	return json.Unmarshal(data, response)
}

func (w *workload) addObservations(observations []Observation, err error) {
	if err != nil {
		w.addFailure(err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Observations = append(w.history.Observations, observations...)
}

// observeNewestEpoch reads one signal without a snapshot.
func (w *workload) observeNewestEpoch(ctx context.Context) ([]Observation, error) {
	signal, requestedAt := pickRandom(signals), time.Now()
	counts, err := w.countRecords(ctx, "", signal)
	if err != nil {
		return nil, err
	}
	return []Observation{{Signal: signal, RequestedAt: requestedAt, Time: time.Now(), RecordCounts: counts}}, nil
}

// observeSnapshot returns an observation of a new snapshot for each signal.
func (w *workload) observeSnapshot(ctx context.Context) ([]Observation, error) {
	var snapshot struct {
		ID    string
		Epoch int64
	}
	requestedAt := time.Now()
	if err := w.callAPI(ctx, "", "snapshots", object{}, &snapshot); err != nil {
		return nil, err
	}
	now := time.Now()
	defer w.finishSnapshot(ctx, snapshot.ID, now)
	claims := claimsBySignal{}
	if err := w.readOrigins(ctx, snapshot.ID, claims); err != nil {
		return nil, err
	}
	if signalClaims := claims[pickRandom(signals)]; len(signalClaims) > 0 {
		service, end := pickRandom(signalClaims).Service, now.Add(-rand.N(maxWindowAge))
		for _, current := range []*window{nil, {end.Add(-windowDuration), end}} {
			if err := w.investigateService(ctx, snapshot.ID, service, current, claims); err != nil {
				return nil, err
			}
		}
	}
	var observations []Observation
	for _, signal := range signals {
		counts, err := w.countRecords(ctx, snapshot.ID, signal)
		if err != nil {
			return nil, err
		}
		observations = append(observations, Observation{
			Snapshot: snapshot.ID, Epoch: snapshot.Epoch, Signal: signal, RequestedAt: requestedAt, Time: now,
			RecordCounts: counts, Claims: claims[signal],
		})
	}
	return observations, nil
}

// observeFinalSnapshot waits for a snapshot with every batch, because an agent acknowledges before it delivers.
func (w *workload) observeFinalSnapshot(ctx context.Context) {
	var final []Observation
	for admission.Sleep(ctx, observationInterval) == nil {
		observations, err := w.observeSnapshot(ctx)
		if err != nil {
			w.addFailure(err)
			break
		}
		final = observations
		for index := range final {
			final[index].IsFinal = true
		}
		report := Check(&History{Start: w.history.Start, Streams: w.history.Streams, Observations: final})
		if len(report.Violations[LostBatch]) == 0 {
			break
		}
	}
	w.addObservations(final, nil)
}

type claimsBySignal map[string][]Claim

func (w *workload) readOrigins(ctx context.Context, snapshot string, claims claimsBySignal) error {
	var response struct {
		Origins []struct {
			Service, Host, Signal string
			WatermarkKind         string     `json:"watermark_kind"`
			CoveredThrough        *time.Time `json:"covered_through"`
		}
	}
	err := w.callAPI(ctx, snapshot, "origins?limit=1000", nil, &response)
	isDeclared := map[[2]string]bool{}
	for _, origin := range response.Origins { // The retired ones are last.
		key := [2]string{origin.Service, origin.Signal}
		if origin.CoveredThrough == nil && isDeclared[key] { // The agent's first watermark has taken it over.
			continue
		}
		claim := Claim{API: "origins", Service: origin.Service, Host: origin.Host, End: time.Now()}
		if origin.CoveredThrough != nil { // Otherwise it is retired, and no window waits for it.
			claim.End = *origin.CoveredThrough
		}
		if origin.WatermarkKind == "declared" { // The host is the agent, which has all instances of its services.
			claim.API, claim.Host, isDeclared[key] = "agent_watermark", "", true
		}
		claims[origin.Signal] = append(claims[origin.Signal], claim)
	}
	return err
}

// investigateService lets the engine choose the window if current is nil.
func (w *workload) investigateService(
	ctx context.Context, snapshot, service string, current *window, claims claimsBySignal,
) error {
	var response struct {
		Verdict  string
		Current  window
		Coverage []struct {
			Service, Signal string
			Complete        bool
			CoveredThrough  time.Time `json:"covered_through"`
		}
	}
	body := object{"snapshot": snapshot, "service": service, "current": current}
	if err := w.callAPI(ctx, snapshot, "investigations", body, &response); err != nil {
		return err
	}
	for _, signal := range signals {
		claim := Claim{API: "no_anomaly", Service: service, Start: response.Current.Start, End: response.Current.End}
		if response.Verdict != "no_anomaly" {
			claim.API = "investigation_coverage"
			for _, gap := range response.Coverage {
				if gap.Service == service && gap.Signal == signal && !gap.Complete {
					claim.End = gap.CoveredThrough
				}
			}
		}
		claims[signal] = append(claims[signal], claim)
	}
	return nil
}

func (w *workload) countRecords(ctx context.Context, snapshot, signal string) (map[string][]int, error) {
	var instances []Instance
	for _, source := range senders {
		instances = append(instances, source.instances...)
	}
	counts := map[string][]int{}
	query := object{
		"signal": signal, "group_by": []string{"host"}, "step": "1s", "aggregates": []object{{"op": "count"}},
		"limit": 100_000,
	}
	for query["cursor"] != "" {
		var response struct {
			NextCursor string `json:"next_cursor"`
			Rows       []struct {
				Time   time.Time
				Group  struct{ Host string }
				Values [1]int
			}
		}
		if err := w.callAPI(ctx, snapshot, "query", query, &response); err != nil {
			return nil, err
		}
		for _, row := range response.Rows {
			host, batchIndex := row.Group.Host, -1
			if host == residentHost {
				continue
			}
			if index := slices.IndexFunc(instances, func(i Instance) bool { return i.Host == host }); index >= 0 {
				batchIndex = int((row.Time.Sub(w.history.Start) + instances[index].Lag) / time.Second)
			}
			if batchIndex < 0 || batchIndex > int(time.Since(w.history.Start)/time.Second) {
				return nil, fmt.Errorf("snapshot=%s has signal=%s row=%+v, which was never sent", snapshot, signal, row)
			}
			counts[host] = append(counts[host], make([]int, max(0, batchIndex+1-len(counts[host])))...)
			counts[host][batchIndex] += row.Values[0]
		}
		query["cursor"] = response.NextCursor
	}
	return counts, nil
}
