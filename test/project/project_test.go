// Package project_test checks the repository against its own documentation.
package project_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	rootDirectory  = "../.."
	internalPrefix = "github.com/epochstore/epochstore/internal/"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// listLayers returns the packages of the table in docs/architecture.md, from the highest to the lowest.
func listLayers(t *testing.T) (layers []string) {
	_, table, _ := strings.Cut(readFile(t, rootDirectory+"/docs/architecture.md"), "| Packages | Job |")
	for row := range strings.Lines(table) {
		if cells := strings.Split(row, "|"); len(cells) > 1 && strings.Contains(cells[1], "`") {
			layers = append(layers, strings.Fields(strings.ReplaceAll(cells[1], "`", ""))...)
		}
	}
	return layers
}

func getLayerName(importPath string) string {
	name, subpackage, _ := strings.Cut(strings.TrimPrefix(importPath, internalPrefix), "/")
	if name == "api" && subpackage != "" {
		return "api/*"
	}
	return name
}

func TestImportsFollowTheLayers(t *testing.T) {
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		internalPrefix+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	layers := listLayers(t)
	unusedLayers := slices.Clone(layers)
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		name := getLayerName(paths[0])
		unusedLayers = slices.DeleteFunc(unusedLayers, func(layer string) bool { return layer == name })
		if !slices.Contains(layers, name) {
			t.Errorf("the table lacks package=%s", name)
		}
		for _, importPath := range paths[1:] {
			if strings.HasPrefix(importPath, internalPrefix) &&
				slices.Index(layers, getLayerName(importPath)) < slices.Index(layers, name) {
				t.Errorf("%s imports %s, which is in a higher layer", paths[0], importPath)
			}
		}
	}
	if len(unusedLayers) > 0 {
		t.Errorf("the table lists packages=%v, which do not exist", unusedLayers)
	}
}

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	section := readFile(t, rootDirectory+"/docs/known-issues.md") + readFile(t, rootDirectory+"/CHANGELOG.md")
	var tests strings.Builder
	err := filepath.WalkDir(rootDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") && strings.Contains(readFile(t, path), "knownbugtest.") {
			tests.WriteString(readFile(t, path))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|").FindAllStringSubmatch(section, -1) {
		if !strings.Contains(tests.String(), `"`+match[1]+`"`) {
			t.Errorf("bug=%s of docs/known-issues.md has no test", match[1])
		}
	}
	for _, match := range regexp.MustCompile(`ExpectFailure\(t,\s+"(\w+)"`).FindAllStringSubmatch(tests.String(), -1) {
		if !strings.Contains(section, "| `"+match[1]+"` |") {
			t.Errorf("bug=%s is missing from docs/known-issues.md", match[1])
		}
	}
}

func TestRelativeLinksResolve(t *testing.T) {
	linkPattern, codePattern := regexp.MustCompile(`\]\(([^):#\s]+)[#)]`), regexp.MustCompile("`[^`\n]*`")
	err := filepath.WalkDir(rootDirectory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, match := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(readFile(t, path), ""),
			-1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
				t.Errorf("%s links to a missing file: %v", path, err)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
