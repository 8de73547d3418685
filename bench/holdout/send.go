package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxAttempts       = 30
	batchesPerSegment = 3
	fleetSourceID     = "collector"
)

var httpClient = &http.Client{Timeout: 2 * time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 512}}

// tenantClient calls the HTTP API for one tenant.
type tenantClient struct{ url, tenant string }

// postBody retries 429 and 503, and returns the body and headers of the successful response.
func (c tenantClient) postBody(path string, header http.Header, body []byte) ([]byte, http.Header, error) {
	header.Set("X-Scope-OrgID", c.tenant)
	for attempt := 1; ; attempt++ {
		request, err := http.NewRequest(http.MethodPost, c.url+path, bytes.NewReader(body))
		if err != nil {
			return nil, nil, err
		}
		request.Header = header
		response, err := httpClient.Do(request)
		if err != nil {
			return nil, nil, err
		}
		responseBody, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode < http.StatusMultipleChoices {
			return responseBody, response.Header, err
		}
		isRetryable := response.StatusCode == http.StatusTooManyRequests ||
			response.StatusCode == http.StatusServiceUnavailable
		if !isRetryable || attempt == maxAttempts {
			return nil, nil, fmt.Errorf("POST path=%s tenant=%s: status=%d body=%q",
				path, c.tenant, response.StatusCode, responseBody)
		}
		time.Sleep(time.Second)
	}
}

// postJSON decodes the response into result and also returns it undecoded.
func (c tenantClient) postJSON(path string, request, result any) ([]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	body, _, err = c.postBody(path, http.Header{"Content-Type": {"application/json"}}, body)
	if err != nil {
		return nil, err
	}
	return body, json.Unmarshal(body, result)
}

// stream is the sender of one source and signal.
type stream struct {
	source, signal string
	isLate         bool
	lateHosts      map[string]bool // by host name
	records        []record        // unsent, in time order
	cutTimes       []time.Time     // the ends of the unsent batches
	sequence       int
	// commitTokens has one token for each batch, because batches without a source can go to different shards.
	commitTokens []string
}

func (c *incident) getSourceID(h *host) string {
	if c.isSingleSource {
		return fleetSourceID
	}
	return h.name
}

func (c *incident) getLateCutTime() time.Time {
	return c.current.End.Add(trailingMargin - signalDelay)
}

// buildStreams splits records by source and signal.
func buildStreams(c *incident, records map[string][]record) []*stream {
	var cutTimes []time.Time
	for _, segment := range c.listSegments() {
		for index := range batchesPerSegment {
			cutTimes = append(cutTimes,
				segment.End.Add(-segment.End.Sub(segment.Start)*time.Duration(index)/batchesPerSegment))
		}
	}
	if c.lateSignal != "" {
		cutTimes = append(cutTimes, c.getLateCutTime())
	}
	slices.SortFunc(cutTimes, time.Time.Compare)
	var streams []*stream
	for _, signal := range signals {
		bySource := map[string]*stream{}
		for _, r := range records[signal] {
			source := c.getSourceID(r.host)
			if bySource[source] == nil {
				bySource[source] = &stream{source: source, signal: signal, cutTimes: cutTimes,
					lateHosts: map[string]bool{}}
				streams = append(streams, bySource[source])
			}
			if signal == c.lateSignal && (!c.isOnlyTargetLate || r.host.service == c.target) {
				bySource[source].isLate, bySource[source].lateHosts[r.identity.name] = true, true
			}
			bySource[source].records = append(bySource[source].records, r)
		}
	}
	return streams
}

// sendBatches sends the batches of s that end at or before through.
func (s *stream) sendBatches(client tenantClient, headerMode string, through time.Time) error {
	for ; len(s.cutTimes) > 0 && !s.cutTimes[0].After(through); s.cutTimes = s.cutTimes[1:] {
		count, _ := slices.BinarySearchFunc(s.records, s.cutTimes[0], func(r record, cut time.Time) int {
			return r.time.Compare(cut)
		})
		if count == 0 && headerMode == "none" {
			continue
		}
		body, err := encodeBatch(s.signal, s.records[:count])
		if err != nil {
			return err
		}
		s.records = s.records[count:]
		s.sequence++
		header := http.Header{"Content-Type": {"application/x-protobuf"}}
		if headerMode != "none" {
			header.Set("X-Source-Id", s.source)
			header.Set("X-Batch-Sequence", strconv.Itoa(s.sequence))
		}
		if headerMode == "watermarks" {
			header.Set("X-Watermark", s.cutTimes[0].Format(time.RFC3339Nano))
		}
		if headerMode == "closed" && len(s.cutTimes) == 1 {
			header.Set("X-Source-Closed", "true")
		}
		_, responseHeader, err := client.postBody("/v1/"+s.signal, header, body)
		if err != nil {
			return err
		}
		s.commitTokens = append(s.commitTokens, responseHeader.Get("X-Commit-Token"))
	}
	return nil
}

// sendStreams sends the unsent batches and returns their commit tokens. With isDelayed, late
// streams stop signalDelay before the others.
func sendStreams(client tenantClient, c *incident, streams []*stream, isDelayed bool) ([]string, error) {
	var group errgroup.Group
	group.SetLimit(48)
	for _, s := range streams {
		through := c.current.End.Add(trailingMargin)
		if isDelayed && s.isLate {
			through = c.getLateCutTime()
		}
		group.Go(func() error { return s.sendBatches(client, c.headerMode, through) })
	}
	err := group.Wait()
	var commitTokens []string
	for _, s := range streams {
		commitTokens = append(commitTokens, s.commitTokens...)
	}
	return commitTokens, err
}
