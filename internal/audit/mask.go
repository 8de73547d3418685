package audit

import (
	"strings"
	"sync"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	// MaxTextBytes is the most of a URL or a body that a caller needs to pass. A text of this size counts as truncated.
	MaxTextBytes  = 8<<10 + truncationMarginBytes
	maxFieldBytes = 256 + truncationMarginBytes
	// truncationMarginBytes are removed from a truncated text after masking, since they can be the start of a value.
	truncationMarginBytes = 256
	minSecretBytes        = 8 // A shorter one would match ordinary text.
)

// getBuiltInMasker finds card numbers, API keys, JSON Web Tokens and credentials in URL parameters.
var getBuiltInMasker = sync.OnceValue(func() *redact.Masker {
	masker, err := redact.Compile([]redact.Rule{
		{Luhn: true},
		{Pattern: auth.SecretPrefix + `[A-Z2-7]{8,}|eyJ[\w-]{8,}\.[\w.-]+`},
		{Pattern: `[?&](?:access_token|id_token|api_key)=(?P<value>[^&\s]+)`},
	}, nil)
	if err != nil {
		panic(err)
	}
	return masker
})

// maskRecord masks and bounds the fields that the sender of the request controls.
func maskRecord(record *client.AuditRecord, secret string, tenantMasker *redact.Masker) {
	maskText := func(text string, maxBytes int, masker *redact.Masker) string {
		isTruncated := len(text) >= maxBytes
		if len(secret) >= minSecretBytes {
			text = strings.ReplaceAll(text, secret, redact.Mask)
		}
		text = masker.MaskProse(getBuiltInMasker().MaskString(text[:min(len(text), maxBytes)]))
		if isTruncated || len(text) > maxBytes {
			text = text[:max(0, min(len(text), maxBytes)-truncationMarginBytes)] + "…"
		}
		return strings.ToValidUTF8(text, "\ufffd")
	}
	for _, text := range []*string{&record.URL, &record.Body, &record.Error} {
		*text = maskText(*text, MaxTextBytes, tenantMasker)
	}
	// Without the tenant's rules, which must not hide who has done what.
	for _, text := range []*string{&record.Tenant, &record.ForwardedFor, &record.Snapshot} {
		*text = maskText(*text, maxFieldBytes, nil)
	}
}
