package devcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestResumedClusterKeepsItsConfiguration(t *testing.T) {
	configFile, errStop := filepath.Join(t.TempDir(), "config.yaml"), errors.New("stop before the start")
	if err := os.WriteFile(configFile, []byte(`object_store: {url: "http://127.0.0.1:1/bucket"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	basePort, reservation, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	for _, savedFile := range []string{configFile, ""} { // Release 0.3.0 saved none.
		var hasConfigFile bool
		options := Options{Directory: t.TempDir(), BeforeStart: func(c *Cluster) error {
			hasConfigFile = slices.Contains(c.Nodes[0].Argv, configFile) && c.ObjectStore == nil
			return errStop
		}}
		saved := settings{
			Version: settingsVersion, NodeCount: minNodeCount, BasePort: basePort, IsInitialized: true, ConfigFile: savedFile,
		}
		if err := (&Cluster{options: options}).writeJSONFile(settingsFileName, saved); err != nil {
			t.Fatal(err)
		}
		_, err := Start(t.Context(), options)
		if (savedFile != "" && !hasConfigFile) || (savedFile == "" && !strings.Contains(err.Error(), "--config")) {
			t.Errorf("saved_file=%q: has_config_file=%t error=%v", savedFile, hasConfigFile, err)
		}
	}
}
