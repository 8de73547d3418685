package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// terminalControlPattern matches the control characters that JSON permits in a string.
var terminalControlPattern = regexp.MustCompile(`[\x7f-\x{9f}]`)

func printJSON(output io.Writer, value any) error {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := io.WriteString(output, terminalControlPattern.ReplaceAllStringFunc(text.String(),
		func(character string) string { return fmt.Sprintf(`\u%04x`, []rune(character)[0]) }))
	return err
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
