// Package client is the Go client of epochstore: ingest with sequencing and watermarks, snapshots, queries,
// investigations and administration.
//
// Every call retries transient failures with jittered exponential backoff and fails over between the configured nodes,
// until its context ends or Options.RetryTimeout passes. A Client is safe for concurrent use. A retried
// CreateSnapshot or Investigate can leave an unused pin until its lease ends.
//
//	store, err := client.New(client.Options{URLs: urls, APIKey: key})
//	stream := store.NewStream(client.StreamKey{Signal: client.Logs, Source: "host-17", Session: client.NewSession()})
//	ack, err := stream.Send(ctx, client.Payload{Body: otlpProtobuf, Watermark: flushTime})
//	snapshot, err := store.CreateSnapshot(ctx, ack.CommitToken)
//	result, err := store.Investigate(ctx, client.InvestigationRequest{Service: "checkout", Snapshot: snapshot.ID})
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	defaultMaxConnectionsPerNode = 256
	defaultIngestTimeout         = 15 * time.Second
	defaultSequenceGapTimeout    = time.Minute
	defaultMaxBackoff            = 5 * time.Second
	initialBackoff               = 50 * time.Millisecond
	dialTimeout                  = 2 * time.Second
	maxRedirectCount             = 10
	minUploadBytesPerSecond      = 4 << 10
	transportBufferBytes         = 64 << 10 // Most batches then need one write.
)

// Options configures a Client. Only URLs is required.
type Options struct {
	URLs   []string // Base URLs of nodes, such as "https://node-1:4318". Any node serves the whole API.
	APIKey string
	// GetToken, if set, returns a user's token for each call, or "" to send APIKey.
	GetToken  func(context.Context) (string, error)
	Tenant    string // Selects the tenant of a user, or on a cluster without API keys.
	TLSConfig *tls.Config
	Transport http.RoundTripper // If set, it sends all requests, and the options of connections do not apply.
	// RetryTimeout is the time after which a call starts no further attempt. Zero retries until the context ends.
	// A negative value disables retries.
	RetryTimeout time.Duration
	// IngestTimeout bounds the first attempt to send a batch. For a large batch on a slow link, it doubles after each
	// timeout. Default: 15 s.
	IngestTimeout         time.Duration
	MaxBackoff            time.Duration // Default: 5 s.
	MaxConnectionsPerNode int           // Default: 256.
	// SequenceGapTimeout is how long every attempt must report a sequence gap before the gap is returned as an error.
	// A deposed leader can report a gap that does not exist. Default: 1 minute.
	SequenceGapTimeout time.Duration
	// OnRetry, if set, is called with the error of each attempt that is retried.
	OnRetry func(error)
}

// Client is a connection pool to one cluster.
type Client struct {
	options     Options
	httpClient  *http.Client
	probeClient *http.Client // Does not wait for a connection of httpClient.
	createdAt   time.Time
	nodes       []*node
	nextNode    atomic.Uint64
	baseHeaders http.Header
	affinity    affinityTable
}

// New returns a Client. It opens no connection.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("no node URL is given")
	}
	options.IngestTimeout = cmp.Or(options.IngestTimeout, defaultIngestTimeout)
	options.MaxBackoff = cmp.Or(options.MaxBackoff, defaultMaxBackoff)
	options.SequenceGapTimeout = cmp.Or(options.SequenceGapTimeout, defaultSequenceGapTimeout)
	maxConnections := cmp.Or(options.MaxConnectionsPerNode, defaultMaxConnectionsPerNode)
	c := &Client{options: options, baseHeaders: http.Header{}, createdAt: time.Now()}
	c.httpClient = &http.Client{CheckRedirect: checkRedirect, Transport: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     options.TLSConfig,
		TLSHandshakeTimeout: 5 * dialTimeout,
		MaxConnsPerHost:     maxConnections,
		MaxIdleConnsPerHost: maxConnections,
		IdleConnTimeout:     time.Minute,
		WriteBufferSize:     transportBufferBytes,
	}}
	c.probeClient = &http.Client{Timeout: dialTimeout, Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: options.TLSConfig, DisableKeepAlives: true,
	}}
	if options.Transport != nil {
		c.httpClient.Transport, c.probeClient.Transport = options.Transport, options.Transport
	}
	for _, text := range options.URLs {
		parsedURL, err := url.Parse(text)
		if err != nil || parsedURL.Host == "" || (parsedURL.Scheme != "http" && parsedURL.Scheme != "https") {
			return nil, fmt.Errorf("url=%q is not of the form http://host:port or https://host:port", text)
		}
		c.nodes = append(c.nodes, &node{url: strings.TrimSuffix(text, "/")})
	}
	c.nextNode.Store(rand.Uint64N(uint64(len(c.nodes))))
	if options.APIKey != "" {
		c.baseHeaders.Set("Authorization", "Bearer "+options.APIKey)
	}
	if options.Tenant != "" {
		c.baseHeaders.Set("X-Scope-OrgID", options.Tenant)
	}
	return c, validateHeaderValues(options.APIKey, options.Tenant)
}

// checkRedirect follows no redirect that turns a request into a GET without its body, whose success would confirm
// nothing.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if next.Method != previous[0].Method || len(previous) >= maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Response is a successful HTTP response.
type Response struct {
	Header http.Header // Has the timings and scan statistics of a read.
	Body   []byte
}

// Call sends a request to a JSON endpoint. A non-nil request is the JSON body, and a non-nil result receives the
// decoded response; numbers in untyped fields become json.Number.
func (c *Client) Call(ctx context.Context, method, path string, request, result any) (Response, error) {
	var body []byte
	if request != nil {
		var err error
		body, err = json.Marshal(request)
		if err != nil {
			return Response{}, fmt.Errorf("encode the request to %s: %w", path, err)
		}
	}
	response, err := c.sendWithRetries(ctx, httpRequest{
		method: method, path: path, header: http.Header{"Content-Type": {"application/json"}}, body: body,
		isConfirmation: func(header http.Header) bool { // The API has no page, but proxies answer with one.
			return !strings.HasPrefix(header.Get("Content-Type"), "text/html")
		},
	})
	if err != nil || result == nil {
		return response, err
	}
	decoder := json.NewDecoder(bytes.NewReader(response.Body))
	decoder.UseNumber()
	if err := decoder.Decode(result); err != nil {
		return response, fmt.Errorf("decode the response of %s: %w", path, err)
	}
	return response, nil
}

type httpRequest struct {
	method         string
	path           string
	header         http.Header
	body           []byte
	attemptTimeout time.Duration // Zero is unlimited.
	source         string        // Of a batch. Empty selects nodes in rotation.
	// isConfirmation reports whether a response with a status of 2xx is the store's.
	isConfirmation func(http.Header) bool
}

func (c *Client) sendWithRetries(ctx context.Context, request httpRequest) (Response, error) {
	maps.Copy(request.header, c.baseHeaders)
	if c.options.GetToken != nil {
		token, err := c.options.GetToken(ctx)
		if err != nil {
			return Response{}, err
		}
		if token != "" {
			request.header.Set("Authorization", "Bearer "+token)
		}
	}
	startTime := time.Now()
	nodeIndex, hasAffinity := c.affinity.getNode(request.source)
	if !hasAffinity {
		nodeIndex = int(c.nextNode.Add(1) % uint64(len(c.nodes)))
	}
	nodeIndex = c.avoidDownNode(nodeIndex)
	var retryDeadline time.Time
	if c.options.RetryTimeout != 0 {
		retryDeadline = startTime.Add(c.options.RetryTimeout)
	}
	maxAttemptTimeout := request.attemptTimeout + time.Duration(len(request.body))*time.Second/minUploadBytesPerSecond
	lastGapFreeTime, foreignCount := startTime, 0
	for attemptCount := 1; ; attemptCount++ {
		nodeIndex = c.selectNode(nodeIndex)
		response, err := c.sendOnce(ctx, c.nodes[nodeIndex], request, retryDeadline)
		if err == nil {
			c.updateAffinity(request.source, nodeIndex, response.Header)
			return response, nil
		}
		if !IsSequenceGap(err) {
			lastGapFreeTime = time.Now()
		}
		if errors.Is(err, context.DeadlineExceeded) {
			request.attemptTimeout = min(2*request.attemptTimeout, maxAttemptTimeout)
		}
		canRetry := isRetryable(err)
		if foreignCount++; !isForeign(err) {
			foreignCount = 0
		} else if foreignCount < len(c.nodes) { // Another URL may lead to the store.
			canRetry = true
		}
		if !canRetry || ctx.Err() != nil ||
			(IsSequenceGap(err) && time.Since(lastGapFreeTime) > c.options.SequenceGapTimeout) {
			c.updateAffinity(request.source, (nodeIndex+1)%len(c.nodes), nil) // The fault may be that node's alone.
			return Response{}, err
		}
		delay := c.computeRetryDelay(err, attemptCount)
		if !retryDeadline.IsZero() && time.Until(retryDeadline) < delay {
			return Response{}, err
		}
		if c.options.OnRetry != nil {
			c.options.OnRetry(err)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return Response{}, fmt.Errorf("%w; the last attempt failed: %w", context.Cause(ctx), err)
		}
		preferredIndex, upIndex := c.findPreferredNode(response.Header), c.avoidDownNode(nodeIndex)
		switch isRateLimited := HasStatus(err, http.StatusTooManyRequests); {
		case isRateLimited && preferredIndex >= 0:
			nodeIndex, hasAffinity = c.avoidDownNode(preferredIndex), true
		case isRateLimited && hasAffinity: // Another node would only forward the batch to the leader that has refused it.
		case upIndex != nodeIndex:
			nodeIndex = upIndex
		default:
			nodeIndex++
		}
	}
}

// computeRetryDelay returns a backoff with jitter. A 503 may concern only the node that sent it, so its Retry-After
// applies once every node has been tried.
func (c *Client) computeRetryDelay(err error, attemptCount int) time.Duration {
	backoff := min(c.options.MaxBackoff, initialBackoff<<min(attemptCount/len(c.nodes), 20))
	delay := backoff/2 + rand.N(backoff/2+1)
	refusal, ok := errors.AsType[*Error](err)
	if ok && (refusal.StatusCode == http.StatusTooManyRequests || attemptCount >= len(c.nodes)) {
		delay = max(delay, refusal.RetryAfter+rand.N(refusal.RetryAfter/4+1))
	}
	return delay
}

// sendOnce also returns the Header of a refusal.
func (c *Client) sendOnce(
	ctx context.Context, target *node, request httpRequest, retryDeadline time.Time,
) (Response, error) {
	watchedContext, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	defer time.AfterFunc(maxSilence, func() { c.watchAttempt(watchedContext, target, retryDeadline, abandon) }).Stop()
	attemptContext := watchedContext
	if request.attemptTimeout > 0 {
		var cancel context.CancelFunc
		attemptContext, cancel = context.WithTimeout(watchedContext, request.attemptTimeout)
		defer cancel()
	}
	outgoingRequest, err := http.NewRequestWithContext(attemptContext, request.method, target.url+request.path,
		bytes.NewReader(request.body))
	if err != nil {
		return Response{}, newArgumentError("path=%q: %v", request.path, err)
	}
	outgoingRequest.Header = request.header
	var body []byte
	response, err := c.httpClient.Do(outgoingRequest)
	if err == nil {
		c.recordResponse(target)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		if ctx.Err() == nil {
			target.isDown.Store(true)
		}
		return Response{}, err
	}
	if response.StatusCode/100 != 2 || !request.isConfirmation(response.Header) {
		return Response{Header: response.Header}, parseError(response, body)
	}
	return Response{Header: response.Header, Body: body}, nil
}
