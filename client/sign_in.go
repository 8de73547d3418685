package client

import (
	"context"
	"net/http"
)

// IdentityProvider is the OpenID Connect provider of a cluster, and the public client with which programs sign in.
type IdentityProvider struct {
	Issuer   string   `json:"issuer"`
	ClientID string   `json:"client_id"`
	Scopes   []string `json:"scopes"`
}

// GetIdentityProvider needs no credentials. The status is 404 if the cluster accepts only API keys.
func (c *Client) GetIdentityProvider(ctx context.Context) (provider IdentityProvider, err error) {
	_, err = c.Call(ctx, http.MethodGet, "/api/v1/sign-in", nil, &provider)
	return provider, err
}
