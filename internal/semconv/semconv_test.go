package semconv

import (
	"slices"
	"strings"
	"testing"
)

func parseIdentity(attributes string) Identity {
	var resource Resource
	for pair := range strings.FieldsSeq(attributes) {
		key, value, _ := strings.Cut(pair, "=")
		if field := resource.FindField([]byte(key)); field != nil {
			*field = []byte(value)
		}
	}
	return resource.GetIdentity()
}

func TestGetIdentity(t *testing.T) {
	for attributes, expected := range map[string][3]string{
		"": {"unknown_service", "", ""},
		"service.name=api k8s.deployment.name=web host.id=1 host.name=a": {"api", "", "a"},
		"service.name=unknown_service:java":                              {"unknown_service:java", "", ""},
		"service.name=unknown_service:java k8s.statefulset.name=db":      {"db", "", ""},
		"k8s.pod.name=web-5ccb8ccb87-pffwp container.image.tag=v2":       {"web", "v2", "web-5ccb8ccb87-pffwp"},
		"service.version=1 container.image.tags=v2 k8s.node.name=n":      {"unknown_service", "1", "n"},
	} {
		identity := parseIdentity(attributes)
		actual := [3]string{string(identity.Service), string(identity.Version), string(identity.Host)}
		if actual != expected {
			t.Errorf("identity of %q = %q, expected %q", attributes, actual, expected)
		}
	}
}

func TestForkedWorkersAreDifferentProcesses(t *testing.T) {
	first := parseIdentity("service.instance.id=i process.pid=1")
	second := parseIdentity("service.instance.id=i process.pid=2")
	if process := first.AppendProcess(nil); slices.Equal(process, second.AppendProcess(nil)) {
		t.Errorf("both workers have process=%q", process)
	}
}

func TestGetPodWorkload(t *testing.T) {
	for pod, expected := range map[string]string{
		"cart-api-579f59597d-wc2lz": "cart-api", "agent-x7k2p": "agent", "kafka-12": "kafka",
		"redis-cache":           "redis-cache",
		"backup-29031840-x7k2p": "backup", "": "",
	} {
		if actual := string(GetPodWorkload([]byte(pod))); actual != expected {
			t.Errorf("GetPodWorkload(%q) = %q, expected %q", pod, actual, expected)
		}
	}
}

func TestClassifyKey(t *testing.T) {
	for key, expected := range map[string]KeyClass{
		"merchant.id": KeyOther, "payment.method": KeyOther, "container.image.tag": KeyVersion,
		"k8s_pod_name": KeyInstance,
		"cloud.region": KeyZone, "deployment.environment.name": KeyEnvironment, "http.route": KeyRoute,
		"rpc.grpc.status_code": KeyOutcome, "payment.outcome": KeyOutcome, "db.query.text": KeyOperation,
		"feature_flag.result.variant": KeyFlag,
	} {
		if actual := ClassifyKey(key); actual != expected {
			t.Errorf("ClassifyKey(%q) = %d, expected %d", key, actual, expected)
		}
	}
}

func TestGetOutcome(t *testing.T) {
	for _, testCase := range []struct {
		status               int64
		httpStatus, grpcCode string
		expected             Outcome
	}{
		{StatusUnset, "200", "", OutcomeOK}, {StatusError, "200", "", OutcomeFailed},
		{StatusUnset, "5xx", "", OutcomeFailed},
		{StatusUnset, "429", "", OutcomeRejected}, {StatusError, "404 Not Found", "", OutcomeRejected},
		{StatusUnset, "", "OK", OutcomeOK}, {StatusUnset, "200", "14", OutcomeFailed},
		{StatusUnset, "4040", "", OutcomeOK},
		{StatusUnset, "", "DeadlineExceeded", OutcomeFailed}, {StatusError, "", "NOT_FOUND", OutcomeRejected},
	} {
		httpStatus, grpcCode := ParseHTTPStatus([]byte(testCase.httpStatus)), ParseGRPCCode([]byte(testCase.grpcCode))
		if actual := GetOutcome(testCase.status, httpStatus, grpcCode); actual != testCase.expected {
			t.Errorf("outcome = %d for %+v", actual, testCase)
		}
	}
}

func TestClassifySpan(t *testing.T) {
	type fields map[SpanField]string
	for _, testCase := range []struct {
		name         string
		kind         int64
		fields       fields
		expectedRole Role
		expectedPeer string
	}{
		{"GET /", KindServer, fields{FieldPeerAddress: "self"}, RoleEntry, ""},
		{"GET", KindClient, fields{FieldPeerService: "cards", FieldPeerAddress: "localhost"}, RoleOutbound, "cards"},
		{"SELECT", KindInternal, fields{FieldDatabaseSystem: "mysql", FieldPeerAddress: "db"}, RoleOutbound, "db"},
		{"INSERT", KindClient, fields{FieldDatabaseSystem: "mysql", FieldPeerAddress: "127.0.0.1"},
			RoleOutbound, "mysql"},
		{"pool.acquire", KindClient, fields{FieldDatabaseSystem: "postgresql"}, RoleInternal, ""},
		{"BRPOP jobs", KindClient, fields{FieldDatabaseSystem: "redis"}, RoleReceive, "redis"},
		{"receive", KindConsumer, fields{FieldMessagingOperation: "receive"}, RoleReceive, ""},
		{"process", KindConsumer, fields{FieldMessagingSystem: "kafka"}, RoleEntry, ""},
	} {
		span := Span{Kind: testCase.kind, HasParent: true, Name: []byte(testCase.name)}
		for field, value := range testCase.fields {
			span.Fields[field] = []byte(value)
		}
		if role, peer := span.Classify(); role != testCase.expectedRole || string(peer.Name) != testCase.expectedPeer {
			t.Errorf("role=%d peer=%q for %+v", role, peer.Name, testCase)
		}
	}
}

func TestMatchService(t *testing.T) {
	for _, testCase := range []struct {
		peer     string
		kind     PeerKind
		expected string
	}{
		{"api:8080", PeerAddress, "api"}, {"api.shop", PeerAddress, "api"}, {"api.example.com", PeerAddress, ""},
		{"api.shop.svc.cluster.local", PeerDatabase, "api"}, {"api.db.internal", PeerDatabase, ""},
	} {
		actual := MatchService(testCase.peer, testCase.kind, func(name string) bool { return name == "api" })
		if actual != testCase.expected {
			t.Errorf("service = %q for %+v", actual, testCase)
		}
	}
}

func TestGetSamplingWeight(t *testing.T) {
	for traceState, expected := range map[string]float64{
		"": 1, "ot=th:0": 1, "ot=th:c": 4, "a=b, ot=rv:12345678901234;th:f8": 32, "ot=p:3;r:9": 8, "not=th:c": 1,
		"ot=th:": 1, "ot=th:x": 1, "ot=th:fffffffffffffff": 1, "ot=p:63": 1,
	} {
		if actual := GetSamplingWeight([]byte(traceState)); actual != expected {
			t.Errorf("GetSamplingWeight(%q) = %v, expected %v", traceState, actual, expected)
		}
	}
}

func TestGetLevel(t *testing.T) {
	for text, expected := range map[string]Level{
		"Warning": LevelWarn, "ERROR2": LevelError, "crit": LevelFatal, "x": 0,
	} {
		if actual := GetLevel(0, []byte(text)); actual != expected || GetLevel(expected.GetNumber(), nil) != expected {
			t.Errorf("level of %q = %v, expected %v with number=%d", text, actual, expected, expected.GetNumber())
		}
	}
}

func TestFindBodyLevel(t *testing.T) {
	for body, expected := range map[string]Level{
		`{"msg":"level=debug","level": "error"}`:        LevelError,
		`ts=1 level=warn msg="ERROR in input"`:          LevelWarn,
		`level=info status=ERROR`:                       LevelInfo,
		"2027-01-07 10:00:00.120 ERROR [main] no route": LevelError,
		"2027/01/07 10:00:00 [crit] 7#7: open() failed": LevelFatal,
		"E0107 10:00:00.120000 1 sync.go:7] failed":     LevelError,
		"INFO retried after ERROR":                      LevelInfo,
		"no error found":                                LevelUnknown,
		"GET /api/ALERT 200":                            LevelUnknown,
		`{"level`:                                       LevelUnknown,
	} {
		if actual := FindBodyLevel([]byte(body), 6); actual != expected {
			t.Errorf("FindBodyLevel(%q) = %v, expected %v", body, actual, expected)
		}
	}
}

func TestFunctionsOfRowsDoNotAllocate(t *testing.T) {
	text, key := []byte("ot=th:c,level=Error"), []byte("k8s.pod.name")
	allocationCount := testing.AllocsPerRun(10, func() {
		var resource Resource
		*resource.FindField(key) = text
		span := Span{Name: resource.GetIdentity().Service, Kind: ParseGRPCCode(text) + int64(GetSamplingWeight(text))}
		span.Classify()
		GetLevel(FindBodyLevel(text, 6).GetNumber(), text)
	})
	if allocationCount != 0 {
		t.Errorf("allocation_count=%v, expected 0", allocationCount)
	}
}

func TestIsSameProduct(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"postgresql", "postgres"}: true, {"redis", "redis_exporter"}: true, {"redis", "redis"}: false,
		{"redis", "redis-cache"}: false,
	} {
		if actual := IsSameProduct(names[0], names[1]); actual != expected {
			t.Errorf("IsSameProduct(%q) = %t, expected %t", names, actual, expected)
		}
	}
}
