package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/model"
)

// Grant is the permissions of the members of a group. ScopeAdmin applies to the whole cluster, so it needs no tenant.
type Grant struct {
	Tenants []string `yaml:"tenants"`
	Scopes  []Scope  `yaml:"scopes"`
}

// OIDCOptions is the configuration section security.oidc. The zero value disables sign-in.
type OIDCOptions struct {
	openid.Options `yaml:",inline"`
	Groups         map[string]Grant `yaml:"groups"`
}

// Validate checks the section without contacting the provider.
func (o *OIDCOptions) Validate() error {
	if reflect.ValueOf(*o).IsZero() {
		return nil
	}
	problems := []error{o.Options.Validate()}
	if len(o.Groups) == 0 {
		problems = append(problems, errors.New("security.oidc.groups is empty, so no user would have a permission"))
	}
	for _, name := range slices.Sorted(maps.Keys(o.Groups)) {
		grant := o.Groups[name]
		err := validateScopes(grant.Scopes)
		if len(grant.Tenants) == 0 && slices.ContainsFunc(grant.Scopes, func(scope Scope) bool { return scope != ScopeAdmin }) {
			err = cmp.Or(err, fmt.Errorf("scopes=%v need tenants", grant.Scopes))
		}
		for _, tenant := range grant.Tenants {
			err = cmp.Or(err, ValidateTenant(tenant))
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("security.oidc.groups.%s: %w", name, err))
		}
	}
	return errors.Join(problems...)
}

// Users authorizes the users of an identity provider by their groups.
type Users struct {
	*openid.Provider
	grants map[string]Grant
	// Revocations is optional, and must be set before the first request.
	Revocations Revocations
}

// Revocations is the tokens of the users who have signed out, on any node.
type Revocations interface {
	RevokeToken(ctx context.Context, user openid.User) error
	// RevokeOnPeer returns nil once Users.RevokeToken has succeeded on another node.
	RevokeOnPeer(ctx context.Context, token string) error
	IsTokenRevoked(user openid.User) bool
	// WaitForRevocations returns nil once IsTokenRevoked knows every RevokeToken that has succeeded before the call.
	WaitForRevocations(ctx context.Context) error
}

// Verify is that of the provider, and also refuses a revoked token.
func (u *Users) Verify(ctx context.Context, token string) (openid.User, error) {
	user, err := u.Provider.Verify(ctx, token)
	if err == nil && u.Revocations != nil && u.Revocations.IsTokenRevoked(user) {
		err = model.Errorf(model.CodeUnauthenticated, "the token was revoked by a sign-out; sign in again")
	}
	return user, err
}

// ConfirmToken repeats Verify once this node has all revocations, which it can lack after a start or a partition.
// With acceptsStaleRevocations, it goes by the known ones if the catalog does not answer soon.
func (u *Users) ConfirmToken(ctx context.Context, token string, acceptsStaleRevocations bool) error {
	if u.Revocations == nil {
		return nil
	}
	waitContext := ctx
	if acceptsStaleRevocations {
		const timeout = 2 * time.Second
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if err := u.Revocations.WaitForRevocations(waitContext); err != nil && !acceptsStaleRevocations {
		return fmt.Errorf("this node cannot check whether the token is revoked: %w", err)
	}
	_, err := u.Verify(ctx, token)
	return err
}

// SignOut is RevokeToken. If this node lacks the provider's keys, it asks the others, which can still accept token.
func (u *Users) SignOut(ctx context.Context, token string) (openid.User, error) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if _, err := u.Provider.Verify(ctx, token); model.HasCode(err, model.CodeUnavailable) && u.Revocations != nil {
		return openid.User{}, u.Revocations.RevokeOnPeer(ctx, token)
	}
	return u.RevokeToken(ctx, token)
}

// RevokeToken makes all nodes refuse token. One that is invalid or has no grant needs no revocation.
func (u *Users) RevokeToken(ctx context.Context, token string) (openid.User, error) {
	user, err := u.Provider.Verify(ctx, token) // An earlier revocation need not have reached all nodes yet.
	switch {
	case model.HasCode(err, model.CodeUnauthenticated):
		return user, nil
	case err != nil || u.CheckMembership(user) != nil || u.Revocations == nil:
		return user, err
	default:
		return user, u.Revocations.RevokeToken(ctx, user)
	}
}

// NewUsers returns nil if options names no issuer.
func NewUsers(options OIDCOptions, getTime func() time.Time) (*Users, error) {
	if options.Issuer == "" {
		return nil, nil
	}
	provider, err := openid.NewProvider(options.Options, getTime)
	return &Users{Provider: provider, grants: options.Groups}, err
}

// NewUserPrincipal returns the principal of user without a tenant, or the zero value for no user.
func NewUserPrincipal(user openid.User) Principal {
	if user.Subject == "" {
		return Principal{}
	}
	digest := sha256.Sum256([]byte(user.Issuer + "\x00" + user.Subject))
	return Principal{Kind: KindUser, Name: user.Name, Subject: user.Subject, KeyID: newKeyID(digest[:])}
}

// ListTenants returns the sorted tenants of the groups that give user scope, and whether there is such a group.
func (u *Users) ListTenants(user openid.User, scope Scope) (tenants []string, hasScope bool) {
	for _, group := range user.Groups {
		if grant := u.grants[group]; slices.Contains(grant.Scopes, scope) {
			tenants, hasScope = append(tenants, grant.Tenants...), true
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants), hasScope
}

// CheckMembership returns CodePermissionDenied if no group of user has a grant.
func (u *Users) CheckMembership(user openid.User) error {
	if slices.ContainsFunc(user.Groups, func(group string) bool { return len(u.grants[group].Scopes) > 0 }) {
		return nil
	}
	if len(user.Groups) == 0 {
		return model.Errorf(model.CodePermissionDenied, "user=%.200q has groups=[]: the token's security.oidc.groups_claim "+
			"is absent or empty; let the provider add it to the token, because UserInfo is not read", user.Name)
	}
	const maxListedGroupCount = 20
	return model.Errorf(model.CodePermissionDenied,
		"user=%.200q has groups=%.100q in the token's security.oidc.groups_claim, of which security.oidc.groups lists none",
		user.Name, user.Groups[:min(len(user.Groups), maxListedGroupCount)])
}

// Authenticate returns the principal of a request, given its token and its X-Scope-OrgID header.
func (u *Users) Authenticate(ctx context.Context, token, requestedTenant string, scope Scope) (Principal, error) {
	user, err := u.Verify(ctx, token)
	principal := NewUserPrincipal(user)
	if err != nil {
		return principal, err
	}
	switch tenants, hasScope := u.ListTenants(user, scope); {
	case !hasScope:
		return principal, cmp.Or(u.CheckMembership(user), model.Errorf(model.CodePermissionDenied,
			"no group of user=%.200q has scope=%s, which the request needs", user.Name, scope))
	case requestedTenant == "" && len(tenants) == 1:
		principal.Tenant = tenants[0]
	case scope == ScopeAdmin:
		principal.Tenant = cmp.Or(requestedTenant, DefaultTenant)
		return principal, ValidateTenant(principal.Tenant)
	case requestedTenant == "":
		return principal, model.Errorf(model.CodeInvalidArgument,
			"user=%.200q has scope=%s for tenants=%q; select one with X-Scope-OrgID or --tenant", user.Name, scope, tenants)
	case !slices.Contains(tenants, requestedTenant):
		return principal, model.Errorf(model.CodePermissionDenied,
			"no group of user=%.200q has scope=%s for X-Scope-OrgID=%.200q", user.Name, scope, requestedTenant)
	default:
		principal.Tenant = requestedTenant
	}
	return principal, nil
}
