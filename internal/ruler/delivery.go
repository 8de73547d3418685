package ruler

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// annotationTimeout bounds the time by which an Annotator delays a notification.
	annotationTimeout = 7 * time.Second
	// pendingResendInterval lets a late cause arrive within Alertmanager's default group_wait of 30 s.
	pendingResendInterval = 5 * time.Second
	// transitionInterval separates the transitions of one alert, because Alertmanager keeps only the newest.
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

// Delivery sends each transition of one set of alerts at least once, in order. Send is for one goroutine.
type Delivery struct {
	tenant   string
	annotate Annotator
	post     func(ctx context.Context, tenant string, alerts []Notification) error
	getTime  func() time.Time
	// annotations has the last result of annotate by alertHistory.key. It replaces that of a failed call.
	annotations map[string]map[string]string
	hasFailed   bool
	// canReplay needs a caller of Send that follows the returned delay.
	canReplay       bool
	replayStartTime time.Time // Zero outside a replay.
	failedPostTime  time.Time // Of the last post, if that has failed during a replay.

	mutex     sync.Mutex
	delivered deliveryTimes // Each destination has all transitions through its time.
	// posted has the last transition that Alertmanager got of each alertHistory.key. It can be later than delivered.
	posted map[string]postedTransition
}

type postedTransition struct {
	timeMillis int64
	// Until groupWaitEnd, Alertmanager can be waiting to notify of the labels. It got their firing shift after its time.
	groupWaitEnd time.Time
	shift        time.Duration
}

// NewDelivery returns a Delivery to the Alertmanagers.
func (s *Service) NewDelivery(tenant string, annotate Annotator) *Delivery {
	queues := s.sender.newQueues()
	post := func(ctx context.Context, tenant string, alerts []Notification) error {
		return queues.postAlerts(ctx, s.convertNotifications(tenant, alerts))
	}
	return &Delivery{tenant: tenant, annotate: annotate, post: post, getTime: s.getTime, posted: map[string]postedTransition{}}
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

// Send takes all episodes that are known at stateTime, and returns the delay before the next call. It sends the next
// undelivered transition of a label set, or else repeats the last. An alert's own annotations take precedence.
func (d *Delivery) Send(ctx context.Context, episodes []Notification, stateTime time.Time) time.Duration {
	histories := listHistories(episodes)
	if len(histories) == 0 {
		return ResendInterval
	}
	isPending, annotationErr := d.annotateHistories(ctx, histories)
	if annotationErr == nil {
		d.advanceDelivered(deliveryTimes{Annotator: stateTime.UnixMilli()})
	}
	nextDelay, firstDeferredTime, postErr := d.postNextTransitions(ctx, histories)
	if postErr == nil && nextDelay == 0 {
		d.advanceDelivered(deliveryTimes{Alertmanager: min(stateTime.UnixMilli(), firstDeferredTime-1)})
	}
	isFirstFailure := (annotationErr != nil || postErr != nil) && !d.hasFailed
	switch d.hasFailed = annotationErr != nil || postErr != nil; {
	case nextDelay > 0 && postErr == nil:
		return nextDelay
	case isPending || isFirstFailure || findBacklog(episodes, d.getDelivered()) != deliveryTimes{}:
		return pendingResendInterval
	default:
		return ResendInterval
	}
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

// postNextTransitions posts at most one notification for each of histories, and returns a positive nextDelay if a
// transition waits for the next call. In place of a resolution that waits, it repeats the firing. firstDeferredTime is
// the earliest of the resolutions that are not due, and that no other transition waits for, or math.MaxInt64.
func (d *Delivery) postNextTransitions(
	ctx context.Context, histories []alertHistory,
) (nextDelay time.Duration, firstDeferredTime int64, err error) {
	defer admission.RecoverPanic(&err)
	now, posted := d.getTime(), d.listPostedTransitions(histories)
	if !d.failedPostTime.IsZero() { // A replay stands still while Alertmanager is down.
		d.replayStartTime, d.failedPostTime = d.replayStartTime.Add(now.Sub(d.failedPostTime)), time.Time{}
	}
	pending := listPendingTransitions(histories, posted)
	isNew := make([]bool, len(histories))
	for _, current := range d.chooseTransitions(pending, now) {
		if index := current.historyIndex; !current.isDeferred(now) {
			next := histories[index].listTransitionsAfter(posted[index].timeMillis)[0]
			isNew[index], posted[index].timeMillis = true, next.getTransitionTime()
			if d.canReplay && current.startsGroupWait(now) && now.After(posted[index].groupWaitEnd) {
				posted[index].groupWaitEnd, posted[index].shift = now.Add(firstFlushDelay), now.Sub(next.StartsAt)
			}
		}
	}
	firstDeferredTime = math.MaxInt64
	pending = listPendingTransitions(histories, posted)
	for _, current := range pending {
		if current.isDeferred(now) && (!d.canReplay || !current.awaitsFirstFlush(now)) {
			firstDeferredTime = min(firstDeferredTime, current.endMillis)
		} else {
			nextDelay = transitionInterval
		}
	}
	if nextDelay > 0 && d.isReplaying(now) && slices.Contains(isNew, true) && !slices.ContainsFunc(
		d.chooseTransitions(pending, now), func(next pendingTransition) bool { return isNew[next.historyIndex] }) {
		nextDelay = replayInterval
	}
	var alerts []Notification
	postedByKey := make(map[string]postedTransition, len(histories))
	for index, history := range histories {
		postedByKey[history.key] = posted[index]
		if alert, exists := history.findTransitionAt(posted[index].timeMillis); exists {
			annotations := map[string]string{}
			maps.Copy(annotations, d.annotations[history.key])
			maps.Copy(annotations, alert.Annotations)
			alert.Annotations, alert.isRepeated = annotations, !isNew[index]
			alerts = append(alerts, alert)
		}
	}
	if len(alerts) > 0 {
		err = d.post(ctx, d.tenant, alerts)
	}
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.posted = postedByKey; nextDelay == 0 {
			d.replayStartTime = time.Time{}
		}
	} else if !d.replayStartTime.IsZero() {
		d.failedPostTime = now
	}
	return nextDelay, firstDeferredTime, err
}

// listPostedTransitions returns the progress of each of histories.
func (d *Delivery) listPostedTransitions(histories []alertHistory) []postedTransition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	posted := make([]postedTransition, len(histories))
	for index, history := range histories {
		posted[index] = d.posted[history.key]
		posted[index].timeMillis = max(posted[index].timeMillis, d.delivered.Alertmanager)
	}
	return posted
}

// storeProgress sets the Backlog of state, which is not yet committed, and the PostedTime of its alerts.
func (d *Delivery) storeProgress(state *groupState) {
	state.Backlog = findBacklog(state.listNotifications(), d.getDelivered())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for ruleIndex := range state.Rules {
		alerts := slices.Clone(state.Rules[ruleIndex].Alerts) // A rule that has failed shares them with the last state.
		for index := range alerts {
			current := &alerts[index]
			if current.PostedTime = 0; max(current.FiredAt, current.ResolvedAt) > state.getDelivered().Alertmanager {
				current.PostedTime = d.posted[formatHistoryKey(current.Labels)].timeMillis
			}
		}
		state.Rules[ruleIndex].Alerts = alerts
	}
}

// loadProgress continues the delivery of the owner that has committed state.
func (d *Delivery) loadProgress(state *groupState) {
	d.advanceDelivered(state.getDelivered())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, rule := range state.Rules {
		for _, current := range rule.Alerts {
			if key := formatHistoryKey(current.Labels); current.PostedTime > d.posted[key].timeMillis {
				d.posted[key] = postedTransition{timeMillis: current.PostedTime}
			}
		}
	}
}
