package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	meanRequestsPerSecond = 10
	trafficAmplitude      = 0.2
	trafficPeriod         = 17 * time.Minute
)

var httpClient = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// generateTraffic sends requests with Poisson arrivals, without waiting for responses, until ctx ends.
func (f *fleet) generateTraffic(ctx context.Context, responses *responseLog) {
	var requests sync.WaitGroup
	defer requests.Wait()
	initialPhase, startTime := rand.Float64(), time.Now()
	for arrival := startTime; admission.Sleep(ctx, time.Until(arrival)) == nil; {
		requests.Go(func() {
			sendTime := time.Now()
			statusCode := f.sendUserRequest(ctx, formatAddress(f.settings.pickPort(entryService)))
			responses.addResponse(statusCode, time.Since(sendTime))
		})
		phase := initialPhase + arrival.Sub(startTime).Seconds()/trafficPeriod.Seconds()
		rate := meanRequestsPerSecond * float64(f.trafficFactor.Load()) *
			(1 + trafficAmplitude*math.Sin(2*math.Pi*phase))
		arrival = arrival.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
}

// sendUserRequest returns the status code of a random request, or 0 if it got no complete response.
func (f *fleet) sendUserRequest(ctx context.Context, address string) int {
	// Low product IDs are the most frequent, and 1% of the requested products do not exist.
	userID, productID := rand.IntN(5000), int(1030*math.Pow(rand.Float64(), 3))
	platform, encodedUserID := pickRandom("web", "android", "ios"), strconv.Itoa(userID)
	if platform == "android" && f.hasAndroidBug.Load() {
		encodedUserID = strconv.Quote(encodedUserID)
	}
	method, path, body := http.MethodGet, fmt.Sprintf("/products/%d", productID), ""
	switch percentile := rand.IntN(100); {
	case percentile < 20:
		path = fmt.Sprintf("/search?category=%d&user=%d", rand.IntN(10), userID)
	case percentile < 40:
		method, path = http.MethodPost, fmt.Sprintf("/carts/%d/items", userID)
		body = fmt.Sprintf(`{"productId": %d}`, productID)
	case percentile < 60:
		method, path = http.MethodPost, "/checkout"
		body = fmt.Sprintf(`{"userId": %s, "currency": %q, "method": %q, "billing": %s}`, encodedUserID,
			pickRandom("USD", "USD", "EUR", "GBP", "INR"), pickRandom("card", "card", "wallet", "transfer"),
			pickRandom(`{"postalCode": "560001"}`, `{"postalCode": "10115"}`, "null"))
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, strings.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("X-User-Id", strconv.Itoa(userID))
	request.Header.Set("X-Platform", platform)
	response, err := httpClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

// responseLog is what the clients saw. It shows a fault's impact independently of the telemetry.
type responseLog struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	statusCounts map[int]int
}

func (l *responseLog) addResponse(statusCode int, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.statusCounts == nil {
		l.statusCounts = map[int]int{}
	}
	l.statusCounts[statusCode]++
	l.latencies = append(l.latencies, latency.Round(100*time.Microsecond))
}

// takeSummary describes the responses since its last call.
func (l *responseLog) takeSummary() string {
	l.mutex.Lock()
	latencies, statusCounts := l.latencies, l.statusCounts
	l.latencies, l.statusCounts = nil, nil
	l.mutex.Unlock()
	if len(latencies) == 0 {
		return "no response"
	}
	slices.Sort(latencies)
	return fmt.Sprintf("p50=%s p95=%s statuses=%v",
		latencies[len(latencies)/2], latencies[len(latencies)*95/100], statusCounts)
}
