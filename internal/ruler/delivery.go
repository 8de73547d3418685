package ruler

import (
	"context"
	"maps"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// annotationTimeout bounds the time by which an Annotator delays a notification.
	annotationTimeout = 7 * time.Second
	// pendingResendInterval lets a late cause arrive within Alertmanager's default group_wait of 30 s.
	pendingResendInterval = 5 * time.Second
)

// Annotator returns further annotations for each of alerts, and whether they are about to change. It ends with ctx.
type Annotator func(ctx context.Context, tenant string, alerts []Notification) (_ []map[string]string, isPending bool, _ error)

// Delivery sends the successive states of one set of alerts. It is for one goroutine.
type Delivery struct {
	tenant   string
	annotate Annotator
	queue    func(tenant string, alerts []Notification)
	// annotations has the last result of annotate by the hash of the labels. It replaces that of a failed call.
	annotations map[uint64]map[string]string
	hasFailed   bool
}

// NewDelivery returns a Delivery to the Alertmanagers.
func (s *Service) NewDelivery(tenant string, annotate Annotator) *Delivery {
	return &Delivery{tenant: tenant, annotate: annotate, queue: s.queueAlerts}
}

// Send annotates and queues alerts, and returns the time after which they are due again. An alert's own annotations take
// precedence.
func (d *Delivery) Send(ctx context.Context, alerts []Notification) time.Duration {
	if len(alerts) == 0 {
		return ResendInterval
	}
	ctx, cancel := context.WithTimeout(ctx, annotationTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, admission.Investigation, d.tenant)
	defer request.Finish()
	added, isPending, err := d.annotate(ctx, d.tenant, alerts)
	if err == nil {
		d.annotations = map[uint64]map[string]string{}
	}
	annotated := make([]Notification, len(alerts))
	for index, alert := range alerts {
		hash := labels.FromMap(alert.Labels).Hash()
		if err == nil {
			d.annotations[hash] = added[index]
		}
		annotated[index], annotated[index].Annotations = alert, map[string]string{}
		maps.Copy(annotated[index].Annotations, d.annotations[hash])
		maps.Copy(annotated[index].Annotations, alert.Annotations)
	}
	d.queue(d.tenant, annotated)
	isFirstFailure := err != nil && !d.hasFailed
	if d.hasFailed = err != nil; isPending || isFirstFailure {
		return pendingResendInterval
	}
	return ResendInterval
}
