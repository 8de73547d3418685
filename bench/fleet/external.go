package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"
)

// externalAPI is a mock of a third party, which sends no telemetry. Its latency is log-normal.
type externalAPI struct {
	medianLatencyNanos atomic.Int64
	isKeyRevoked       atomic.Bool
	resetPercent       atomic.Int64
	declinedRatio      float64
}

func (api *externalAPI) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	time.Sleep(time.Duration(float64(api.medianLatencyNanos.Load()) * math.Exp(0.4*rand.NormFloat64())))
	if rand.Int64N(100) < api.resetPercent.Load() {
		panic(http.ErrAbortHandler) // The server closes the connection without a response.
	}
	if api.isKeyRevoked.Load() {
		writer.WriteHeader(http.StatusUnauthorized)
	} else if rand.Float64() < api.declinedRatio {
		writer.WriteHeader(http.StatusPaymentRequired)
	}
	fmt.Fprint(writer, "{}")
}

// startExternalAPI returns the port on which api listens.
func (f *fleet) startExternalAPI(api *externalAPI, medianLatency time.Duration) int {
	api.medianLatencyNanos.Store(int64(medianLatency))
	listening := httptest.NewServer(api)
	f.cleanups = append(f.cleanups, listening.Close)
	return listening.Listener.Addr().(*net.TCPAddr).Port
}
