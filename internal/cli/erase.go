package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/textform"
)

const (
	erasurePollInterval = time.Second
	maxValueFileBytes   = 1 << 20
)

// eraseFlags are the flags of "admin erase".
type eraseFlags struct {
	request                      client.ErasureRequest
	valueFile                    string
	patterns, attributes         []string
	needsLuhn, findsCards        bool
	isDryRun, returnsImmediately bool
	lineNumbers                  map[int]int // In valueFile, by the index of the rule.
}

func (f *eraseFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.valueFile, "values-file", "", `file with one value to mask on each line; "-" is standard input`)
	flags.BoolVar(&f.findsCards, "cards", false, "mask payment card numbers")
	flags.StringArrayVar(&f.patterns, "pattern", nil, "RE2 expression whose matches to mask (repeatable)")
	flags.BoolVar(&f.needsLuhn, "luhn", false, "mask only the matches of --pattern that pass the Luhn check")
	flags.StringSliceVar(&f.attributes, "attribute", nil, "keys of the attributes whose values to mask")
	flags.Var(&timeFlag{target: &f.request.Start}, "start", "oldest record time, such as -24h (default: unbounded)")
	flags.Var(&timeFlag{target: &f.request.End}, "end", "record time at which to stop (default: unbounded)")
	flags.StringSliceVar(&f.request.Signals, "signal", nil, "any of metrics, traces, logs (default: all)")
	flags.StringSliceVar(&f.request.Services, "service", nil, "services whose records to mask (default: all)")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "count the matching rows, and change nothing")
	flags.BoolVar(&f.request.RevokeSnapshots, "revoke-snapshots", false,
		"end the snapshots that have unmasked rows, also those of incidents, instead of waiting for them")
	flags.BoolVar(&f.returnsImmediately, "no-wait", false, "return once the erasure has started")
}

func (f *eraseFlags) buildRequest(standardInput io.Reader) (client.ErasureRequest, error) {
	request := f.request
	for index, service := range request.Services {
		request.Services[index] = strings.TrimSpace(service)
	}
	if f.findsCards || f.needsLuhn && len(f.patterns) == 0 {
		request.Rules = append(request.Rules, client.ErasureRule{Luhn: true})
	}
	for _, pattern := range f.patterns {
		request.Rules = append(request.Rules, client.ErasureRule{Pattern: pattern, Luhn: f.needsLuhn})
	}
	for _, key := range f.attributes {
		request.Rules = append(request.Rules, client.ErasureRule{Attribute: strings.TrimSpace(key)})
	}
	values, err := readValues(f.valueFile, standardInput)
	f.lineNumbers = map[int]int{}
	for index, value := range values {
		if value != "" {
			f.lineNumbers[len(request.Rules)] = index + 1
			request.Rules = append(request.Rules, client.ErasureRule{Value: value})
		}
	}
	if err == nil && len(request.Rules) == 0 {
		err = errors.New("give --values-file, --cards, --pattern or --attribute")
	}
	return request, err
}

// readValues returns the value of each line of a file, which is empty for a blank one, or nil for an empty path.
func readValues(path string, input io.Reader) (values []string, _ error) {
	if path == "" {
		return nil, nil
	}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil { // The path can be the value itself.
			return nil, fmt.Errorf("--values-file cannot be opened: %w", errors.Unwrap(err))
		}
		defer file.Close()
		input = file
	}
	data, err := io.ReadAll(io.LimitReader(input, maxValueFileBytes+1))
	if err != nil {
		return nil, err
	}
	text := strings.TrimPrefix(string(data), "\ufeff")
	if len(data) > maxValueFileBytes || strings.ContainsRune(text, 0) || strings.ToValidUTF8(text, "") != text {
		return nil, fmt.Errorf("--values-file is not UTF-8 text of at most limit_bytes=%d", maxValueFileBytes)
	}
	for line := range strings.SplitSeq(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		value := redact.TrimValue(line)
		if fields, err := csv.NewReader(strings.NewReader(value)).Read(); err == nil && len(fields) == 1 {
			value = redact.TrimValue(fields[0]) // A spreadsheet quotes a value that has a comma.
		}
		values = append(values, value)
	}
	if strings.Join(values, "") == "" {
		return nil, errors.New("--values-file has no value")
	}
	return values, nil
}

func newEraseCommand(flags *connectionFlags) *cobra.Command {
	var options eraseFlags
	command := &cobra.Command{
		Use: "erase TENANT", Short: "Mask values in all stored data of a tenant, irreversibly",
		Long: "Mask values in all stored data of a tenant, irreversibly. The rows stay. Try --dry-run first.\n" +
			"The erasure runs in the cluster, and continues if this command is interrupted.",
		Example: "  epochstore admin erase payments --cards --service checkout --start -24h --dry-run\n" +
			"  epochstore admin erase payments --values-file - < leaked.txt",
		Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			options.request.Tenant = arguments[0]
			request, err := options.buildRequest(command.InOrStdin())
			if err != nil {
				return err
			}
			if options.isDryRun {
				preview, err := connection.PreviewErasure(command.Context(), request)
				return flags.printResult(command, preview, err, func() {
					printErasurePreview(command.OutOrStdout(), preview)
					printUnmatchedRules(command.OutOrStdout(), preview.UnmatchedRules, options.lineNumbers)
				})
			}
			erasure, err := connection.StartErasure(command.Context(), request)
			if err != nil || options.returnsImmediately {
				return flags.printErasure(command, erasure, nil, err)
			}
			return flags.waitForErasure(command, connection, erasure, options.lineNumbers)
		}),
	}
	options.register(command)
	return command
}

func newErasureCommand(flags *connectionFlags) *cobra.Command {
	command := newGroupCommand("erasure", `Follow or stop what "admin erase" has started`)
	command.AddCommand(newErasureListCommand(flags), newErasureStatusCommand(flags),
		newErasureUpdateCommand(flags, "revoke-snapshots", "End the snapshots that an erasure waits for", (*client.Client).RevokeErasureSnapshots),
		newErasureUpdateCommand(flags, "cancel", "End an erasure's scan, or if repeated its later phases; masked rows stay so",
			(*client.Client).CancelErasure))
	return command
}

func newErasureUpdateCommand(
	flags *connectionFlags, name, summary string, update func(*client.Client, context.Context, string) (client.Erasure, error),
) *cobra.Command {
	return &cobra.Command{
		Use: name + " ID", Short: summary, Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			erasure, err := update(connection, command.Context(), arguments[0])
			return flags.printErasure(command, erasure, nil, err)
		}),
	}
}

func newErasureStatusCommand(flags *connectionFlags) *cobra.Command {
	var waits bool
	command := &cobra.Command{
		Use: "status ID", Short: "Show the progress of an erasure, and what it waits for", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			erasure, err := connection.GetErasure(command.Context(), arguments[0])
			if err != nil || !waits {
				return flags.printErasure(command, erasure, nil, err)
			}
			return flags.waitForErasure(command, connection, erasure, nil)
		}),
	}
	command.Flags().BoolVar(&waits, "wait", false, "return once it has ended, and fail unless it is complete")
	return command
}

func newErasureListCommand(flags *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the erasures of all tenants", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			erasures, err := connection.ListErasures(command.Context())
			return flags.printResult(command, map[string][]client.Erasure{"erasures": erasures}, err, func() {
				rows := [][]string{{"ID", "TENANT", "STARTED", "STATE", "MASKED ROWS", "WAITS FOR"}}
				for _, erasure := range erasures {
					rows = append(rows, []string{
						erasure.ID, erasure.Tenant, textform.FormatTime(erasure.StartedAt), erasure.State,
						fmt.Sprint(erasure.MaskedRows), erasure.WaitsFor,
					})
				}
				textform.PrintTable(command.OutOrStdout(), rows)
			})
		}),
	}
}

// waitForErasure prints each change of the progress to standard error. It outlasts an outage of the cluster.
func (f *connectionFlags) waitForErasure(
	command *cobra.Command, connection *client.Client, erasure client.Erasure, lineNumbers map[int]int,
) error {
	for line, printedLine := describeErasure(erasure), ""; erasure.IsRunning(); {
		if line != printedLine {
			command.PrintErrln(line)
			printedLine = line
		}
		if err := admission.Sleep(command.Context(), erasurePollInterval); err != nil {
			return fmt.Errorf("erasure %s continues in the cluster: %w", erasure.ID, err)
		}
		current, err := connection.GetErasure(command.Context(), erasure.ID)
		refusal, isRefused := errors.AsType[*client.Error](err)
		switch {
		case isRefused && refusal.StatusCode/100 == 4:
			return err
		case err != nil:
			line = fmt.Sprintf("The progress of erasure %s is unavailable.", erasure.ID)
		default:
			erasure, line = current, describeErasure(current)
		}
	}
	if err := f.printErasure(command, erasure, lineNumbers, nil); err != nil ||
		erasure.State == client.ErasureComplete {
		return err
	}
	return fmt.Errorf("erasure %s has ended with state=%s", erasure.ID, erasure.State)
}

func describeErasure(erasure client.Erasure) string {
	line := fmt.Sprintf("Erasure %s: %s. Masked %d rows and %d derived records in %d parts; scanned %s", erasure.ID,
		erasure.State, erasure.MaskedRows, erasure.MaskedDerivedRows, erasure.MaskedParts, formatBytes(erasure.ScannedBytes))
	if erasure.PendingBytes > 0 {
		line += ", with " + formatBytes(erasure.PendingBytes) + " to go"
	}
	if erasure.Canceled && erasure.IsRunning() {
		line += ". It is canceled, and only finishes the rows that it has masked; cancel it again to end that"
	}
	if erasure.WaitsFor != "" {
		line += ". It waits for " + erasure.WaitsFor
	}
	return line + "."
}

func (f *connectionFlags) printErasure(
	command *cobra.Command, erasure client.Erasure, lineNumbers map[int]int, err error,
) error {
	return f.printResult(command, erasure, err, func() {
		command.Println(describeErasure(erasure))
		for _, text := range erasure.Remaining {
			command.Printf("Not erased: %s.\n", text)
		}
		printUnmatchedRules(command.OutOrStdout(), erasure.UnmatchedRules, lineNumbers)
		switch erasure.State {
		case client.ErasureComplete, client.ErasureIncomplete:
			if erasure.MaskedRows == 0 {
				command.Println("No stored row has matched. If that is unexpected, check the tenant and the filter.")
			}
			command.Println("Yours to clear: old versions and replicas of the bucket's objects, the spools of agents, exports, " +
				"and the disks of removed nodes. Later batches need a redaction rule.")
		case client.ErasureCanceled, client.ErasureInterrupted:
			command.Println("The values can still be stored. To remove them, start a new erasure.")
		}
	})
}

// printUnmatchedRules names each rule by its line, if lineNumbers has that, and never by its value.
func printUnmatchedRules(output io.Writer, ruleIndexes []int, lineNumbers map[int]int) {
	for _, index := range ruleIndexes {
		name := fmt.Sprintf("The value of rules[%d]", index)
		if lineNumber, exists := lineNumbers[index]; exists {
			name = fmt.Sprintf("Line %d of --values-file", lineNumber)
		}
		fmt.Fprintf(output, "%s matches no stored record. If that is unexpected, check its spelling.\n", name)
	}
}

// printInterruptedErasures follows a restore.
func printInterruptedErasures(command *cobra.Command, connection *client.Client) {
	erasures, _ := connection.ListErasures(command.Context()) // The restore has succeeded, and release 0.4.0 has no erasures.
	for _, erasure := range erasures {
		if erasure.State == client.ErasureInterrupted {
			command.Printf("Erasure %s of tenant %q had not ended at the backup, so its values can be stored. "+
				"Start it again.\n", erasure.ID, erasure.Tenant)
		}
	}
}

func printErasurePreview(output io.Writer, preview client.ErasurePreview) {
	fmt.Fprintf(output, "An erasure would mask %d log records, %d spans and %d points, in %d of %d parts (%s scanned).\n",
		preview.MatchedRows["logs"], preview.MatchedRows["traces"], preview.MatchedRows["metrics"], preview.MatchedParts,
		preview.ScannedParts, formatBytes(preview.ScannedBytes))
	if preview.MatchedParts > 0 {
		fmt.Fprintf(output, "They are between %s and %s. It would wait for %d snapshots.\n",
			textform.FormatTime(preview.Start), textform.FormatTime(preview.End), preview.Snapshots)
	}
	if preview.IdentityRows > 0 {
		fmt.Fprintf(output, "In %d rows, a rule matches the name of the service, host, source or instance, which is not masked.\n",
			preview.IdentityRows)
	}
	if preview.LostParts > 0 {
		fmt.Fprintf(output, "%d parts have no copy to scan.\n", preview.LostParts)
	}
}
