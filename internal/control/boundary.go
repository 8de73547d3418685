package control

import "github.com/epochstore/epochstore/internal/catalog"

// GetFlushBoundary is catalog.State.GetFlushBoundary on this node's copy of the catalog.
func (c *Client) GetFlushBoundary(epoch *catalog.Epoch) (*catalog.FlushBoundary, error) {
	return c.state.GetFlushBoundary(epoch)
}
