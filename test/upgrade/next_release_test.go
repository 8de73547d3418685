package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// nextReleaseEdits turns the source into a release with the next cluster version, in the way that
// CONTRIBUTING.md prescribes. Each edit is a text that occurs once in the file, and its replacement.
var nextReleaseEdits = map[string][][2]string{
	"model/version.go": {{"MaxClusterVersion = ", "MaxClusterVersion = 1 + "}},

	// A command, which sets the zone of every node. Draining the node named newZone submits it.
	"catalog/command.go": {{"type Command struct {", "type Command struct {\nSetZone *string `cbor:\",omitempty\"`"}},
	"catalog/version.go": {{"if c.Version == 1 {", `if c.SetZone != nil { return model.MaxClusterVersion }
		if c.Version == 1 {`}},
	"catalog/state.go": {{"case command.Barrier != nil:", `case command.SetZone != nil:
		for id, node := range c.nodes { updated := *node; updated.Zone = *command.SetZone; c.nodes[id] = &updated }
		case command.Barrier != nil:`}},
	"control/commands.go": {{"name string, isDraining bool) error {", `name string, isDraining bool) error {
		if name == "` + newZone + `" { return c.commit(ctx, catalog.Command{SetZone: &name}) }`}},

	// A format: checkpoints, which every starting node receives, get a prefix that is not valid CBOR.
	"catalog/checkpoint.go": {
		{"return wire.Marshal(c)", `if c.Scalars.ClusterVersion >= model.MaxClusterVersion {
			return append([]byte{0xff}, wire.Marshal(c)...)
		}
		return wire.Marshal(c)`},
		{"restoredContents := newContents(", `if data[0] == 0xff { println("` + newFormatMessage + `")
			data = data[1:] }
		restoredContents := newContents(`},
	},

	// A query rule: default limits are higher by 20.
	"api/queryapi/read.go": {{"defaultLimit, maxLimit int) int {", `defaultLimit, maxLimit int) int {
		if r.Snapshot.Epoch.ClusterVersion >= model.MaxClusterVersion { defaultLimit += 20 }`}},
}

const (
	newZone          = "zone-of-the-next-release"
	newFormatMessage = "read a checkpoint of the next release"
	// The default limit of a Loki query in this release and in the next.
	oldLineLimit, newLineLimit = 100, 120
)

func buildProgram(t *testing.T, packagePath string, flags ...string) string {
	executable := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	arguments := append(append([]string{"build", "-o", executable}, flags...), packagePath)
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %v: %v\n%s", arguments, err, output)
	}
	return executable
}

func buildNextRelease(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for name, edits := range nextReleaseEdits {
		path, err := filepath.Abs(filepath.Join("../../internal", name))
		requireSuccess(t, err)
		original, err := os.ReadFile(path)
		requireSuccess(t, err)
		source := string(original)
		for _, edit := range edits {
			if count := strings.Count(source, edit[0]); count != 1 {
				t.Fatalf("%s has text=%q %d times, expected once", name, edit[0], count)
			}
			source = strings.Replace(source, edit[0], edit[1], 1)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		requireSuccess(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	requireSuccess(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	requireSuccess(t, os.WriteFile(overlayPath, overlay, 0o600))
	return buildProgram(t, "../../cmd/epochstore", "-overlay", overlayPath)
}
