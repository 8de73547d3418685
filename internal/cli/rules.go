package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func newRulesCommand() *cobra.Command {
	flags := &connectionFlags{}
	group := newGroupCommand("rules", "Load recording and alerting rules, and list their state")
	flags.registerInteractive(group)
	group.AddCommand(newLoadRulesCommand(flags), &cobra.Command{
		Use: "list", Short: "List the rules with their state", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			groups, err := connection.ListRuleGroups(command.Context())
			return flags.printResult(command, groups, err, func() { printRules(command.OutOrStdout(), groups) })
		}),
	}, &cobra.Command{
		Use: "alerts", Short: "List the pending and firing alerts", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			groups, err := connection.ListRuleGroups(command.Context())
			alerts := client.CollectAlerts(groups)
			return flags.printResult(command, alerts, err, func() { printAlerts(command.OutOrStdout(), alerts) })
		}),
	}, &cobra.Command{
		Use: "files", Short: "List the rule files", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			files, err := connection.ListRuleFiles(command.Context())
			return flags.printResult(command, files, err, func() { printRuleFiles(command.OutOrStdout(), files) })
		}),
	}, &cobra.Command{
		Use: "show NAME", Short: "Print a rule file", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			content, err := connection.GetRuleFile(command.Context(), arguments[0])
			return flags.printResult(command, string(content), err, func() { command.Print(string(content)) })
		}),
	}, &cobra.Command{
		Use: "delete NAME", Short: "Delete a rule file, which ends its series and resolves its alerts", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			_, lookupErr := connection.GetRuleFile(command.Context(), arguments[0])
			err := connection.DeleteRuleFile(command.Context(), arguments[0])
			if lookupErr == nil && client.IsRefusal(err, http.StatusNotFound) { // An attempt has lost its response.
				err = nil
			}
			return flags.printConfirmation(command, err, "Deleted the rule file.")
		}),
	})
	return group
}

func newLoadRulesCommand(flags *connectionFlags) *cobra.Command {
	var name, language string
	command := &cobra.Command{
		Use: "load FILE...", Short: "Create or replace rule files; - reads standard input",
		Example: "  epochstore rules load rules/*.yaml\n" +
			"  kubectl get prometheusrules -A -o yaml | epochstore rules load --name kubernetes -",
		Args: cobra.MinimumNArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, paths []string) error {
			pathsByName := map[string]string{}
			for _, path := range paths {
				storedName := cmp.Or(name, filepath.Base(path))
				if storedName == "-" {
					return errors.New("standard input needs --name")
				} else if other, exists := pathsByName[storedName]; exists {
					return fmt.Errorf("%s and %s would both have name=%q; load each with its own --name", other, path, storedName)
				}
				pathsByName[storedName] = path
			}
			var files []client.RuleFile
			var problems []error
			for _, path := range paths {
				content, err := readFileOrInput(command, path)
				var file client.RuleFile
				if err == nil {
					file, err = connection.PutRuleFile(command.Context(), cmp.Or(name, filepath.Base(path)), language, content)
				}
				if problems = append(problems, err); err == nil {
					files = append(files, file)
				}
			}
			if len(files) > 0 {
				problems = append(problems, flags.printResult(command, files, nil, func() { printRuleFiles(command.OutOrStdout(), files) }))
			}
			return errors.Join(problems...)
		}),
	}
	command.Flags().StringVar(&name, "name", "", "name under which the file is stored (default: its base name)")
	command.Flags().StringVar(&language, "language", "", "promql or logql (default: detected)")
	return command
}

func readFileOrInput(command *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(command.InOrStdin())
	}
	return os.ReadFile(path)
}

func printRuleFiles(output io.Writer, files []client.RuleFile) {
	rows := [][]string{{"NAME", "GROUPS", "RULES", "UPDATED"}}
	for _, file := range files {
		rows = append(rows, []string{file.Name, fmt.Sprint(file.GroupCount), fmt.Sprint(file.RuleCount), textform.FormatTime(file.UpdatedAt)})
	}
	textform.PrintTable(output, rows)
}

func printRules(output io.Writer, groups []client.RuleGroup) {
	rows := [][]string{{"FILE", "GROUP", "RULE", "STATE", "EVALUATED", "ERROR"}}
	for _, group := range groups {
		for _, rule := range group.Rules {
			state, evaluated := rule.Type, "not yet"
			if rule.AlertingRule != nil {
				state = rule.State
			}
			if !rule.LastEvaluation.IsZero() {
				evaluated = textform.FormatTime(rule.LastEvaluation)
			}
			if group.IsIncomplete {
				evaluated += " (incomplete)"
			}
			rows = append(rows, []string{group.File, group.Name, rule.Name, state, evaluated, rule.LastError})
		}
	}
	textform.PrintTable(output, rows)
}

func formatAlertLabels(alertLabels map[string]string) string {
	return labels.NewBuilder(labels.FromMap(alertLabels)).Del(labels.AlertName).Labels().String()
}

func printAlerts(output io.Writer, alerts []client.Alert) {
	rows := [][]string{{"ALERT", "STATE", "SINCE", "LABELS", "WAITING FOR"}}
	for _, alert := range alerts {
		rows = append(rows, []string{
			alert.Labels[labels.AlertName], alert.State, textform.FormatTime(alert.ActiveAt), formatAlertLabels(alert.Labels),
			strings.Join(alert.WaitingFor, "; "),
		})
	}
	textform.PrintTable(output, rows)
}
