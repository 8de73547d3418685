package agent

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	// firstRulesTimeout is the time after a start for which requests wait for the store's current rules.
	firstRulesTimeout = time.Second
	rulesFetchTimeout = 10 * time.Second
)

// cardMasker finds the requests that an agent refuses while it lacks the rules of a tenant that has some.
var cardMasker, _ = redact.Compile([]redact.Rule{{Luhn: true}}, nil)

// redactionRules follows the rules of the agent's tenant. Each acknowledgement of the store has their revision.
type redactionRules struct {
	tenant     *storeTenant
	isRequired bool // Options.RequireRedactionRules.
	hadRules   bool // An earlier run saved some, possibly under another key.
	isOutdated chan struct{}

	startDeadline time.Time
	isStarted     chan struct{} // Closed once the store has told the rules, or has failed to answer.
	finishStart   func()

	mutex        sync.Mutex
	masker       *redact.Masker
	revision     uint64
	isKnown      bool
	hasNewerRule bool // The store has reported a revision that is not fetched yet.
}

func newRedactionRules(tenant *storeTenant) *redactionRules {
	r := &redactionRules{tenant: tenant, isOutdated: make(chan struct{}, 1), isStarted: make(chan struct{})}
	r.finishStart = sync.OnceFunc(func() { close(r.isStarted) })
	if saved := tenant.getRedaction(); saved != nil {
		_ = r.installRules(*saved) // After an error, the rules are unknown.
	}
	return r
}

// waitForStart keeps the first requests of a run from using outdated rules while the store is reachable.
func (r *redactionRules) waitForStart() {
	if timeout := time.Until(r.startDeadline); timeout > 0 {
		select {
		case <-r.isStarted:
		case <-time.After(timeout):
		}
	}
}

func (r *redactionRules) installRules(redaction client.Redaction) error {
	masker, err := redact.Compile(redact.ConvertRules(redaction.Rules), redaction.Key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isKnown = err == nil; r.isKnown {
		r.masker, r.revision, r.hasNewerRule = masker, redaction.Revision, false
	}
	return err
}

// observeRevision starts a fetch if the store has other rules. An error means that only the next start lacks them.
func (r *redactionRules) observeRevision(revision uint64) (err error) {
	r.mutex.Lock()
	isCurrent, wasKnown := revision == r.revision, r.isKnown
	r.hasNewerRule = r.hasNewerRule || revision > r.revision
	r.mutex.Unlock()
	switch {
	case !isCurrent: // A lower revision is that of a node that lags, or of another cluster.
		select {
		case r.isOutdated <- struct{}{}:
		default:
		}
		return nil
	case !wasKnown && revision == 0:
		_ = r.installRules(client.Redaction{})
		err = r.tenant.saveRedaction(client.Redaction{})
	}
	r.finishStart()
	return err
}

// runFetches fetches the rules whenever they are outdated, until ctx ends. The next acknowledgement repeats a failure.
func (r *redactionRules) runFetches(ctx context.Context, connection *client.Client, logger *slog.Logger) {
	for {
		select {
		case <-r.isOutdated:
		case <-ctx.Done():
			return
		}
		if err := r.fetchRules(ctx, connection); err != nil && ctx.Err() == nil {
			logger.Warn("the redaction rules cannot be updated", "error", err)
			select {
			case <-time.After(failureDelay):
			case <-ctx.Done():
			}
		}
	}
}

func (r *redactionRules) fetchRules(ctx context.Context, connection *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, rulesFetchTimeout)
	defer cancel()
	redaction, err := connection.GetOwnRedaction(ctx)
	if err != nil && !client.IsRefusal(err, http.StatusNotFound) { // Release 0.4.0 has no rules.
		return err
	}
	defer r.finishStart()
	if err := r.installRules(redaction); err != nil {
		return err
	}
	return r.tenant.saveRedaction(redaction)
}

func (r *redactionRules) getMasker() *redact.Masker {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.masker
}

// maskPayload returns payload under the last known rules. If the tenant is known to have others, it refuses a payload with
// a card number. Otherwise it does not, because order numbers and hashes of tenants without rules look like card numbers too.
func (r *redactionRules) maskPayload(signal model.Signal, payload []byte) (_ []byte, isChanged bool, _ error) {
	r.mutex.Lock()
	masker, hasRules := r.masker, r.hasNewerRule || r.hadRules
	isCurrent := r.isKnown && !r.hasNewerRule
	r.mutex.Unlock()
	payload, isChanged = masker.MaskPayload(otlp.FormatOTLP, signal, payload)
	if isCurrent || !hasRules && !r.isRequired {
		return payload, isChanged, redact.CheckPayloadSize(payload)
	}
	if _, hasCard := cardMasker.MaskPayload(otlp.FormatOTLP, signal, payload); hasCard || r.isRequired {
		return nil, false, model.Errorf(model.CodeUnavailable,
			"the agent spools this request only once it has fetched the tenant's redaction rules from the store")
	}
	return payload, isChanged, redact.CheckPayloadSize(payload)
}
