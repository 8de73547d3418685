package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"time"
)

const recordingFileName = "recording-v1.gob"

// event is an ingest request that the cluster accepted or, if CheckDelay is set, a check.
type event struct {
	Time       time.Time
	Path       string
	Header     http.Header
	Body       []byte
	CheckDelay time.Duration // From the onset.
}

func (e event) sendRequest(ctx context.Context, clusterURL, tenant string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, clusterURL+e.Path, bytes.NewReader(e.Body))
	if err != nil {
		return nil, err
	}
	request.Header = e.Header.Clone()
	request.Header.Set("X-Scope-OrgID", tenant)
	return httpClient.Do(request)
}

// recorder is a proxy that adds a tenant to ingest requests and writes the accepted ones to a file.
type recorder struct {
	clusterURL, tenant string
	server             *httptest.Server
	file               *os.File

	mutex   sync.Mutex
	encoder *gob.Encoder
}

func startRecorder(path, clusterURL, tenant string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &recorder{clusterURL: clusterURL, tenant: tenant, file: file, encoder: gob.NewEncoder(file)}
	r.server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := r.forwardRequest(writer, request); err != nil {
			log.Printf("%s: forward path=%s: %v", tenant, request.URL.Path, err)
			http.Error(writer, err.Error(), http.StatusBadGateway)
		}
	}))
	return r, nil
}

func (r *recorder) forwardRequest(writer http.ResponseWriter, request *http.Request) error {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return err
	}
	receivedEvent := event{Path: request.URL.Path, Header: request.Header, Body: body}
	response, err := receivedEvent.sendRequest(request.Context(), r.clusterURL, r.tenant)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		log.Printf("%s: path=%s got status=%d", r.tenant, receivedEvent.Path, response.StatusCode)
	} else if err := r.appendEvent(receivedEvent); err != nil {
		return err
	}
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	_, err = io.Copy(writer, response.Body)
	return err
}

func (r *recorder) appendEvent(addedEvent event) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addedEvent.Time = time.Now()
	return r.encoder.Encode(addedEvent)
}

func (r *recorder) close() {
	r.server.Close()
	r.file.Close()
}

// readRecording returns the complete events of a file, which may still be growing.
func readRecording(path string) (events []event, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := gob.NewDecoder(file); ; {
		var next event
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		events = append(events, next)
	}
}
