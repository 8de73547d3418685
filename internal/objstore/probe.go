package objstore

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	probeKeyPrefix = "probes/"
	probeInterval  = 30 * time.Second
	// failedProbeInterval replaces it after a failure, during which no object counts as a copy.
	failedProbeInterval = 5 * time.Second
	// accessCheckTimeout bounds the delay that an unreachable store adds to the start of a node.
	accessCheckTimeout = 2 * time.Second
)

// listKeyPerEndpoint returns keys with prefix, one on each endpoint.
func (c *Client) listKeyPerEndpoint(prefix string) []string {
	keys := map[*endpoint]string{}
	for number := 0; len(keys) < len(c.endpoints); number++ {
		key := prefix + strconv.Itoa(number)
		keys[c.getEndpoint(key)] = key
	}
	return slices.Collect(maps.Values(keys))
}

// probeEndpoints writes a new object to each endpoint with write, deletes it, and requests a listing, which backups
// need.
func (c *Client) probeEndpoints(ctx context.Context, write func(context.Context, string, []byte) error) error {
	prefix := probeKeyPrefix + rand.Text() + "-"
	keys := c.listKeyPerEndpoint(prefix)
	err := admission.ForEach(ctx, len(keys), len(keys), func(ctx context.Context, index int) error {
		if err := write(ctx, keys[index], []byte(keys[index])); err != nil {
			return err
		}
		return c.Delete(ctx, keys[index])
	})
	if err != nil {
		return err
	}
	return c.List(ctx, prefix, func(Object) {})
}

// CheckAccess returns an error only if the store refuses a write, a delete or a listing for a reason that no retry can
// change.
func (c *Client) CheckAccess(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	if err := c.probeEndpoints(ctx, c.upload); model.HasCode(err, model.CodeMisconfigured) {
		return err
	}
	return nil
}

// Monitor periodically writes, reads, deletes and lists objects on each endpoint. It is safe for concurrent use.
type Monitor struct {
	Client *Client
	// CheckLocation is optional. Its error, that Client has another location than the cluster, fails a probe.
	CheckLocation func(context.Context) error
	result        atomic.Pointer[probeResult]
	hasVersioning atomic.Pointer[bool]
}

// probeResult is the outcome of the last probe.
type probeResult struct {
	err error
	// time is the start of the last successful probe, or else the end of the first of the consecutive failed ones.
	time time.Time
}

// Run probes until ctx ends, and calls reportFailure when the probes start to fail.
func (m *Monitor) Run(ctx context.Context, reportFailure func(error)) {
	for ctx.Err() == nil {
		var group sync.WaitGroup
		group.Go(func() {
			if isEnabled, err := m.Client.fetchVersioning(ctx); err == nil {
				m.hasVersioning.Store(&isEnabled)
			}
		})
		startTime, interval := time.Now(), failedProbeInterval
		switch previous, err := m.result.Load(), m.probe(ctx); {
		case err == nil:
			m.result.Store(&probeResult{time: startTime})
			interval = probeInterval
		case ctx.Err() != nil:
		case previous != nil && previous.err != nil:
			m.result.Store(&probeResult{err: err, time: previous.time})
		default:
			m.result.Store(&probeResult{err: err, time: time.Now()})
			reportFailure(err)
		}
		group.Wait()
		_ = admission.Sleep(ctx, interval) // The loop's condition handles the end of ctx.
	}
}

func (m *Monitor) probe(ctx context.Context) error {
	if m.CheckLocation != nil {
		if err := m.CheckLocation(ctx); err != nil {
			return err
		}
	}
	return m.Client.probeEndpoints(ctx, m.Client.Put)
}

// GetFailure returns the error of the last probe or of a current outage, or nil.
func (m *Monitor) GetFailure() error {
	_, err := m.GetState()
	return err
}

// GetState returns GetFailure, and how long ago that failure was first seen or else the last successful probe began.
// Before the first result, that age is a year.
func (m *Monitor) GetState() (age time.Duration, _ error) {
	age = 365 * model.Day
	if result := m.result.Load(); result != nil {
		if age = time.Since(result.time); result.err != nil {
			return age, result.err
		}
	}
	for _, target := range m.Client.endpoints {
		if cause, duration := target.lastError.Load(), target.outage.getDuration(time.Now()); cause != nil &&
			duration > OutageDelay {
			return duration - OutageDelay, model.Errorf(model.CodeUnavailable,
				"all requests to object store host=%s fail: %v", target.host, *cause)
		}
	}
	return age, nil
}
