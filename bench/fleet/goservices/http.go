package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
)

var httpClient = &http.Client{
	Timeout:   4 * time.Second,
	Transport: otelhttp.NewTransport(&http.Transport{DialContext: dialLoopback, MaxIdleConnsPerHost: 16}),
}

// dialLoopback replaces DNS: every host name resolves to 127.0.0.1.
func dialLoopback(ctx context.Context, network, address string) (net.Conn, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:"+port)
}

// rejectionError is a 4xx status that is passed on to the caller.
type rejectionError int

func (e rejectionError) Error() string { return http.StatusText(int(e)) }

// jsonHandler returns the body of a response, or an error.
type jsonHandler func(*http.Request) (any, error)

func (handle jsonHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := handle(request)
	if rejection, isRejected := errors.AsType[rejectionError](err); isRejected {
		http.Error(writer, err.Error(), int(rejection))
	} else if err != nil {
		slog.ErrorContext(request.Context(), "request failed", "route", request.Pattern, "error", err)
		http.Error(writer, "internal error", http.StatusInternalServerError)
	} else if err := json.NewEncoder(writer).Encode(body); err != nil {
		slog.WarnContext(request.Context(), "response not written", "error", err)
	}
}

// callService posts body to a random instance of service and decodes the response into result.
func callService(ctx context.Context, service, path string, body, result any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	ports := mustReadSettings().Ports[service]
	url := fmt.Sprintf("http://%s:%d%s", service, ports[rand.IntN(len(ports))], path)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusPaymentRequired:
		return rejectionError(response.StatusCode)
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("upstream returned status=%d", response.StatusCode)
	}
	return json.Unmarshal(content, result)
}
