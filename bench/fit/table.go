package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/explain"
)

// choice is mutually exclusive hypotheses of one case, of which the label accepts Right.
type choice struct {
	Case     string             `json:"case"`
	Decision string             `json:"decision"`
	Right    []explain.Features `json:"right"`
	Wrong    []explain.Features `json:"wrong"`
}

// The values of choice.Decision.
const (
	decisionLocation  = "location"
	decisionMechanism = "mechanism"
	decisionTrigger   = "trigger"
	decisionFault     = "fault"
)

// addHypothesis keeps two decimals of each feature.
func (c *choice) addHypothesis(features explain.Features, isRight bool) {
	rounded := explain.Features{}
	for feature, value := range features {
		if value = math.Round(100*value) / 100; value != 0 {
			rounded[feature] = value
		}
	}
	if isRight {
		c.Right = append(c.Right, rounded)
	} else {
		c.Wrong = append(c.Wrong, rounded)
	}
}

// tableSuffix ends the name of a table, which has the choices of one generated suite or one set of recordings.
const tableSuffix = ".json.gz"

func writeTable(path string, choices []choice) error {
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(writer).Encode(choices), writer.Close()); err != nil {
		return fmt.Errorf("encode path=%s: %w", path, err)
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

// readTables returns the tables of directory by name.
func readTables(directory string) (map[string][]choice, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"+tableSuffix))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("directory=%s has no *%s; run from the root of the repository", directory, tableSuffix)
	}
	tables := map[string][]choice{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var choices []choice
		reader, err := gzip.NewReader(bytes.NewReader(content))
		if err == nil {
			err = json.NewDecoder(reader).Decode(&choices)
		}
		if err != nil {
			return nil, fmt.Errorf("decode path=%s: %w", path, err)
		}
		tables[strings.TrimSuffix(filepath.Base(path), tableSuffix)] = choices
	}
	return tables, nil
}
