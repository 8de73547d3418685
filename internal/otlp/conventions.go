package otlp

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// derivesFields reports whether the decoder infers identities and severities. Version 1 does not, and the log entries
// that it wrote must keep their rows.
func (d *decoder) derivesFields() bool { return d.options.Version != 1 }

// setOriginResource sets d.origin to the first part of the origin of resource.
func (d *decoder) setOriginResource(resource, schemaURL []byte) {
	attributes := resource
	if !d.derivesFields() {
		attributes = selectVersion1Identity(resource)
	}
	identity := d.selectService(block.ParseIdentity(attributes))
	d.lacksService = string(identity.Service) == semconv.UnknownService && d.options.Version >= 4
	d.origin = block.AppendOriginIdentity(d.origin[:0], &identity, d.options.Source, resource, schemaURL)
}

// selectService returns identity with the Service of the decoder's version.
func (d *decoder) selectService(identity semconv.Identity) semconv.Identity {
	if d.options.Version < 6 {
		identity.Service = identity.ServiceOf060
	}
	return identity
}

// selectVersion1Identity returns, as text, the attributes of resource that determine its identity in version 1.
func selectVersion1Identity(resource []byte) (identityFields []byte) {
	for _, attribute := range block.ParseAttributes(resource, 1) {
		switch attribute.Key {
		case "service.name", "service.version", "service.instance.id", "host.name", "host.id", "k8s.pod.name":
			identityFields = block.AppendKeyValue(identityFields, 1, attribute.Key,
				block.NewString(attribute.Value.String()))
		}
	}
	return identityFields
}

// hasSubject reports whether the points of the current metric of job describe other workloads.
func (d *decoder) hasSubject(job []byte) bool {
	return semconv.HasSubject(d.metric.descriptor.Name) && semconv.IsClusterJob(job) && d.derivesFields()
}

// beginMetricRow is beginRow for a point. The origin of a point that describes another workload has the service and
// host of that workload, and the resource of the sender.
func (d *decoder) beginMetricRow(timeNanos int64) bool {
	if !d.metric.hasSubject || d.isRejected {
		return d.beginRow(timeNanos)
	}
	subject := semconv.Subject{HasRulesOf060: d.options.Version < 6}
	for index := range d.attributes {
		if label := &d.attributes[index]; label.value.valueType == block.String {
			subject.AddLabel(label.key, label.value.bytes)
		}
	}
	service, host := subject.GetWorkload()
	if len(service) == 0 {
		return d.beginRow(timeNanos)
	}
	origin, originRange, hasOrigin := d.origin, d.originRange, d.hasOrigin
	senderOrigin := origin
	if hasOrigin {
		senderOrigin = d.records.GetBytes(originRange)
	}
	d.scratch = block.AppendOriginWithIdentity(d.scratch[:0], senderOrigin, &semconv.Identity{Service: service, Host: host})
	d.origin, d.hasOrigin = d.scratch, false
	isValid := d.beginRow(timeNanos)
	d.origin, d.originRange, d.hasOrigin = origin, originRange, hasOrigin
	return isValid
}

// deriveSeverityNumber returns the severity that a log record states elsewhere than in a plain severityText, or 0.
func (d *decoder) deriveSeverityNumber(severityText []byte, body *scalar) int64 {
	var level semconv.Level
	if len(severityText) == 0 {
		level = d.findLevel(body)
	} else if plainText := d.removeColors(severityText); len(plainText) < len(severityText) ||
		d.options.Version >= 6 && semconv.ParseLevel(plainText) == semconv.LevelUnknown {
		level = semconv.ParseLoggedLevel(plainText, d.options.Version)
	}
	if level != semconv.LevelUnknown {
		// This logSeverityNumber of 0 overrides the column when the record is encoded.
		d.extra = wire.AppendVarintField(d.extra, logSeverityNumber, 0)
	}
	return level.GetNumber()
}

func (d *decoder) findLevel(body *scalar) semconv.Level {
	var attributeFields, bodyFields semconv.LoggerFields
	for index := range d.attributes {
		field := &d.attributes[index]
		if d.options.Version >= 5 && semconv.IsLoggerField(field.key) {
			d.scratch = field.value.toValue().AppendText(d.scratch[:0])
			attributeFields.Add(field.key, d.scratch)
		}
		if field.value.valueType == block.String && semconv.IsLevelKey(field.key) {
			if level := d.parseLevel(field.value.bytes); level != semconv.LevelUnknown {
				return level
			}
		}
	}
	if body.valueType == block.String {
		return cmp.Or(semconv.FindBodyLevel(d.removeColors(body.bytes), d.options.Version), attributeFields.GetLevel())
	}
	hasLevelKey := false
	for key, value := range body.toValue().Fields() {
		if !hasLevelKey && semconv.IsLevelKey(key) {
			if level := d.parseLevel(value.Bytes); level != semconv.LevelUnknown {
				return level
			}
			hasLevelKey = true
		}
		if d.options.Version >= 5 && semconv.IsLoggerField(key) {
			d.scratch = value.AppendText(d.scratch[:0])
			bodyFields.Add(key, d.scratch)
		}
	}
	return cmp.Or(bodyFields.GetLevel(), attributeFields.GetLevel())
}

func (d *decoder) parseLevel(text []byte) semconv.Level {
	return semconv.ParseLoggedLevel(d.removeColors(text), d.options.Version)
}

// removeColors is semconv.RemoveColors from decoder version 4. It overwrites d.scratch.
func (d *decoder) removeColors(text []byte) []byte {
	if d.options.Version < 4 {
		return text
	}
	return semconv.RemoveColors(text, &d.scratch)
}
