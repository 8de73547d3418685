package semconv

import "bytes"

// KubernetesMetadataKey is the attribute whose map the Kubernetes filters of Fluent Bit and Fluentd add to a record.
const KubernetesMetadataKey = "kubernetes"

// Emitter collects the attributes in which a forwarded log record names the process that wrote it. Syslog, journald and
// Fluent receivers leave the resource empty. The zero value is empty.
type Emitter struct {
	resource                            Resource
	program, unit, dockerName, hostName []byte
	syslogIdent, syslogHost, dockerID   []byte
}

// AddAttribute ignores a key that says nothing of the emitter.
func (e *Emitter) AddAttribute(key, text []byte) {
	if string(text) == "-" { // The nil value of RFC 5424.
		return
	}
	switch string(key) {
	case "appname", "SYSLOG_IDENTIFIER":
		e.program = text
	case "_SYSTEMD_UNIT":
		e.unit = bytes.TrimSuffix(text, []byte(".service"))
	case "hostname", "_HOSTNAME":
		e.hostName = text
	case "ident":
		e.syslogIdent = text
	case "host":
		e.syslogHost = text
	case "container_name":
		e.dockerName = bytes.TrimPrefix(text, []byte("/"))
	case "container_id":
		e.dockerID = text
	default:
		if suffix, isFlattened := bytes.CutPrefix(key, []byte(KubernetesMetadataKey)); isFlattened && len(suffix) > 0 {
			e.AddKubernetesField(suffix[1:], text)
		} else if field := e.resource.FindField(key); field != nil {
			*field = text
		}
	}
}

// AddKubernetesField adds a field of the map at KubernetesMetadataKey.
func (e *Emitter) AddKubernetesField(key, text []byte) {
	switch string(key) {
	case "pod_name":
		e.resource.pod = text
	case "container_name":
		e.resource.container = text
	case "host":
		e.resource.node = text
	case "container_image":
		name, _, _ := bytes.Cut(text[bytes.LastIndexByte(text, '/')+1:], []byte("@"))
		if repository, tag, _ := bytes.Cut(name, []byte(":")); string(repository) != "sha256" {
			e.resource.imageTag = tag
		}
	}
}

// GetIdentity returns the Service, Version and Host, each of which can be empty.
func (e *Emitter) GetIdentity() Identity {
	identity := e.resource.GetIdentity()
	if string(identity.Service) == UnknownService {
		identity.Service = selectFirst(e.program, e.syslogIdent, e.unit, e.dockerName)
		identity.ServiceOf060 = identity.Service
	}
	identity.Host = selectFirst(identity.Host, e.hostName, e.dockerID)
	if len(e.syslogIdent) > 0 { // In an access log, host is the client.
		identity.Host = selectFirst(identity.Host, e.syslogHost)
	}
	return identity
}
