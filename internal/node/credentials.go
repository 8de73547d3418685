package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/certificates"
	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// credentials are the keys and certificates of a node. Each is nil unless it is configured.
type credentials struct {
	keyring                              *auth.Keyring
	users                                *auth.Users
	serverCertificates, nodeCertificates *certificates.Source
	bucketAuthorities                    *certificates.Source // Of object_store.ca_file.
}

func (n *node) openCredentials() error {
	security, c := &n.options.Config.Security, &n.credentials
	host, _, _ := net.SplitHostPort(n.getAdvertisedAddress(n.listeners.rpc))
	var problems [4]error
	c.keyring, problems[0] = auth.OpenKeyring(security.KeysFile)
	c.users, problems[1] = auth.NewUsers(security.OIDC, func() time.Time { return n.control.Clock().GetTime() })
	if c.users != nil {
		c.users.Revocations = tokenRevocations{n}
	}
	c.serverCertificates, problems[2] = certificates.Open(certificates.Files{
		CertificateFile: security.TLS.CertificateFile, KeyFile: security.TLS.KeyFile,
	})
	c.nodeCertificates, problems[3] = certificates.Open(certificates.Files{
		CertificateFile: security.NodeTLS.CertificateFile, KeyFile: security.NodeTLS.KeyFile, CAFile: security.NodeTLS.CAFile,
		Host: host,
	})
	return errors.Join(problems[:]...)
}

const revokeTokenMethod = "node.revoke_token"

// tokenRevocations is auth.Revocations in the catalog, which opens after the credentials.
type tokenRevocations struct{ node *node }

func (r tokenRevocations) RevokeToken(ctx context.Context, user openid.User) error {
	expiresAt := min(user.TokenEndsAt.Unix(), math.MaxInt64/int64(time.Second)) * int64(time.Second)
	return r.node.control.RevokeToken(ctx, catalog.RevokedToken{Digest: user.TokenDigest, ExpiresAt: expiresAt})
}

func (r tokenRevocations) RevokeOnPeer(ctx context.Context, token string) error {
	members := r.node.control.State().ListNodes()
	results := make(chan error, len(members))
	for _, member := range members {
		go func() {
			_, err := rpc.Invoke[string, struct{}](ctx, r.node.transport, member.Peer, rpc.Control, revokeTokenMethod, token)
			results <- err
		}()
	}
	for range members {
		if <-results == nil {
			return nil
		}
	}
	return model.Errorf(model.CodeUnavailable, "no node has both the keys of the identity provider and the catalog")
}

// revokeToken serves revokeTokenMethod.
func (n *node) revokeToken(ctx context.Context, token string) (_ struct{}, err error) {
	if n.credentials.users == nil {
		return struct{}{}, model.Errorf(model.CodeUnavailable, "this node has no security.oidc")
	}
	_, err = n.credentials.users.RevokeToken(ctx, token)
	return struct{}{}, err
}

func (r tokenRevocations) IsTokenRevoked(user openid.User) bool {
	return r.node.control.State().IsTokenRevoked(user.TokenDigest)
}

func (r tokenRevocations) WaitForRevocations(ctx context.Context) error {
	return r.node.control.WaitForRevokedTokens(ctx)
}

// run follows the files and the identity provider until ctx ends, so that an idle node misses no version.
func (c *credentials) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.keyring.Run(ctx) })
	if c.users != nil {
		tasks.Go(func() { c.users.Run(ctx) })
	}
	for (c.serverCertificates != nil || c.nodeCertificates != nil) && admission.Sleep(ctx, certificates.ReloadInterval) == nil {
		_, _ = c.serverCertificates.GetFailure(), c.nodeCertificates.GetFailure() // They reload, and log their failures.
	}
}

func (c *credentials) describeFailures(failures *health.NodeFailures) {
	describeErrors := func(causes ...error) string {
		if err := errors.Join(causes...); err != nil {
			return strings.ReplaceAll(err.Error(), "\n", "; ")
		}
		return ""
	}
	fileErrors := []error{c.serverCertificates.GetFailure(), c.nodeCertificates.GetFailure(), c.bucketAuthorities.GetFailure()}
	if err := c.serverCertificates.CheckExpiry(time.Now()); err != nil {
		fileErrors = append(fileErrors, fmt.Errorf("security.tls: %w", err))
	}
	if c.users != nil {
		fileErrors = append(fileErrors, c.users.Authorities.GetFailure())
		failures.IdentityProvider = describeErrors(c.users.GetFailure())
	}
	failures.Keys, failures.CertificateFiles = describeErrors(c.keyring.GetFailure()), describeErrors(fileErrors...)
	failures.Certificate = describeErrors(c.nodeCertificates.CheckExpiry(time.Now()))
}
