package family

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// changeTool is how one kind of change is logged. In a message, ID and TARGET stand for their values.
type changeTool struct {
	services, idKeys   []string
	published, applied []string // The messages of the tool, and those of an instance.
	drawID             func(*sim.Random) string
}

func drawRevision(random *sim.Random) string {
	return sim.DrawElement(random, fmt.Sprintf("%07x", 1<<24+random.IntN(1<<27)), fmt.Sprint("r", 1001+random.IntN(8000)),
		fmt.Sprint("cfg-", 10001+random.IntN(80000)), strconv.Itoa(100001+random.IntN(800000)))
}

func drawFlag(random *sim.Random) string {
	return strings.Join([]string{
		sim.DrawElement(random, "new", "use", "async", "strict", "batched", "inline", "lazy", "parallel"),
		sim.DrawElement(random, "rounding", "ranking", "lookup", "fees", "routing", "capture", "quotes", "totals"),
		sim.DrawElement(random, "path", "engine", "model", "check", "writes", "reads", "flow"),
	}, sim.DrawElement(random, "_", "-"))
}

var changeTools = []changeTool{
	{
		[]string{"config-server", "consul", "settings-api", "audit-log"}, []string{"revision", "config.version", "commit", "etag"},
		[]string{"published revision ID for TARGET", "user priya updated config of app=TARGET to version ID",
			"PUT /v1/kv/prod/TARGET/limits index=ID", "Pushed settings ID to TARGET-prod (max_items: 500 -> 50)"},
		[]string{"configuration reloaded, revision=ID", "Refreshed keys [limits.max] from version ID", "SIGHUP received, now at ID"},
		drawRevision,
	},
	{
		[]string{"flagd", "unleash", "flag-service"}, []string{"feature_flag.key", "flag", "toggle"},
		[]string{"flag ID turned on for TARGET", "Feature 'ID' rollout changed from 0% to 100% in project TARGET",
			"arun enabled ID in production/TARGET"},
		[]string{"flag ID is now true", "toggle ID changed: off -> on"}, drawFlag,
	},
	{
		[]string{"cert-manager", "vault"}, []string{"serial", "secret.version"},
		[]string{"Certificate TARGET-tls renewed, serial ID", "rotated credentials at database/creds/TARGET, version ID"},
		[]string{"loaded new certificate ID", "secret file replaced, version ID"}, drawRevision,
	},
	{
		[]string{"argocd", "deployer", "ci-runner"}, []string{"deployment.id", "vcs.ref.head.revision", "cicd.pipeline.run.id"},
		[]string{"Sync operation to ID succeeded for application TARGET", "helm upgrade TARGET: revision ID deployed"},
		[]string{"sidecar upgraded to build ID"}, drawRevision,
	},
	// No word of these says that they are changes.
	{
		[]string{"control-plane", "mesh-pilot", "verwaltung"}, []string{"snapshot", "nonce", "stand"},
		[]string{"xds: snapshot ID sent to TARGET", "Stand ID für TARGET freigegeben", "bundle ID is live on TARGET"},
		[]string{"ack snapshot ID", "Stand ID übernommen", "serving bundle ID"}, drawRevision,
	},
}

// changeLog logs the changes of one tool in one format.
type changeLog struct {
	*Scenario
	tool               changeTool
	service, idKey     string
	published, applied string
	format             string
	// Without namesTarget, only the ID joins the record of the tool to those of the instances.
	hasTool, namesTarget, hasInstances bool
}

func (s *Scenario) drawChangeLog() *changeLog {
	tool := sim.DrawElement(s.Random, changeTools...)
	l := &changeLog{
		Scenario: s, tool: tool, service: sim.DrawElement(s.Random, tool.services...),
		idKey: sim.DrawElement(s.Random, tool.idKeys...), published: sim.DrawElement(s.Random, tool.published...),
		applied: sim.DrawElement(s.Random, tool.applied...), hasTool: s.DrawBool(0.8),
		format: sim.DrawElement(s.Random, "text", "text", "json", "logfmt", "attributes"),
	}
	l.namesTarget = s.DrawBool(0.75)
	l.hasInstances = !l.hasTool || !l.namesTarget || s.DrawBool(0.5)
	return l
}

func (l *changeLog) addRecord(instance *sim.Instance, at float64, message, id, target string) {
	if l.format == "text" {
		l.AddLog(instance, at, Info, strings.NewReplacer("ID", id, "TARGET", target).Replace(message))
		return
	}
	message = strings.Join(strings.Fields(strings.NewReplacer("ID", "", "TARGET", "").Replace(message)), " ")
	switch l.format {
	case "json":
		body, _ := json.Marshal(map[string]string{"level": "info", "msg": message, l.idKey: id, "target": target})
		l.AddLog(instance, at, 0, string(body))
	case "logfmt":
		l.AddLog(instance, at, 0, fmt.Sprintf("level=info msg=%q %s=%s target=%s", message, l.idKey, id, target))
	default:
		l.AddLog(instance, at, Info, message, l.idKey, id, "target", target)
	}
}

// addChange logs a change that reaches instances of target at a time, and returns its ID.
func (l *changeLog) addChange(target string, instances []*sim.Instance, at float64) string {
	id := l.tool.drawID(l.Random)
	if !l.namesTarget {
		target = "default"
	}
	if l.hasTool {
		l.addRecord(l.GetReporter(l.service), at-l.DrawUniform(1, 8), l.published, id, target)
	}
	for _, instance := range instances {
		if l.hasInstances {
			l.addRecord(instance, at-l.Float64(), l.applied, id, "self")
		}
	}
	return id
}

// addTrigger adds a change of service, and harmless changes with the same tool and with others. It returns its ID.
func (l *changeLog) addTrigger(service *sim.Service, instances []*sim.Instance, at float64) []string {
	l.Describe("tool=%s/%t format=%s named=%t instances=%t", l.service, l.hasTool, l.format, l.namesTarget, l.hasInstances)
	l.addHarmlessChanges()
	for range l.IntN(3) {
		l.drawChangeLog().addHarmlessChanges()
	}
	return []string{l.addChange(service.Name, instances, at)}
}

// addHarmlessChanges changes each server every 15 minutes to 2 hours, and one that no fault uses near the onset.
func (l *changeLog) addHarmlessChanges() {
	servers := l.ListServers()
	gap := max(l.DrawLogUniform(15*sim.Minute, 2*sim.Hour)/float64(len(servers)), l.Duration/300)
	for at := gap * l.ExpFloat64(); at < l.Duration; at += gap * l.ExpFloat64() {
		service := sim.DrawElement(l.Random, servers...)
		l.addChange(service.Name, service.ListInstances(at), at)
	}
	if service := sim.DrawElement(l.Random, servers...); !slices.Contains(l.reservedServices, service) {
		l.addChange(service.Name, service.Instances, l.Onset+l.DrawUniform(-60, 20))
	}
}
