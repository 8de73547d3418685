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
	failure       atomic.Pointer[error]
	hasVersioning atomic.Pointer[bool]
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
		err := m.probe(ctx)
		if err == nil {
			m.failure.Store(nil)
		} else if ctx.Err() == nil && m.failure.Swap(&err) == nil {
			reportFailure(err)
		}
		group.Wait()
		_ = admission.Sleep(ctx, probeInterval) // The loop's condition handles the end of ctx.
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
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	for _, target := range m.Client.endpoints {
		if cause := target.lastError.Load(); cause != nil && target.outage.isActive(time.Now()) {
			return model.Errorf(model.CodeUnavailable, "all requests to object store host=%s fail: %v", target.host, *cause)
		}
	}
	return nil
}
