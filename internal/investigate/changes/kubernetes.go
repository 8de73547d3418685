package changes

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/semconv"
)

// parseKubernetes returns false unless the record is an event, an object or an audit entry of Kubernetes.
func (r *Record) parseKubernetes(m members) bool {
	switch object := strings.TrimSuffix(m.findKey("body.object.apiVersion", "body.apiVersion"), "apiVersion"); {
	case m.getAttribute("k8s.event.reason") != "": // From the k8s_events receiver.
		kind, name := m.getAttribute("k8s.object.kind"), m.getAttribute("k8s.object.name")
		for _, other := range [...]string{"Pod", "Deployment", "StatefulSet", "Job", "Node"} {
			if name == "" {
				kind, name = other, m.getAttribute("k8s."+strings.ToLower(other)+".name")
			}
		}
		r.setEvent(kind, name, m.getAttribute("k8s.event.reason"), m["body"])
	case m["body.objectRef.resource"] != "" && m["body.verb"] != "":
		r.setWrite(m["body.verb"], m["body.objectRef.resource"], m["body.objectRef.name"])
		r.Text += " by " + cmp.Or(m["body.user.username"], "an unknown user")
	case object == "" || m[object+"kind"] == "":
		return false
	case m[object+"kind"] == "Event": // From the k8sobjects receiver, which stamps a record when it sees the object.
		r.setEvent(m.getText(object+"involvedObject.kind", object+"regarding.kind"),
			m.getText(object+"involvedObject.name", object+"regarding.name"), m[object+"reason"],
			m.getText(object+"message", object+"note"))
		text := m.getText(object+"series.lastObservedTime", object+"lastTimestamp", object+"deprecatedLastTimestamp",
			object+"eventTime")
		if eventTime, err := time.Parse(time.RFC3339, text); err == nil && eventTime.Unix() > 0 &&
			eventTime.Before(time.Unix(0, math.MaxInt64)) {
			r.changeNanos = eventTime.UnixNano()
		}
	default:
		// The contents of the object are not quoted, because it can be a Secret.
		r.setWrite(m["body.type"], m[object+"kind"], m[object+"metadata.name"])
		if images := m[object+"spec.template.spec.containers.image"]; images != "" {
			r.Text += " image=" + images + " replicas=" + m[object+"spec.replicas"]
		}
		if generation := m[object+"metadata.generation"]; generation == m[object+"status.observedGeneration"] &&
			generation != "" {
			r.Kind = "" // Only its status has changed.
		}
	}
	r.isKubernetes = true
	return true
}

func (r *Record) setObject(kind, name string) {
	if kind = strings.TrimSuffix(strings.ToLower(kind), "s"); kind != "node" {
		r.targets = []string{name}
	}
	if name != "" && (kind == "node" || kind == "pod") {
		r.hosts = []string{name}
	}
}

func (r *Record) setEvent(objectKind, name, reason, message string) {
	r.setObject(objectKind, name)
	r.Kind, r.Text = semconv.ClassifyKubernetesChange(objectKind, reason), reason+" "+objectKind+"/"+name+": "+message
	if name == "" {
		r.Text = reason + ": " + message
	}
	if r.hosts == nil {
		r.mentionText = message
		if kind := semconv.ClassifyChange(reason + " " + name + " " + message); kind != semconv.ChangeMessage &&
			r.Kind != semconv.ChangeScaling {
			r.Kind = kind
		}
	}
	if r.ID = findID(r.Kind, message); !r.Kind.IsLifecycle() {
		r.ID = cmp.Or(r.ID, name)
	}
}

// setWrite leaves Kind empty for a read or a listing, and for an object that controllers rewrite all the time.
func (r *Record) setWrite(verb, objectKind, name string) {
	r.setObject(objectKind, name)
	r.Text = strings.TrimSpace(verb + " " + objectKind + "/" + name)
	kind := semconv.ClassifyKubernetesChange(objectKind, "")
	if kind != semconv.ChangeKubernetes &&
		slices.Contains([]string{"ADDED", "MODIFIED", "DELETED", "create", "update", "patch", "delete"}, verb) {
		if r.Kind = kind; !kind.IsLifecycle() {
			r.ID = name
		}
	}
}
