package ruler

import (
	"context"
	"maps"
	"math"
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
	// postedTimes has the time of the last transition that Alertmanager got of each alert, while others are behind.
	postedTimes map[string]int64
	hasFailed   bool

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

// Send takes all episodes that are known at stateTime, and returns the delay before the next call. It sends the next
// undelivered transition of each label set, or else repeats the last. An alert's own annotations take precedence.
func (d *Delivery) Send(ctx context.Context, episodes []Notification, stateTime time.Time) time.Duration {
	histories := listHistories(episodes)
	if len(histories) == 0 {
		return ResendInterval
	}
	isPending, annotationErr := d.annotateHistories(ctx, histories)
	if annotationErr == nil {
		d.advanceDelivered(deliveryTimes{Annotator: stateTime.UnixMilli()})
	}
	hasMore, firstDeferredTime, postErr := d.postNextTransitions(ctx, histories)
	if postErr == nil && !hasMore {
		if firstDeferredTime > stateTime.UnixMilli() {
			d.postedTimes = nil
		}
		d.advanceDelivered(deliveryTimes{Alertmanager: min(stateTime.UnixMilli(), firstDeferredTime-1)})
	}
	isFirstFailure := (annotationErr != nil || postErr != nil) && !d.hasFailed
	switch d.hasFailed = annotationErr != nil || postErr != nil; {
	case hasMore && postErr == nil:
		return transitionInterval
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

// postNextTransitions posts one notification for each of histories, and reports whether any has a later one. In place of
// a resolution that is not due, it repeats the firing. firstDeferredTime is the earliest of those, or math.MaxInt64.
func (d *Delivery) postNextTransitions(
	ctx context.Context, histories []alertHistory,
) (hasMore bool, firstDeferredTime int64, err error) {
	defer admission.RecoverPanic(&err)
	firstDeferredTime = math.MaxInt64
	alerts, postedTimes := make([]Notification, len(histories)), make(map[string]int64, len(histories))
	deliveredTime := d.getDelivered().Alertmanager
	for index, history := range histories {
		postedTime := max(deliveredTime, d.postedTimes[history.key])
		remaining := history.listTransitionsAfter(postedTime)
		if next := remaining[0]; !next.EndsAt.IsZero() && next.getTransitionTime() > postedTime &&
			next.resolutionDueAt != 0 && d.getTime().UnixMilli() < next.resolutionDueAt {
			firstDeferredTime, next.EndsAt = min(firstDeferredTime, next.getTransitionTime()), time.Time{}
			remaining = []Notification{next}
		}
		hasMore, postedTimes[history.key] = hasMore || len(remaining) > 1, remaining[0].getTransitionTime()
		alerts[index], alerts[index].Annotations = remaining[0], map[string]string{}
		alerts[index].isRepeated = remaining[0].getTransitionTime() <= postedTime
		maps.Copy(alerts[index].Annotations, d.annotations[history.key])
		maps.Copy(alerts[index].Annotations, remaining[0].Annotations)
	}
	err = d.post(ctx, d.tenant, alerts)
	if err == nil {
		d.postedTimes = postedTimes
	}
	return hasMore, firstDeferredTime, err
}
