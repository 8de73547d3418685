package promquery

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// promotedKeys are the sorted resource attributes that become labels of every OTLP series. The others are on
// target_info.
var promotedKeys = semconv.IdentifyingKeys

// promotedLabels has the label name of each of promotedKeys.
var promotedLabels = func() (names []string) {
	for _, key := range promotedKeys {
		names = append(names, strings.ReplaceAll(key, ".", "_"))
	}
	return names
}()

// targetLabels are the labels of an OTLP series that can come from its resource.
var targetLabels = append([]string{jobLabel, instanceLabel}, promotedLabels...)

// target is the Prometheus form of an OTLP Resource. Each list of labels is sorted by name. The source of a point
// has no label, so a series stays one series when that changes.
type target struct {
	identity []labels.Label // job and instance, which override point attributes.
	promoted []labels.Label // Point attributes override these.
	// defaultInstance is the instance if that is among promoted, because it only repeats another of them.
	defaultInstance []labels.Label
	// derivedNames are the labels of identity that Prometheus would not have. An attribute that one of them overrides
	// gets exportedPrefix.
	derivedNames []string

	identityHash, promotedHash uint64

	resource       []byte
	resourceLabels *cache.Lazy[[]labels.Label]
}

var emptyTarget = translateResource(nil, nil)

const (
	resourceAttributesField = 1
	exportedPrefix          = "exported_"
)

// translateResource returns a target without hashes, which has those of targetLabels that are in names. It aliases
// resource. It allocates little, because a selector can call it for every host of a part.
func translateResource(resource []byte, names []string) *target {
	const expectedCount = 16
	attributes, foundLabels := make([]block.Attribute, 0, expectedCount), make([]labels.Label, 0, expectedCount)
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag == resourceAttributesField<<3|wire.Delimited {
			key, value := block.ParseKeyValue(message.Bytes())
			attributes = append(attributes, block.Attribute{Key: aliasString(key), Value: value})
		}
	}
	result := &target{resource: resource, resourceLabels: new(cache.Lazy[[]labels.Label])}
	if slices.ContainsFunc(names, func(name string) bool {
		name = strings.TrimPrefix(name, exportedPrefix)
		return name == instanceLabel || name == jobLabel
	}) {
		result.setIdentity(attributes)
	}
	foundLabels = append(foundLabels, result.defaultInstance...)
	for _, name := range names {
		index := slices.Index(promotedLabels, name)
		for position := 0; index >= 0 && position < len(attributes); position++ {
			if attributes[position].Key == promotedKeys[index] {
				foundLabels = append(foundLabels,
					labels.Label{Name: name, Value: formatValue(attributes[position].Value)})
			}
		}
	}
	result.promoted = slices.Clone(normalizeLabels(foundLabels))
	return result
}

// hasTargetInfo reports whether a resource has an attribute besides those of job and instance, as Prometheus requires.
func hasTargetInfo(resource []byte) bool {
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag != resourceAttributesField<<3|wire.Delimited {
			continue
		}
		switch key, _ := block.ParseKeyValue(message.Bytes()); string(key) {
		case semconv.ServiceName, semconv.ServiceNamespace, semconv.ServiceInstanceID:
		default:
			return true
		}
	}
	return false
}

// findFirstValue returns the first of the values that are joined in one of promotedLabels, or "".
func findFirstValue(resource []byte, name string) string {
	promotedKey := promotedKeys[slices.Index(promotedLabels, name)]
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag != resourceAttributesField<<3|wire.Delimited {
			continue
		}
		if key, value := block.ParseKeyValue(message.Bytes()); string(key) == promotedKey {
			if text := formatValue(value); text != "" {
				return text
			}
		}
	}
	return ""
}

// setIdentity sets identity, defaultInstance and derivedNames.
func (t *target) setIdentity(attributes []block.Attribute) {
	getText := func(key string) string {
		if value, exists := block.FindAttribute(attributes, key); exists {
			return formatValue(value)
		}
		return ""
	}
	job, instance := getText(semconv.ServiceName), getText(semconv.ServiceInstanceID)
	if namespace := getText(semconv.ServiceNamespace); namespace != "" && job != "" {
		job = namespace + "/" + job
	}
	if instance == "" || job == "" {
		identity := block.ParseIdentity(t.resource)
		host := toValidUTF8(aliasString(identity.Host))
		switch { // Without an instance, the series of different hosts could have equal labels.
		case instance != "" || host == "":
		case slices.ContainsFunc(promotedKeys, func(key string) bool { return getText(key) == host }):
			t.defaultInstance = []labels.Label{{Name: instanceLabel, Value: host}}
		default:
			instance, t.derivedNames = host, append(t.derivedNames, instanceLabel)
		}
		// A Kubernetes workload. No attribute may override it, because newServiceFilter relies on the job.
		// The rules of 0.6.0 apply to every stored point, so that a series keeps its labels.
		if job == "" && string(identity.Service) != semconv.UnknownService {
			job, t.derivedNames = toValidUTF8(aliasString(identity.ServiceOf060)), append(t.derivedNames, jobLabel)
		}
	}
	t.identity = normalizeLabels([]labels.Label{{Name: instanceLabel, Value: instance}, {Name: jobLabel, Value: job}})
}

// listResourceLabels returns the labels of all resource attributes.
func (t *target) listResourceLabels() []labels.Label {
	return t.resourceLabels.Get(func() []labels.Label {
		return translateAttributes(block.ParseAttributes(t.resource, resourceAttributesField), false)
	})
}
