package semconv

import (
	"slices"
	"strings"
)

// ChangeKind is what a log record says was changed. The values appear in results.
type ChangeKind string

// The kinds of changes.
const (
	ChangeRelease        ChangeKind = "release"
	ChangeFlag           ChangeKind = "flag"
	ChangeConfiguration  ChangeKind = "configuration"
	ChangeMigration      ChangeKind = "migration"
	ChangeCredential     ChangeKind = "credential"
	ChangeScaling        ChangeKind = "scaling"
	ChangeInfrastructure ChangeKind = "infrastructure"
	ChangeJob            ChangeKind = "job"
	ChangeRestart        ChangeKind = "restart"
	ChangeKubernetes     ChangeKind = "kubernetes" // An event of no other kind.
	ChangeOther          ChangeKind = "other"      // A change of no other kind.
	ChangeMessage        ChangeKind = "message"    // A rare record that is not known to be a change.
)

// ChangeKinds lists the kinds that a record can state in ChangeKindKey.
var ChangeKinds = []ChangeKind{
	ChangeRelease, ChangeFlag, ChangeConfiguration, ChangeMigration, ChangeCredential, ChangeScaling,
	ChangeInfrastructure, ChangeJob, ChangeRestart, ChangeKubernetes, ChangeOther,
}

// The attributes with which a log record describes a change explicitly.
const (
	ChangeKindKey     = "change.kind"
	ChangeIDKey       = "change.id"
	ChangeServicesKey = "change.services"
	ChangeHostsKey    = "change.hosts"
)

// ChangeService is the service of the records that POST /api/v1/changes stores.
const ChangeService = "epochstore-changes"

// IsChangeKey reports whether key is one of the attributes that describe a change explicitly.
func IsChangeKey(key string) bool {
	return key == ChangeKindKey || key == ChangeIDKey || key == ChangeServicesKey || key == ChangeHostsKey
}

// IsLifecycle reports whether k starts or stops instances. One rollout has records of all these kinds.
func (k ChangeKind) IsLifecycle() bool {
	return k == ChangeRelease || k == ChangeScaling || k == ChangeRestart || k == ChangeKubernetes
}

// IsDeliberate reports whether a person or a tool makes changes of kind k, so that they are rarely an effect of a fault.
func (k ChangeKind) IsDeliberate() bool {
	return k != ChangeRestart && k != ChangeKubernetes && k != ChangeMessage
}

// In the following lists, a phrase that ends in "*" is the start of a word.
var (
	changeVerbs = compilePhrases(`chang* updat* appl* reload* load* refresh* publish* push* commit* activ* enabl*
		disabl* set switch* turn* toggled flip* roll* ramp* rotat* renew* issu* revok* replac* patch* modif* edit* sync*
		start* running run execut* complet* finish* succe* creat* add* delet* remov* drop* promot* upgrad* install*
		deployed deploying released migrated migrating reconfigur* configured new now lower* rais* reduc* increas* merg*`)

	// changePhrases is in order of precedence. A noun needs one of changeVerbs.
	changePhrases = []struct {
		kind           ChangeKind
		phrases, nouns *phraseSet
	}{
		{ChangeMessage, compilePhrases("unchanged no_change* not_modified not_changed up_to_date nothing_to"), nil},
		{ChangeFlag, nil, compilePhrases("flag flags toggle feature experiment kill_switch killswitch")},
		{ChangeMigration, compilePhrases(`alter_table create_index create_unique_index drop_index drop_table drop_column
			reindex vacuum_full`), compilePhrases("migrat* schema flyway liquibase alembic changeset ddl")},
		{ChangeCredential, compilePhrases("rotated_key* key_rotat*"),
			compilePhrases("cert certs certificate* secret* credential* password* signing_key* api_key* keystore ca_bundle")},
		{ChangeScaling, compilePhrases("scaled scaling rescal* autoscal* new_size"), compilePhrases("replicas scale")},
		{ChangeConfiguration, compilePhrases("reloaded reloading reconfigur* alter_system sighup"),
			compilePhrases("config* setting* properties parameter* policy policies rule rules ruleset tunable*")},
		{ChangeRelease, compilePhrases("rolled_back rolled_out rolling_out rolling_update"),
			compilePhrases("deploy* rollout* release* rollback canary image helm upgrad*")},
		{ChangeInfrastructure, compilePhrases(`failover failed_over switchover cordon* drained reboot* new_primary
			new_leader new_master to_primary to_master terraform shifted`),
			compilePhrases("maintenance drain firewall security_group dns_record* route_table* kernel")},
		{ChangeConfiguration, compilePhrases("changed_from changed_to lowered_from raised_from updated_from"),
			compilePhrases("revision")},
		{ChangeJob, nil, compilePhrases("job cron cronjob backfill*")},
		{ChangeRestart, compilePhrases("restart* listening_on shutting_down sigterm server_started starting_server"), nil},
	}
)

// phraseSet has phrases by the low bits of their first byte, so that each word of a text is compared with few of them.
type phraseSet [32][]string

func compilePhrases(list string) *phraseSet {
	phrases := &phraseSet{}
	for phrase := range strings.FieldsSeq(list) {
		bucket := &phrases[int(phrase[0])%len(phrases)]
		*bucket = append(*bucket, strings.TrimSuffix(phrase+"_", "*_"))
	}
	return phrases
}

// ClassifyChange returns the kind of change that the words of text suggest, or ChangeMessage. It allocates.
func ClassifyChange(text string) ChangeKind {
	name := parseName(text)
	hasVerb := containsPhrase(name, changeVerbs)
	for _, entry := range changePhrases {
		if containsPhrase(name, entry.phrases) || hasVerb && containsPhrase(name, entry.nouns) {
			return entry.kind
		}
	}
	return ChangeMessage
}

// StatesChange reports whether text has an old and a new value, or a phrase that hardly occurs outside changes. Nouns
// such as "release" or "policy" also occur in the logs of requests.
func StatesChange(text string) bool {
	name := string(parseName(text))
	_, afterFrom, _ := strings.Cut(name, "_from_")
	isStated := strings.Contains(afterFrom, "_to_") || strings.Contains(text, "->") || strings.Contains(text, "→") ||
		strings.Contains(name, "_old_") && strings.Contains(name, "_new_")
	for _, entry := range changePhrases {
		isStated = isStated || containsPhrase(words(name), entry.phrases)
	}
	return isStated
}

var toolPhrases = compilePhrases(`config* settings flag* unleash deploy* argocd argo flux* spinnaker jenkins operator
	controller apiserver k8s kube* vault consul control_plane`)

// IsToolName reports whether the name of service suggests that it changes other services.
func IsToolName(service string) bool { return containsPhrase(parseName(service), toolPhrases) }

// containsPhrase reports whether one of phrases, which can be nil, starts at a word of name.
func containsPhrase(name words, phrases *phraseSet) bool {
	for index := 1; phrases != nil && index < len(name); index++ {
		if name[index-1] != '_' {
			continue
		}
		for _, phrase := range phrases[int(name[index])%len(phrases)] {
			if strings.HasPrefix(string(name[index:]), phrase) {
				return true
			}
		}
	}
	return false
}

// IsDeploymentKey reports whether key belongs to OpenTelemetry's conventions for CI/CD pipelines and deployments.
func IsDeploymentKey(key string) bool {
	return strings.HasPrefix(key, "cicd.pipeline.") || key == "deployment.id" || key == "deployment.name" ||
		key == "deployment.status"
}

// IsLogMetadata reports whether the attribute or field key says where or when a record was written, and not what
// happened. It allocates.
func IsLogMetadata(key string) bool {
	name := parseName(key)
	return name.is("time", "ts", "t", "timestamp", "date", "level", "lvl", "severity", "caller", "pid", "hostname",
		"stream", "logtag", "v", "trace_id", "span_id", "trace_flags") ||
		name.hasPrefix("log_file", "log_iostream", "log_record", "log_level", "logger", "code", "thread", "otel")
}

var kubernetesReasonKinds = map[string]ChangeKind{
	"ScalingReplicaSet": ChangeScaling, "SuccessfulRescale": ChangeScaling,
	"Killing": ChangeRestart, "Started": ChangeRestart,
	"NodeNotSchedulable": ChangeInfrastructure, "Rebooted": ChangeInfrastructure, "RemovingNode": ChangeInfrastructure,
}

var kubernetesObjectKinds = map[string]ChangeKind{
	"configmap": ChangeConfiguration, "networkpolicy": ChangeConfiguration, "ingress": ChangeConfiguration,
	"virtualservice": ChangeConfiguration, "destinationrule": ChangeConfiguration, "httproute": ChangeConfiguration,
	"secret": ChangeCredential, "certificate": ChangeCredential, "job": ChangeJob, "cronjob": ChangeJob,
	"deployment": ChangeRelease, "statefulset": ChangeRelease, "daemonset": ChangeRelease, "rollout": ChangeRelease,
	"application": ChangeRelease, "helmrelease": ChangeRelease,
}

// ClassifyKubernetesChange returns the kind of an event with reason or, if that is empty, of a write. objectKind can
// also be the name of a resource, such as "configmaps".
func ClassifyKubernetesChange(objectKind, reason string) ChangeKind {
	if kind, isKnown := kubernetesReasonKinds[reason]; isKnown {
		return kind
	}
	name := strings.ToLower(objectKind)
	for _, singular := range [...]string{
		name, strings.TrimSuffix(name, "s"), strings.TrimSuffix(name, "es"), strings.TrimSuffix(name, "ies") + "y",
	} {
		if kind, isKnown := kubernetesObjectKinds[singular]; isKnown {
			return kind
		}
	}
	return ChangeKubernetes
}

var commonWords = strings.Fields(`after before from with without into this that will have been were when while where
	error failed failure fail exception request response service server client internal status message value name type
	info warn true false null none total count http grpc state change changed update updated version revision apply
	applied start started select table event reason result code unknown invalid cannot could usage`)

// ListDistinctiveWords returns the lowercase words of text, in the singular, that say what it is about.
func ListDistinctiveWords(text string) (distinctive []string) {
	const minLength = 4
	for word := range strings.SplitSeq(parseName(text).String(), "_") {
		singular := word
		if !strings.HasSuffix(word, "ss") && !strings.HasSuffix(word, "is") {
			singular = strings.TrimSuffix(word, "s")
		}
		if len(singular) >= minLength && !strings.ContainsAny(word, decimalDigits) &&
			!slices.Contains(commonWords, word) && !slices.Contains(commonWords, singular) {
			distinctive = append(distinctive, singular)
		}
	}
	return distinctive
}

var formatErrorPhrases = compilePhrases(`unmarshal* deserializ* decod* pars* schema malformed unexpected_token
	unknown_field unrecognized_field missing_field required_field is_required unknown_enum invalid_type`)

// IsFormatError reports whether message says that a request or a response did not have the expected form.
func IsFormatError(message string) bool {
	return containsPhrase(parseName(message), formatErrorPhrases)
}
