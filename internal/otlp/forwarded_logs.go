package otlp

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// beginLogRow is beginRow for a log record. If its resource names no service, its origin has the service, version and
// host that the record names, and the resource of the sender.
func (d *decoder) beginLogRow(timeNanos int64, body *scalar) bool {
	if !d.lacksService || d.isRejected {
		return d.beginRow(timeNanos)
	}
	identity := d.findEmitter(body)
	if len(identity.Service)+len(identity.Host) == 0 {
		return d.beginRow(timeNanos)
	}
	senderIdentity := block.GetOriginIdentity(d.origin)
	if len(identity.Service) == 0 {
		if len(senderIdentity.Host) > 0 { // The attribute can name any host.
			return d.beginRow(timeNanos)
		}
		identity.Service = senderIdentity.Service
	} else if len(identity.Host) == 0 {
		identity.Host = senderIdentity.Host
	}
	d.scratch = block.AppendOriginWithIdentity(d.scratch[:0], d.origin, &identity)
	origin, originRange, hasOrigin := d.origin, d.originRange, d.hasOrigin
	d.origin = d.scratch
	d.originRange, d.hasOrigin = d.emitterOrigins[string(d.origin)]
	isNew := !d.hasOrigin
	d.beginRow(timeNanos)
	if isNew {
		if d.emitterOrigins == nil {
			d.emitterOrigins = map[string]block.Range{}
		}
		d.emitterOrigins[string(d.origin)] = d.originRange
	}
	d.origin, d.originRange, d.hasOrigin = origin, originRange, hasOrigin
	return true
}

// findEmitter reads the attributes of the current record, and the fields of a journald entry in its body.
func (d *decoder) findEmitter(body *scalar) semconv.Identity {
	var emitter semconv.Emitter
	for key, value := range body.toValue().Fields() {
		if value.Type == block.String && (bytes.HasPrefix(key, []byte("_")) || bytes.HasPrefix(key, []byte("SYSLOG_"))) {
			emitter.AddAttribute(key, value.Bytes)
		}
	}
	for index := range d.attributes {
		switch field := &d.attributes[index]; {
		case field.value.valueType == block.String:
			emitter.AddAttribute(field.key, field.value.bytes)
		case string(field.key) == semconv.KubernetesMetadataKey:
			for key, value := range field.value.toValue().Fields() {
				if value.Type == block.String {
					emitter.AddKubernetesField(key, value.Bytes)
				}
			}
		}
	}
	return d.selectService(emitter.GetIdentity())
}
