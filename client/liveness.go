package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A machine that loses its power or its network sends no reset, so a request to it would wait for its timeout or for TCP
// keepalives, which take minutes. A request may also just be slow. A probe tells the two apart.

// maxSilence is how long a node may answer nothing, while requests wait, before it is probed.
const maxSilence = 500 * time.Millisecond

// watchAttempt calls cancel if target stops answering while another node is not down. It watches until ctx ends.
func (c *Client) watchAttempt(ctx context.Context, target *node, cancel context.CancelCauseFunc) {
	for {
		hasAlternative := slices.ContainsFunc(c.nodes, func(other *node) bool { return other != target && !other.isDown.Load() })
		if hasAlternative && time.Since(c.createdAt)-time.Duration(target.lastResponseNanos.Load()) >= maxSilence {
			if _, err, _ := target.livenessProbes.Do("", func() (any, error) { return nil, c.probeLiveness(target) }); err != nil {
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

// probeLiveness succeeds if target sends any response.
func (c *Client) probeLiveness(target *node) error {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, target.url+"/ready", http.NoBody)
	if err != nil {
		return err
	}
	response, err := c.probeClient.Do(request)
	if err != nil {
		return err
	}
	c.recordResponse(target)
	return response.Body.Close()
}

func (c *Client) recordResponse(target *node) {
	target.lastResponseNanos.Store(int64(time.Since(c.createdAt)))
}
