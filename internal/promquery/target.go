package promquery

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// promotedKeys are the sorted resource attributes that become labels of every OTLP series. The others are on
// target_info.
var promotedKeys = semconv.IdentifyingKeys

// promotedLabels has the label name of each of promotedKeys.
var promotedLabels = func() (names []string) {
	for _, key := range promotedKeys {
		names = append(names, translateKey(key))
	}
	return names
}()

// targetLabels are the labels of an OTLP series that can come from its resource.
var targetLabels = append([]string{jobLabel, instanceLabel}, promotedLabels...)

// target is the Prometheus form of an OTLP Resource. Each list of labels is sorted by name. The source and the scope
// of a point have no labels, so a series stays one series when they change.
type target struct {
	identity []labels.Label // job and instance, which override point attributes.
	promoted []labels.Label // Point attributes override these.

	identityHash, promotedHash uint64

	resource       []byte
	translateOnce  sync.Once
	resourceLabels []labels.Label
}

var (
	targetCache = block.NewParseCache(translationCacheBytes, func(resource []byte) *target {
		result := translateResource(resource, targetLabels)
		result.identityHash, result.promotedHash = hashLabels(result.identity...), hashLabels(result.promoted...)
		return result
	})
	emptyTarget = &target{}
)

const resourceAttributesField = 1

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
	if slices.Contains(names, instanceLabel) || slices.Contains(names, jobLabel) {
		foundLabels = normalizeLabels(appendIdentity(foundLabels, resource, attributes))
	}
	identityCount := len(foundLabels)
	for _, name := range names {
		index := slices.Index(promotedLabels, name)
		for position := 0; index >= 0 && position < len(attributes); position++ {
			if attributes[position].Key == promotedKeys[index] {
				foundLabels = append(foundLabels,
					labels.Label{Name: name, Value: formatValue(attributes[position].Value)})
			}
		}
	}
	all := slices.Concat(foundLabels[:identityCount], normalizeLabels(foundLabels[identityCount:]))
	return &target{identity: all[:identityCount], promoted: all[identityCount:], resource: resource}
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

// appendIdentity appends the instance and the job of a resource, which can be empty.
func appendIdentity(list []labels.Label, resource []byte, attributes []block.Attribute) []labels.Label {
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
		identity := block.ParseIdentity(resource)
		if instance == "" { // Otherwise the series of different hosts would have equal labels.
			instance = toValidUTF8(aliasString(identity.Host))
		}
		if job == "" && string(identity.Service) != semconv.UnknownService { // A Kubernetes workload.
			job = toValidUTF8(aliasString(identity.Service))
		}
	}
	return append(list, labels.Label{Name: instanceLabel, Value: instance}, labels.Label{Name: jobLabel, Value: job})
}

// listResourceLabels returns the labels of all resource attributes.
func (t *target) listResourceLabels() []labels.Label {
	t.translateOnce.Do(func() {
		attributes := block.ParseAttributes(t.resource, resourceAttributesField)
		slices.SortStableFunc(attributes, func(a, b block.Attribute) int { return strings.Compare(a.Key, b.Key) })
		t.resourceLabels = translateAttributes(attributes, false)
	})
	return t.resourceLabels
}
