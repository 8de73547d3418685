package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// RedactionRule selects what the store and the agent mask before they write a record. It has either Attribute, or at
// least one of Pattern and Luhn.
type RedactionRule struct {
	Name string `json:"name,omitempty"`
	// Pattern is an RE2 expression. Each match is masked, or only its groups (?P<value>...) if it has some.
	Pattern string `json:"pattern,omitempty"`
	// Luhn limits Pattern to matches whose digits pass the Luhn check. Without Pattern it selects payment card numbers.
	Luhn bool `json:"luhn,omitempty"`
	// Attribute is a key whose whole value is masked.
	Attribute string `json:"attribute,omitempty"`
}

// Redaction is the rules of a tenant.
type Redaction struct {
	Rules []RedactionRule `json:"rules"`
	// Revision changes with the rules. It is zero if the tenant has never had one.
	Revision uint64 `json:"revision,omitempty"`
	// Key is the secret of the hashes in masked labels. Only GetOwnRedaction returns it.
	Key []byte `json:"key,omitempty"`
}

func getRedactionPath(tenant string) string {
	return "/api/v1/admin/tenants/" + url.PathEscape(tenant) + "/redaction"
}

// SetRedactionRules replaces the rules of tenant. They apply to every batch that is sent after it has returned.
func (c *Client) SetRedactionRules(ctx context.Context, tenant string, rules []RedactionRule) (result Redaction, _ error) {
	request := Redaction{Rules: append([]RedactionRule{}, rules...)}
	_, err := c.Call(ctx, http.MethodPut, getRedactionPath(tenant), request, &result)
	return result, err
}

// UpdateRedactionRules replaces the rules of tenant by the result of update. It calls update again if another client has
// changed them meanwhile, so that neither change is lost.
func (c *Client) UpdateRedactionRules(
	ctx context.Context, tenant string, update func([]RedactionRule) ([]RedactionRule, error),
) (result Redaction, _ error) {
	for {
		current, err := c.GetRedaction(ctx, tenant)
		if err == nil {
			current.Rules, err = update(current.Rules)
		}
		if err != nil {
			return Redaction{}, err
		}
		path := fmt.Sprintf("%s?expected_revision=%d", getRedactionPath(tenant), current.Revision)
		request := Redaction{Rules: append([]RedactionRule{}, current.Rules...)}
		if _, err = c.Call(ctx, http.MethodPut, path, request, &result); !IsRefusal(err, http.StatusConflict) {
			return result, err
		}
	}
}

// GetRedaction returns the rules of tenant.
func (c *Client) GetRedaction(ctx context.Context, tenant string) (result Redaction, _ error) {
	_, err := c.Call(ctx, http.MethodGet, getRedactionPath(tenant), nil, &result)
	return result, err
}

// GetOwnRedaction returns the rules of the tenant to which the client sends, for a sender that applies them itself.
func (c *Client) GetOwnRedaction(ctx context.Context) (result Redaction, _ error) {
	_, err := c.Call(ctx, http.MethodGet, "/api/v1/redaction", nil, &result)
	return result, err
}
