package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	tenantFileName     = "tenant.json"
	keyCheckTimeout    = 5 * time.Second
	maxCheckedKeyCount = 1024
)

// tenantDescription is what the store has said about the agent's credentials.
type tenantDescription struct {
	Credentials      string `json:"credentials_sha256"`
	Name             string `json:"tenant"` // Empty if the store does not name it.
	MaxAttributes    int    `json:"max_attributes"`
	MaxNestingDepth  int    `json:"max_nesting_depth"`
	RetentionSeconds int    `json:"retention_seconds"`
	MaxDecodedBytes  int    `json:"max_decoded_bytes"`
	// SignalRetentionSeconds overrides RetentionSeconds where it is not zero.
	SignalRetentionSeconds [model.SignalCount]int `json:"signal_retention_seconds,omitzero"`
}

// savedTenant is the content of tenantFileName.
type savedTenant struct {
	tenantDescription
	// AcceptedKeys has the SHA-256 digests of the keys of applications that name no other tenant.
	AcceptedKeys []string `json:"accepted_keys_sha256,omitempty"`
	// Redaction is nil until the store has told the rules.
	Redaction *client.Redaction `json:"redaction,omitempty"`
	// IsRedactionLost means that the tenant can have rules that the agent could not read.
	IsRedactionLost bool `json:"is_redaction_lost,omitempty"`
}

// storeTenant follows the tenant to which the agent delivers, so that it takes no record of another one.
type storeTenant struct {
	path    string
	options client.Options
	rules   *redactionRules

	mutex        sync.Mutex
	description  tenantDescription
	isKnown      bool
	acceptedKeys map[string]bool // The digests of the applications' keys that have passed checkKey.
	rulesOwner   string          // The tenant of rules, if that is known.
	savedRules   *client.Redaction
	isUnsaved    bool // The last write has failed.
}

// loadStoreTenant returns a usable tenant also with an error, which says why its rules are lost.
func loadStoreTenant(directory string, options client.Options) (*storeTenant, error) {
	credentials := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", options.APIKey, options.Tenant)))
	t := &storeTenant{
		path: filepath.Join(directory, tenantFileName), options: options, acceptedKeys: map[string]bool{},
		description: tenantDescription{Credentials: credentials, Name: options.Tenant}, isKnown: options.Tenant != "",
	}
	t.rules = newRedactionRules(t)
	var saved savedTenant
	data, err := os.ReadFile(t.path)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err == nil {
		err = wire.UnmarshalCheckedJSON(data, &saved)
	}
	if err != nil {
		return t, errors.Join(err, t.rules.setRules(rulesLost, nil))
	}
	if saved.Credentials == credentials {
		t.description, t.isKnown = saved.tenantDescription, true
		for _, keyDigest := range saved.AcceptedKeys {
			t.acceptedKeys[keyDigest] = true
		}
	}
	t.rulesOwner, t.savedRules = saved.Name, saved.Redaction
	switch {
	case saved.IsRedactionLost:
		err = t.rules.setRules(rulesLost, nil)
	case saved.Redaction == nil:
	case !t.isKnown:
		err = t.rules.setRules(rulesOfOtherKey, saved.Redaction)
	case saved.Name == "" || saved.Name == t.description.Name:
		err = t.rules.setRules(rulesKnown, saved.Redaction)
	}
	return t, err
}

// observeAcknowledgement records the tenant and its limits. An error means that only the next start lacks them.
func (t *storeTenant) observeAcknowledgement(acknowledgement client.Acknowledgement) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isKnown = true
	description := tenantDescription{
		t.description.Credentials, acknowledgement.Tenant, acknowledgement.MaxAttributes, acknowledgement.MaxNestingDepth,
		acknowledgement.RetentionSeconds, acknowledgement.MaxDecodedBytes,
		[...]int{
			model.Metrics: acknowledgement.MetricsRetentionSeconds, model.Traces: acknowledgement.TracesRetentionSeconds,
			model.Logs: acknowledgement.LogsRetentionSeconds,
		},
	}
	if description.Name == "" || description == t.description {
		return nil
	}
	if description.Name != t.description.Name {
		clear(t.acceptedKeys)
	}
	t.rules.observeTenant(t.rulesOwner == "" || t.rulesOwner == description.Name)
	t.description, t.rulesOwner = description, description.Name
	return t.saveLocked()
}

// saveLocked empties a file whose rules it cannot replace, which works on a full disk. The next start then finds the
// rules lost, and does not take outdated ones for the last known.
func (t *storeTenant) saveLocked() error {
	saved := savedTenant{tenantDescription: t.description, AcceptedKeys: slices.Sorted(maps.Keys(t.acceptedKeys))}
	saved.Redaction, saved.IsRedactionLost = t.rules.getRedaction()
	data, err := wire.MarshalCheckedJSON(saved)
	if err == nil {
		err = renameio.WriteFile(t.path, data, 0o600, renameio.WithTempDir(filepath.Dir(t.path)))
	}
	if err == nil {
		t.savedRules, err = saved.Redaction, fileutil.SyncDirectory(filepath.Dir(t.path))
	} else if saved.IsRedactionLost ||
		saved.Redaction != nil && len(saved.Redaction.Rules) > 0 && !reflect.DeepEqual(saved.Redaction, t.savedRules) {
		err = errors.Join(err, os.WriteFile(t.path, nil, 0o600))
	}
	t.isUnsaved = err != nil
	return err
}

func (t *storeTenant) save() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.saveLocked()
}

// repeatSave saves the tenant if the last write has failed.
func (t *storeTenant) repeatSave() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isUnsaved {
		return nil
	}
	return t.saveLocked()
}

// getName returns the tenant. It is empty until isKnown, and if the store is of release 0.3.0 or earlier.
func (t *storeTenant) getName() (name string, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.description.Name, t.isKnown
}

func (t *storeTenant) getLimits() otlp.Limits {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return otlp.Limits{MaxAttributeCount: t.description.MaxAttributes, MaxNestingDepth: t.description.MaxNestingDepth}
}

// getMaxDecodedBytes returns the store's limit on a decoded batch, or 0.
func (t *storeTenant) getMaxDecodedBytes() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.description.MaxDecodedBytes
}

// getMinRecordTime returns a time before which the store rejects records of signal at storeTime, or 0.
func (t *storeTenant) getMinRecordTime(signal model.Signal, storeTime int64) int64 {
	const margin = time.Hour // The store counts from a replicated time, which can be behind its clock.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	retentionSeconds := cmp.Or(t.description.SignalRetentionSeconds[signal], t.description.RetentionSeconds)
	if retentionSeconds <= 0 {
		return 0
	}
	return max(0, storeTime-int64(margin)-int64(retentionSeconds)*int64(time.Second))
}

// resolveRequest returns the tenant that owns a request with the given headers, or "" if that is not known yet. It
// refuses a request that names, or has a key of, a tenant other than the agent's.
func (t *storeTenant) resolveRequest(ctx context.Context, header http.Header) (string, error) {
	name, isKnown := t.getName()
	requestedName, key := header.Get("X-Scope-Orgid"), api.ParseSecret(header.Get("Authorization"))
	switch {
	case name != "" && requestedName != "" && requestedName != name:
		return "", model.Errorf(model.CodePermissionDenied,
			"the agent delivers to tenant=%q, not to X-Scope-OrgID=%.200q; run one agent for each tenant",
			name, requestedName)
	case key == "" || key == t.options.APIKey || t.options.APIKey == "":
	case !isKnown:
		return "", model.Errorf(model.CodeUnavailable,
			"the request has its own API key, whose tenant the agent cannot check until it reaches the store")
	case name != "":
		return name, t.checkKey(ctx, name, key)
	}
	return cmp.Or(name, requestedName), nil
}

// checkKey returns an error if key may not write to tenant. The store can learn a key of its own format later, so
// only an unknown key of another format names no tenant.
func (t *storeTenant) checkKey(ctx context.Context, tenant, key string) error {
	keyDigest := fmt.Sprintf("%x", sha256.Sum256([]byte(key)))
	t.mutex.Lock()
	isAccepted := t.acceptedKeys[keyDigest]
	t.mutex.Unlock()
	if isAccepted {
		return nil
	}
	options := t.options
	options.APIKey, options.Tenant, options.OnRetry = key, tenant, nil
	connection, err := client.New(options)
	if err != nil {
		return model.Errorf(model.CodeInvalidArgument, "Authorization: %v", err)
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	switch _, err := connection.SendBatch(ctx, client.Batch{StreamKey: client.StreamKey{Signal: client.Logs}}); {
	case client.IsRefusal(err, http.StatusForbidden):
		return model.Errorf(model.CodePermissionDenied,
			"the agent delivers to tenant=%q, to which the request's API key may not write", tenant)
	case client.IsRefusal(err, http.StatusUnauthorized) && strings.HasPrefix(key, auth.SecretPrefix):
		return model.Errorf(model.CodeUnauthenticated, "the store does not know the request's API key")
	case err != nil && !client.IsRefusal(err, http.StatusUnauthorized):
		return model.Errorf(model.CodeUnavailable, "check the tenant of the request's API key: %v", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.acceptedKeys) >= maxCheckedKeyCount {
		clear(t.acceptedKeys)
	}
	t.acceptedKeys[keyDigest] = true
	_ = t.saveLocked() // After a failure, the next start checks the key again.
	return nil
}

type requestHeaderKey struct{}

// exposeRequestHeader puts the header of each request in its context, for the receiver.
func exposeRequestHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer,
			request.WithContext(context.WithValue(request.Context(), requestHeaderKey{}, request.Header)))
	})
}
