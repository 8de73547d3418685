package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/fileutil"
)

const providerTimeout = 15 * time.Second

// login is the stored result of "epochstore login".
type login struct {
	URLs          []string      `json:"urls"` // The token is sent to no other node.
	Client        oauth2.Config `json:"client"`
	RevocationURL string        `json:"revocation_url,omitempty"`
	CAFile        string        `json:"ca_file,omitempty"` // Of the provider.
	IDToken       string        `json:"id_token"`
	RefreshToken  string        `json:"refresh_token,omitempty"`
	// RenewAt is the middle of the token's lifetime, since a request ends when its token expires.
	RenewAt   time.Time `json:"renew_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

func (l *login) hasURL(url string) bool { return slices.Contains(l.URLs, strings.TrimSuffix(url, "/")) }

func (l *login) hasAllURLs(urls []string) bool {
	return !slices.ContainsFunc(urls, func(url string) bool { return !l.hasURL(url) })
}

func (l *login) newHTTPClient() (_ *http.Client, err error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if l.CAFile != "" {
		transport.TLSClientConfig, err = client.LoadTLSConfig(l.CAFile)
	}
	return &http.Client{Transport: transport, Timeout: providerTimeout}, err
}

// setTokens reads the ID token without verifying it, which the nodes do. It returns the user's name.
func (l *login) setTokens(tokens *oauth2.Token) (string, error) {
	idToken, _ := tokens.Extra("id_token").(string)
	if idToken == "" && l.IDToken != "" { // Section 12.2 of OpenID Connect Core lets a renewal omit it.
		if l.RefreshToken = cmp.Or(tokens.RefreshToken, l.RefreshToken); time.Now().Before(l.ExpiresAt) {
			l.RenewAt = l.ExpiresAt // The cluster can refuse the access token.
			return "", nil
		}
		idToken = tokens.AccessToken
	}
	name, lifetime, err := openid.ReadUnverifiedToken(idToken)
	if err != nil {
		return "", fmt.Errorf("the identity provider has returned no valid id_token: %w", err)
	}
	l.IDToken, l.RefreshToken = idToken, cmp.Or(tokens.RefreshToken, l.RefreshToken)
	l.RenewAt, l.ExpiresAt = time.Now().Add(lifetime/2), time.Now().Add(lifetime)
	return name, nil
}

func (l *login) renewTokens(ctx context.Context) error {
	httpClient, err := l.newHTTPClient()
	if err != nil {
		return err
	}
	tokens, err := l.Client.TokenSource(oidc.ClientContext(ctx, httpClient), &oauth2.Token{RefreshToken: l.RefreshToken}).Token()
	if err == nil {
		_, err = l.setTokens(tokens)
	}
	return err
}

func getLoginsPath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "epochstore", "logins.json"), err
}

func parseLogins(path string, content []byte) (logins []login, err error) {
	if len(content) > 0 && json.Unmarshal(content, &logins) != nil {
		return nil, fmt.Errorf(`path=%s is malformed; delete it and run "epochstore login"`, path)
	}
	return logins, nil
}

// findLogin returns the login that has all of urls, or nil.
func findLogin(urls []string) (*login, error) {
	path, err := getLoginsPath()
	if err != nil {
		return nil, nil //nolint:nilerr // A user without a home directory has no login.
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	logins, err := parseLogins(path, content)
	if index := slices.IndexFunc(logins, func(l login) bool { return l.hasAllURLs(urls) }); index >= 0 {
		return &logins[index], nil
	}
	return nil, err
}

// updateLogins excludes other processes, since a provider can accept each refresh token only once.
func updateLogins(update func([]login) []login) error {
	path, err := getLoginsPath()
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	return fileutil.UpdateFile(path, func(content []byte) ([]byte, error) {
		logins, err := parseLogins(path, content)
		if err != nil {
			return nil, err
		}
		return json.Marshal(update(logins))
	})
}

// getLoginToken returns the ID token for urls, or "" if there is no login. It renews the token when that is due.
func getLoginToken(ctx context.Context, urls []string) (string, error) {
	current, err := findLogin(urls)
	if current == nil {
		return "", err
	}
	var renewalErr error
	if current.RefreshToken != "" && time.Now().After(current.RenewAt) {
		err = updateLogins(func(logins []login) []login {
			for index := range logins {
				if stored := &logins[index]; stored.hasAllURLs(urls) {
					if current = stored; time.Now().After(stored.RenewAt) {
						renewalErr = stored.renewTokens(context.WithoutCancel(ctx))
					}
				}
			}
			return logins
		})
	}
	if renewalErr != nil && time.Now().After(current.ExpiresAt) {
		return "", fmt.Errorf(`the login has expired, so run "epochstore login"; its renewal failed: %w`, renewalErr)
	}
	return current.IDToken, err
}

func newLoginCommand() *cobra.Command {
	var flags connectionFlags
	var providerCAFile string
	command := &cobra.Command{
		Use:   "login",
		Short: "Sign in at the cluster's identity provider, for later commands with the same --url and no API key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.resolveOptions()
			if err != nil {
				return err
			}
			result := login{}
			if providerCAFile != "" {
				if result.CAFile, err = filepath.Abs(providerCAFile); err != nil {
					return err
				}
			}
			for _, url := range options.URLs {
				result.URLs = append(result.URLs, strings.TrimSuffix(url, "/"))
			}
			name, err := runDeviceFlow(command, options, &result)
			if err != nil {
				return err
			}
			err = updateLogins(func(logins []login) []login {
				return append(slices.DeleteFunc(logins, func(l login) bool { return slices.ContainsFunc(l.URLs, result.hasURL) }), result)
			})
			return flags.printConfirmation(command, err, "Signed in as "+name+".")
		},
	}
	flags.registerInteractive(command)
	command.Flags().StringVar(&providerCAFile, "provider-ca-file", "", "PEM certificates to trust for the identity provider")
	return command
}

// runDeviceFlow completes result by RFC 8628, which needs no browser on this machine. It returns the user's name.
func runDeviceFlow(command *cobra.Command, options client.Options, result *login) (string, error) {
	connection, err := client.New(options)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	description, err := connection.GetIdentityProvider(command.Context())
	if err != nil {
		return "", err
	}
	httpClient, err := result.newHTTPClient()
	if err != nil {
		return "", err
	}
	ctx := oidc.ClientContext(command.Context(), httpClient)
	provider, err := oidc.NewProvider(ctx, description.Issuer)
	var endpoints struct {
		RevocationURL string `json:"revocation_endpoint"`
	}
	if err == nil {
		err = provider.Claims(&endpoints)
	}
	if err != nil {
		return "", fmt.Errorf("read the metadata of issuer=%s: %w", description.Issuer, err)
	}
	result.RevocationURL = endpoints.RevocationURL
	result.Client = oauth2.Config{ClientID: description.ClientID, Scopes: description.Scopes, Endpoint: provider.Endpoint()}
	result.Client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	verifier := oauth2.GenerateVerifier() // A provider can require PKCE for every grant of a client.
	authorization, err := result.Client.DeviceAuth(ctx, oauth2.S256ChallengeOption(verifier))
	if err != nil {
		return "", fmt.Errorf("security.oidc.cli_client_id=%q must be a public client with the device authorization grant: %w",
			description.ClientID, err)
	}
	command.PrintErrf("Open %s and confirm the code %s.\n",
		cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI), authorization.UserCode)
	tokens, err := result.Client.DeviceAccessToken(ctx, authorization, oauth2.VerifierOption(verifier))
	if err != nil {
		return "", fmt.Errorf("the sign-in was not confirmed: %w", err)
	}
	return result.setTokens(tokens)
}

// signOut makes the cluster refuse the token of l.
func (l *login) signOut(ctx context.Context, options client.Options) error {
	options.URLs, options.APIKey, options.GetToken, options.RetryTimeout = l.URLs, l.IDToken, nil, time.Second
	connection, err := client.New(options)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	_, err = connection.Call(ctx, http.MethodPost, "/ui/sign-out", struct{}{}, nil)
	return err
}

func newLogoutCommand() *cobra.Command {
	var flags connectionFlags
	command := &cobra.Command{
		Use: "logout", Short: `Delete and revoke the tokens of "epochstore login"`, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := flags.resolveOptions()
			if err != nil {
				return err
			}
			var deleted []login
			err = updateLogins(func(logins []login) []login {
				return slices.DeleteFunc(logins, func(l login) bool {
					if !slices.ContainsFunc(options.URLs, l.hasURL) {
						return false
					}
					deleted = append(deleted, l)
					return true
				})
			})
			if err == nil && len(deleted) == 0 {
				err = fmt.Errorf("there is no login for urls=%q", options.URLs)
			}
			for _, l := range deleted {
				if signOutErr := l.signOut(command.Context(), options); signOutErr != nil {
					fmt.Fprintln(command.ErrOrStderr(), "The cluster accepts a copy of the token until it expires:", signOutErr)
				}
				httpClient, revocationErr := l.newHTTPClient()
				if revocationErr == nil {
					revocationErr = openid.RevokeToken(command.Context(), httpClient, &l.Client, l.RevocationURL, l.RefreshToken)
				}
				if revocationErr != nil {
					err = cmp.Or(err, fmt.Errorf("the tokens are deleted, but the provider has not revoked them: %w", revocationErr))
				}
			}
			return flags.printConfirmation(command, err, "Signed out.")
		},
	}
	flags.registerInteractive(command)
	return command
}
