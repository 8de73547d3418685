package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A machine that loses its power or its network sends no reset, so a request to it would wait for its timeout or for
// TCP keepalives, which take minutes. A request may also just be slow. A probe tells the two apart.

// maxSilence is how long a node may answer nothing, while requests wait, before it is probed.
const maxSilence = 500 * time.Millisecond

// watchAttempt calls cancel if target stops answering while another node is not down, or after a positive
// Options.RetryTimeout has ended at retryDeadline. It watches until ctx ends.
func (c *Client) watchAttempt(
	ctx context.Context, target *node, retryDeadline time.Time, cancel context.CancelCauseFunc,
) {
	for {
		canAbandon := c.nodes[c.selectNode(slices.Index(c.nodes, target)+1)].isAlternativeTo(target) ||
			(c.options.RetryTimeout > 0 && time.Now().After(retryDeadline))
		if canAbandon && time.Since(c.createdAt)-time.Duration(target.lastResponseNanos.Load()) >= maxSilence {
			if err := c.probeNode(target); err != nil {
				cancel(fmt.Errorf("url=%s has stopped answering: %s", target.url, err.Error()))
				return
			}
		}
		select {
		case <-time.After(maxSilence):
		case <-ctx.Done():
			return
		}
	}
}

func (n *node) isAlternativeTo(other *node) bool { return n != other && !n.isDown.Load() }

// probeNode requests /ready, and succeeds if target sends any response. Status 200 also marks target as up.
// Concurrent calls share one request.
func (c *Client) probeNode(target *node) error {
	_, err, _ := target.probes.Do("", func() (any, error) {
		request, err := http.NewRequest(http.MethodGet, target.url+"/ready", http.NoBody)
		if err != nil {
			return nil, err
		}
		request.Header = c.baseHeaders // A proxy may require the API key.
		response, err := c.probeClient.Do(request)
		if err != nil {
			return nil, err
		}
		c.recordResponse(target)
		if response.StatusCode == http.StatusOK {
			target.isDown.Store(false)
		}
		return nil, response.Body.Close()
	})
	return err
}

func (c *Client) recordResponse(target *node) {
	target.lastResponseNanos.Store(int64(time.Since(c.createdAt)))
}
