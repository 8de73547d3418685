package compat

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"os/exec"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

var helmPath = flag.String("helm", "", "path of Helm")

// manifest has the fields of a ConfigMap, StatefulSet or Job that epochstore reads.
type manifest struct {
	Data map[string]string
	Spec struct {
		Template struct {
			Spec struct{ Containers []struct{ Args []string } }
		}
	}
}

func TestHelmChartRendersValidConfigurationAndCommands(t *testing.T) {
	if *helmPath == "" {
		t.Skip("needs -helm")
	}
	values := writeFile(t, `{image: {repository: example/epochstore}, config: {tenants: {payments: {max_series: 20000000, retention: 90d}}}}`)
	output, err := exec.CommandContext(t.Context(), *helmPath, "template", "store", "../../deploy/helm/epochstore",
		"--kube-version=1.35.0", "--values="+values).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var configuration config.Config
	commandCount := 0
	for decoder := yaml.NewDecoder(bytes.NewReader(output)); ; {
		var document manifest
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		if text, exists := document.Data["config.yaml"]; exists {
			configuration = mustSucceed(config.Load(writeFile(t, text)))
		}
		for _, container := range document.Spec.Template.Spec.Containers {
			commandCount++
			command := exec.CommandContext(t.Context(), devclustertest.GetExecutable(), append(container.Args, "--help")...)
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("arguments=%q: %v: %s", container.Args, err, output)
			}
		}
	}
	tenant := configuration.Tenants["payments"]
	if commandCount != 2 || configuration.Security.NodeTLS.CAFile == "" || tenant.MaxSeries != 20_000_000 ||
		tenant.Retention != 90*24*time.Hour {
		t.Errorf("command_count=%d, configuration=%+v", commandCount, configuration)
	}
}
