package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// printTable prints rows in aligned columns.
func printTable(output io.Writer, rows [][]string) {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeControlCharacters(cell)
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
}

// escapeControlCharacters keeps ingested text on one line and stops it from sending commands to the terminal.
func escapeControlCharacters(text string) string {
	var builder strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) {
			builder.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			builder.WriteRune(character)
		}
	}
	return builder.String()
}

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

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }
