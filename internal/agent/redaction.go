package agent

import (
	"context"
	"errors"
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

var (
	cardMasker, _ = redact.Compile([]redact.Rule{{Luhn: true}}, nil)
	// hexDumpMasker selects hexadecimal words that are longer than the chip data of a payment. Random ones of that length
	// often have digits that pass for a card number.
	hexDumpMasker, _ = redact.Compile([]redact.Rule{{Pattern: `[0-9a-fA-F]{1000,}`}}, nil)

	errRulesAreUnknown = model.Errorf(model.CodeUnavailable,
		"the agent spools this request only once it has fetched the tenant's redaction rules from the store")
)

// rulesState is what the agent knows about the rules of its tenant.
type rulesState int

const (
	// rulesUnknown is the state of a new agent. It refuses card numbers.
	rulesUnknown rulesState = iota
	// rulesKnown means that the agent has the last rules that the store has told it, which can be none.
	rulesKnown
	// rulesOutdated means that the store has reported others. The agent masks, and refuses the remaining card numbers.
	rulesOutdated
	// rulesOfOtherKey means that the rules can be another tenant's, whose masks would destroy values. The agent refuses
	// what they select, and card numbers.
	rulesOfOtherKey
	// rulesLost means that the rules are unreadable. The agent refuses everything.
	rulesLost
)

// redactionRules follows the rules of the agent's tenant. Each acknowledgement of the store has their revision.
type redactionRules struct {
	tenant     *storeTenant
	isRequired bool // Options.RequireRedactionRules.
	isOutdated chan struct{}

	startDeadline time.Time
	isStarted     chan struct{} // Closed once the store has told the rules, or has failed to answer.
	finishStart   func()

	mutex     sync.Mutex
	state     rulesState
	redaction *client.Redaction // Nil in rulesUnknown and rulesLost.
	masker    *redact.Masker
	isFetched bool // In this run, and for the current tenant.
}

func newRedactionRules(tenant *storeTenant) *redactionRules {
	r := &redactionRules{tenant: tenant, isOutdated: make(chan struct{}, 1), isStarted: make(chan struct{})}
	r.finishStart = sync.OnceFunc(func() { close(r.isStarted) })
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

// setRules enters state with redaction, which can be nil. If that does not compile, it enters rulesLost.
func (r *redactionRules) setRules(state rulesState, redaction *client.Redaction) (err error) {
	var masker *redact.Masker
	if redaction != nil {
		if masker, err = redact.Compile(redact.ConvertRules(redaction.Rules), redaction.Key); err != nil {
			state, redaction = rulesLost, nil
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state, r.redaction, r.masker, r.isFetched = state, redaction, masker, false
	return err
}

// observeTenant takes the tenant that the store has named. isSame reports whether the rules were fetched for it.
func (r *redactionRules) observeTenant(isSame bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.state == rulesLost:
	case !isSame:
		r.state, r.redaction, r.masker, r.isFetched = rulesUnknown, nil, nil, false
	case r.state == rulesOfOtherKey:
		r.state = rulesKnown
	}
}

// observeRevision starts a fetch if this run has had none, or if the store has other rules. Revision 0 removes no rule:
// it is that of a node that lags, or of a new cluster, whose restore can follow.
func (r *redactionRules) observeRevision(revision uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasOtherRules := revision != 0 && (r.redaction == nil || revision != r.redaction.Revision)
	if hasOtherRules && r.state == rulesKnown && revision > r.redaction.Revision {
		r.state = rulesOutdated
	}
	if hasOtherRules || !r.isFetched || r.state != rulesKnown {
		select {
		case r.isOutdated <- struct{}{}:
		default:
		}
	}
}

// runFetches fetches the rules whenever they are outdated, and repeats a failure, until ctx ends.
func (r *redactionRules) runFetches(ctx context.Context, connection *client.Client, logger *slog.Logger) {
	for {
		select {
		case <-r.isOutdated:
		case <-ctx.Done():
			return
		}
		for err := r.fetchRules(ctx, connection, logger); err != nil && ctx.Err() == nil; {
			logger.Warn("the redaction rules cannot be updated", "error", err)
			select {
			case <-time.After(failureDelay):
			case <-ctx.Done():
				return
			}
			// The store can be unreachable once the disk has room again.
			err = errors.Join(r.tenant.repeatSave(), r.fetchRules(ctx, connection, logger))
		}
	}
}

func (r *redactionRules) fetchRules(ctx context.Context, connection *client.Client, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, rulesFetchTimeout)
	defer cancel()
	redaction, err := connection.GetOwnRedaction(ctx)
	if err != nil && !client.IsRefusal(err, http.StatusNotFound) { // Release 0.4.0 has no rules.
		return err
	}
	defer r.finishStart()
	if known, _ := r.getRedaction(); redaction.Revision == 0 && known != nil && len(known.Rules) > 0 {
		logger.Warn("the store has never had redaction rules for the tenant, so the agent keeps its own until the store "+
			"has some; delete the file to drop them", "path", r.tenant.path)
		redaction = *known
	}
	if err = r.setRules(rulesKnown, &redaction); err == nil {
		r.mutex.Lock()
		r.isFetched = true
		r.mutex.Unlock()
	}
	return errors.Join(err, r.tenant.save())
}

// getRedaction returns what the next run needs.
func (r *redactionRules) getRedaction() (_ *client.Redaction, isLost bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.redaction, r.state == rulesLost
}

func (r *redactionRules) getMasker() *redact.Masker {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.masker
}

// maskPayload returns payload under the last known rules, or refuses it as rulesState describes.
func (r *redactionRules) maskPayload(signal model.Signal, payload []byte) (_ []byte, isChanged bool, _ error) {
	r.mutex.Lock()
	masker, state := r.masker, r.state
	r.mutex.Unlock()
	payload, isChanged = masker.MaskPayload(otlp.FormatOTLP, signal, payload)
	if state != rulesKnown &&
		(r.isRequired || state == rulesLost || state == rulesOfOtherKey && isChanged || hasCardNumber(signal, payload)) {
		return nil, false, errRulesAreUnknown
	}
	return payload, isChanged, redact.CheckPayloadSize(payload)
}

func hasCardNumber(signal model.Signal, payload []byte) bool {
	_, hasCard := cardMasker.MaskPayload(otlp.FormatOTLP, signal, payload)
	if hasCard {
		payload, _ = hexDumpMasker.MaskPayload(otlp.FormatOTLP, signal, payload)
		_, hasCard = cardMasker.MaskPayload(otlp.FormatOTLP, signal, payload)
	}
	return hasCard
}
