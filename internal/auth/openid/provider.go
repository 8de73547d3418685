// Package openid is an OpenID Connect relying party: it verifies a provider's tokens and runs its sign-in flow.
// It keeps no state per user, so every node can serve every step.
package openid

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/epochstore/epochstore/internal/auth/certificates"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	requestTimeout = 10 * time.Second
	// refreshInterval bounds how long a key that the provider has withdrawn still verifies tokens.
	refreshInterval = time.Minute
	retryInterval   = 5 * time.Second
	// minRefreshInterval bounds the requests that tokens with unknown keys can cause.
	minRefreshInterval = time.Second
	maxKeySetBytes     = 1 << 20
	maxConnectionCount = 32
	tokenCacheBytes    = 4 << 20
)

// Options is the provider's part of the configuration section security.oidc. docs/sign-in.md describes each key.
type Options struct {
	Issuer           string   `yaml:"issuer"`
	ClientID         string   `yaml:"client_id"`
	ClientSecretFile string   `yaml:"client_secret_file"`
	CLIClientID      string   `yaml:"cli_client_id"`
	Audiences        []string `yaml:"audiences"`
	RequestScopes    []string `yaml:"request_scopes"`
	GroupsClaim      string   `yaml:"groups_claim"`
	CAFile           string   `yaml:"ca_file"`
}

// Validate checks the options without contacting the provider.
func (o *Options) Validate() error {
	issuer, err := url.Parse(o.Issuer)
	switch {
	case o.Issuer == "" || o.ClientID == "":
		return errors.New("security.oidc needs issuer and client_id")
	case err != nil || issuer.Host == "" || issuer.RawQuery != "" ||
		issuer.Scheme != "https" && (issuer.Scheme != "http" || !fileutil.IsLoopback(issuer.Host)):
		return fmt.Errorf("security.oidc.issuer=%q must be an https URL without a query, or an http URL on loopback", o.Issuer)
	}
	return nil
}

// metadata is what the provider has published at one time. It is immutable.
type metadata struct {
	AuthorizationURL      string   `json:"authorization_endpoint"`
	TokenURL              string   `json:"token_endpoint"`
	RevocationURL         string   `json:"revocation_endpoint"`
	KeySetURL             string   `json:"jwks_uri"`
	Scopes                []string `json:"scopes_supported"`
	AuthenticationMethods []string `json:"token_endpoint_auth_methods_supported"`

	keys []jose.JSONWebKey
}

// Provider is safe for concurrent use.
type Provider struct {
	options    Options
	getTime    func() time.Time
	httpClient *http.Client
	// Authorities is that of ca_file, or nil.
	Authorities *certificates.Source

	metadata    atomic.Pointer[metadata] // Nil until the provider has answered once.
	failure     atomic.Pointer[error]    // Of the last refresh, or nil.
	refreshes   singleflight.Group
	refreshedAt time.Time // Used only in a call of refreshes.
	tokens      *cache.Cache[tokenDigest, *verifiedToken]
}

// NewProvider contacts nobody, so that a node starts while the provider is down.
func NewProvider(options Options, getTime func() time.Time) (*Provider, error) {
	options.CLIClientID, options.GroupsClaim = cmp.Or(options.CLIClientID, options.ClientID), cmp.Or(options.GroupsClaim, "groups")
	authorities, err := certificates.Open(certificates.Files{CAFile: options.CAFile})
	if err != nil {
		return nil, fmt.Errorf("security.oidc.ca_file: %w", err)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost = maxConnectionCount
	provider := &Provider{
		options: options, getTime: getTime, Authorities: authorities,
		httpClient: &http.Client{Transport: authorities.WrapTransport(transport), Timeout: requestTimeout},
		tokens:     cache.New[tokenDigest, *verifiedToken](tokenCacheBytes),
	}
	_, err = provider.readClientSecret()
	return provider, err
}

// Run follows the provider's metadata and keys until ctx ends. While it is unreachable, the last ones stay in effect.
func (p *Provider) Run(ctx context.Context) {
	defer p.httpClient.CloseIdleConnections()
	for {
		interval := refreshInterval
		if _, err := p.refreshMetadata(ctx); err != nil {
			interval = retryInterval
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// GetFailure returns the error of the last attempt to read the provider's metadata and keys, or nil.
func (p *Provider) GetFailure() error {
	if failure := p.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (p *Provider) getMetadata(ctx context.Context) (*metadata, error) {
	if current := p.metadata.Load(); current != nil {
		return current, nil
	}
	return p.refreshMetadata(ctx)
}

// refreshMetadata reads the provider's metadata and keys. Concurrent calls share one read. The error is retryable.
func (p *Provider) refreshMetadata(ctx context.Context) (*metadata, error) {
	results := p.refreshes.DoChan("", func() (any, error) {
		time.Sleep(time.Until(p.refreshedAt.Add(minRefreshInterval)))
		p.refreshedAt = time.Now()
		next, err := p.fetchMetadata(context.WithoutCancel(ctx))
		if err != nil {
			err = model.Errorf(model.CodeUnavailable, "read the keys of the identity provider with issuer=%s: %.400v",
				p.options.Issuer, err)
			if p.failure.Swap(&err) == nil {
				slog.Error("the identity provider has failed, so its previous keys remain in effect", "error", err)
			}
			return nil, err
		}
		p.failure.Store(nil)
		if !reflect.DeepEqual(next, p.metadata.Load()) { // A new pointer invalidates the verified tokens.
			p.metadata.Store(next)
		}
		return nil, nil
	})
	select {
	case result := <-results:
		return p.metadata.Load(), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fetchMetadata replaces oidc.RemoteKeySet, which keeps a withdrawn key, and sends a request for every bad signature.
func (p *Provider) fetchMetadata(ctx context.Context) (*metadata, error) {
	discovered, err := oidc.NewProvider(oidc.ClientContext(ctx, p.httpClient), p.options.Issuer)
	if err != nil {
		return nil, err
	}
	result := &metadata{}
	if err := discovered.Claims(result); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, result.KeySetURL, http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := p.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var keySet struct{ Keys []json.RawMessage }
	err = json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&keySet)
	if err != nil || response.StatusCode != http.StatusOK || keySet.Keys == nil {
		return nil, fmt.Errorf("jwks_uri=%s has returned status=%d and no key set", result.KeySetURL, response.StatusCode)
	}
	for _, encodedKey := range keySet.Keys {
		var key jose.JSONWebKey // RFC 7517 has a reader skip the keys that it does not understand.
		if key.UnmarshalJSON(encodedKey) == nil && key.IsPublic() && key.Use != "enc" {
			result.keys = append(result.keys, key)
		}
	}
	return result, nil
}
