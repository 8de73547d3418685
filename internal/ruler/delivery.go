package ruler

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// annotationTimeout bounds the time by which an Annotator delays a notification.
	annotationTimeout = 7 * time.Second
	// pendingResendInterval lets a late cause arrive within Alertmanager's default group_wait of 30 s.
	pendingResendInterval = 5 * time.Second
	// transitionInterval is the least time between two posts of a group.
	transitionInterval = time.Second
)

// Annotator returns further annotations for each of alerts, and whether they are about to change. It ends with ctx.
// The transitions of one label set are in order, and can be repeated.
type Annotator func(
	ctx context.Context, tenant string, alerts []Notification,
) (_ []map[string]string, isPending bool, _ error)

// deliveryTimes has an evaluation time in Unix milliseconds for each destination of transitions.
type deliveryTimes struct {
	Annotator    int64 `cbor:",omitempty"`
	Alertmanager int64 `cbor:",omitempty"`
}

// Delivery sends one set of alerts. The Annotator gets each transition at least once, in order. Alertmanager gets the
// current state, and an alert for the episodes that it has missed. Send is for one goroutine.
type Delivery struct {
	tenant   string
	annotate Annotator
	post     func(ctx context.Context, tenant string, alerts []Notification) error
	getTime  func() time.Time
	// annotations has the last result of annotate by alertHistory.key. It replaces that of a failed call.
	annotations map[string]map[string]string
	hasFailed   bool
	// shownAt has, for each alertHistory.key that fires in Alertmanager, the start of the Send that first posted it.
	shownAt map[string]time.Time
	// holdEnds has the time before which the resolution of such a key is not posted. See findHoldEnd.
	holdEnds map[string]time.Time

	mutex     sync.Mutex
	delivered deliveryTimes // Each destination has all transitions through its time.
}

// NewDelivery returns a Delivery to the Alertmanagers.
func (s *Service) NewDelivery(tenant string, annotate Annotator) *Delivery {
	queues := s.sender.newQueues()
	post := func(ctx context.Context, tenant string, alerts []Notification) error {
		return queues.postAlerts(ctx, s.convertNotifications(tenant, alerts))
	}
	return &Delivery{tenant: tenant, annotate: annotate, post: post, getTime: s.getTime}
}

// advanceDelivered raises the delivered times to those of minimum, and returns them.
func (d *Delivery) advanceDelivered(minimum deliveryTimes) deliveryTimes {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.delivered.Annotator = max(d.delivered.Annotator, minimum.Annotator)
	d.delivered.Alertmanager = max(d.delivered.Alertmanager, minimum.Alertmanager)
	return d.delivered
}

func (d *Delivery) getDelivered() deliveryTimes { return d.advanceDelivered(deliveryTimes{}) }

// Send takes all episodes that are known at stateTime, and returns the delay before the next call. An alert's own
// annotations take precedence.
func (d *Delivery) Send(ctx context.Context, episodes []Notification, stateTime time.Time) time.Duration {
	histories, startTime := listHistories(episodes), d.getTime()
	if len(histories) == 0 {
		return ResendInterval
	}
	isPending, annotationErr := d.annotateHistories(ctx, histories)
	if annotationErr == nil {
		d.advanceDelivered(deliveryTimes{Annotator: stateTime.UnixMilli()})
	}
	postErr := d.postCurrentStates(ctx, histories, startTime)
	if postErr == nil {
		d.advanceDelivered(deliveryTimes{Alertmanager: stateTime.UnixMilli()})
	}
	isFirstFailure := (annotationErr != nil || postErr != nil) && !d.hasFailed
	d.hasFailed = annotationErr != nil || postErr != nil
	for _, holdEnd := range d.holdEnds {
		if postErr == nil && holdEnd.Sub(startTime) < pendingResendInterval {
			return transitionInterval
		}
	}
	if isPending || isFirstFailure || len(d.holdEnds) > 0 || findBacklog(episodes, d.getDelivered()) != (deliveryTimes{}) {
		return pendingResendInterval
	}
	return ResendInterval
}

// annotateHistories passes all undelivered transitions to the Annotator at once, and sets d.annotations.
func (d *Delivery) annotateHistories(ctx context.Context, histories []alertHistory) (isPending bool, err error) {
	defer admission.RecoverPanic(&err)
	ctx, cancel := context.WithTimeout(ctx, annotationTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, admission.Investigation, d.tenant)
	defer request.Finish()
	var transitions []Notification
	lastIndexes, deliveredTime := map[string]int{}, d.getDelivered().Annotator
	for _, history := range histories {
		transitions = append(transitions, history.listTransitionsAfter(deliveredTime)...)
		lastIndexes[history.key] = len(transitions) - 1
	}
	added, isPending, err := d.annotate(ctx, d.tenant, transitions)
	if err != nil {
		return false, err
	}
	d.annotations = make(map[string]map[string]string, len(histories))
	for key, index := range lastIndexes {
		d.annotations[key] = added[index]
	}
	return isPending, nil
}

// postCurrentStates posts the last transition of each of histories, and an alert for its missed episodes.
func (d *Delivery) postCurrentStates(ctx context.Context, histories []alertHistory, now time.Time) (err error) {
	defer admission.RecoverPanic(&err)
	var alerts []Notification
	nextShownAt, deliveredTime := map[string]time.Time{}, d.getDelivered().Alertmanager
	nextHoldEnds := map[string]time.Time{}
	addAlert := func(alert Notification, key string) {
		annotations := map[string]string{}
		maps.Copy(annotations, d.annotations[key])
		maps.Copy(annotations, alert.Annotations)
		alert.Annotations = annotations
		alerts = append(alerts, alert)
	}
	for _, history := range histories {
		shownAt := d.shownAt[history.key]
		if last, exists := history.findTransitionAt(deliveredTime); shownAt.IsZero() && exists && last.EndsAt.IsZero() {
			shownAt = cmp.Or(last.knownAt, last.getPostedStart()) // The previous owner has posted it.
		}
		current, holdEnd := history.transitions[len(history.transitions)-1], d.holdEnds[history.key]
		current.isRepeated = current.getTransitionTime() <= deliveredTime
		if d.shownAt == nil && current.isRepeated && !current.EndsAt.IsZero() { // The previous owner can have held it.
			if end, isHeld := findHoldEnd(&current, current.knownAt, now); isHeld {
				shownAt, holdEnd = current.knownAt, end
			}
		}
		var missed []Notification
		for _, episode := range history.transitions {
			if episode.EndsAt.IsZero() || episode.EndsAt.UnixMilli() <= deliveredTime || !isMissed(&episode, shownAt, now) {
				continue
			}
			if end, isHeld := findHoldEnd(&episode, shownAt, now); !isHeld {
				missed = append(missed, episode)
			} else if end.After(holdEnd) {
				holdEnd = end
			}
		}
		if now.Before(holdEnd) {
			nextShownAt[history.key], nextHoldEnds[history.key] = shownAt, holdEnd
		}
		if current.EndsAt.IsZero() {
			current.isRepeated, nextShownAt[history.key] = !shownAt.IsZero(), cmp.Or(shownAt, now)
		}
		if current.EndsAt.IsZero() || !now.Before(holdEnd) {
			addAlert(current, history.key)
		}
		if len(missed) > 0 {
			addAlert(newMissedAlert(missed), history.key)
		}
	}
	if len(alerts) > 0 {
		err = d.post(ctx, d.tenant, alerts)
	}
	if err == nil {
		d.shownAt, d.holdEnds = nextShownAt, nextHoldEnds
	}
	return err
}
