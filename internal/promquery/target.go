package promquery

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// promotedKeys are the sorted resource attributes that become labels of every OTLP series. The others are on target_info.
var promotedKeys = []string{
	"cloud.availability_zone", "cloud.region", "container.name", "deployment.environment", "deployment.environment.name",
	"host.name", "k8s.cluster.name", "k8s.container.name", "k8s.deployment.name", "k8s.namespace.name", "k8s.pod.name",
	"service.name", "service.namespace", "service.version",
}

// promotedLabels has the label name of each of promotedKeys.
var promotedLabels = func() (names []string) {
	for _, key := range promotedKeys {
		names = append(names, translateKey(key))
	}
	return names
}()

// isTargetLabel reports whether a label of an OTLP series can come from its resource.
func isTargetLabel(name string) bool {
	return name == jobLabel || name == instanceLabel || slices.Contains(promotedLabels, name)
}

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
	targetCache = block.NewParseCache(translationCacheBytes, translateResource)
	emptyTarget = &target{}
)

const resourceAttributesField = 1

// translateResource allocates little, because a request with empty caches calls it for every host.
func translateResource(resource []byte) *target {
	const expectedCount = 24
	attributes, promoted := make([]block.Attribute, 0, expectedCount), make([]labels.Label, 0, expectedCount)
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag != resourceAttributesField<<3|wire.Delimited {
			continue
		}
		key, value := block.ParseKeyValue(message.Bytes())
		attributes = append(attributes, block.Attribute{Key: aliasString(key), Value: value})
		if index := slices.Index(promotedKeys, aliasString(key)); index >= 0 {
			promoted = append(promoted, labels.Label{Name: promotedLabels[index], Value: formatValue(value)})
		}
	}
	getText := func(key string) string {
		if value, found := block.FindAttribute(attributes, key); found {
			return formatValue(value)
		}
		return ""
	}
	job, instance := getText("service.name"), getText("service.instance.id")
	if namespace := getText("service.namespace"); namespace != "" && job != "" {
		job = namespace + "/" + job
	}
	if instance == "" {
		instance = toValidUTF8(aliasString(block.ParseIdentity(resource).Host)) // Otherwise the series of different hosts would have equal labels.
	}
	identity := normalizeLabels([]labels.Label{{Name: instanceLabel, Value: instance}, {Name: jobLabel, Value: job}})
	all := slices.Concat(identity, normalizeLabels(promoted))
	result := &target{identity: all[:len(identity)], promoted: all[len(identity):], resource: resource}
	result.identityHash, result.promotedHash = hashLabels(result.identity...), hashLabels(result.promoted...)
	return result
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
