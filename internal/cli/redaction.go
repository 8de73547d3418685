package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func newRedactionCommand(flags *connectionFlags) *cobra.Command {
	group := newGroupCommand("redaction", "Mask values of a tenant before they are stored")
	group.AddCommand(&cobra.Command{
		Use: "list TENANT", Short: "List the redaction rules of a tenant", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			redaction, err := connection.GetRedaction(command.Context(), arguments[0])
			return flags.printResult(command, redaction, err, func() { printRedactionRules(command.OutOrStdout(), redaction) })
		}),
	}, newRedactionChangeCommand(flags, "add", "Add redaction rules to a tenant", addRedactionRule),
		newRedactionChangeCommand(flags, "remove", "Remove redaction rules from a tenant", removeRedactionRule))
	return group
}

func newRedactionChangeCommand(
	flags *connectionFlags, verb, summary string,
	applyChange func([]client.RedactionRule, client.RedactionRule) ([]client.RedactionRule, error),
) *cobra.Command {
	var selectsCards, needsLuhn bool
	var patterns, attributes []string
	command := &cobra.Command{
		Use: verb + " TENANT", Short: summary, Args: cobra.ExactArgs(1),
		Example: "  epochstore admin redaction " + verb + ` payments --cards --attribute user.email --pattern 'cvv=(?P<value>\d+)'`,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			var rules []client.RedactionRule
			if selectsCards {
				rules = append(rules, client.RedactionRule{Luhn: true})
			}
			for _, pattern := range patterns {
				rules = append(rules, client.RedactionRule{Pattern: pattern, Luhn: needsLuhn})
			}
			for _, attribute := range attributes {
				rules = append(rules, client.RedactionRule{Attribute: attribute})
			}
			if len(rules) == 0 || needsLuhn && len(patterns) == 0 {
				return errors.New("expected --cards, --attribute or --pattern; --luhn needs --pattern")
			}
			isRetry := false // An earlier attempt can have removed a rule, and have lost its response.
			redaction, err := connection.UpdateRedactionRules(command.Context(), arguments[0],
				func(current []client.RedactionRule) ([]client.RedactionRule, error) {
					for _, rule := range rules {
						if changed, err := applyChange(current, rule); err == nil {
							current = changed
						} else if !isRetry {
							return nil, err
						}
					}
					isRetry = true
					return current, nil
				})
			return flags.printResult(command, redaction, err, func() { printRedactionRules(command.OutOrStdout(), redaction) })
		}),
	}
	command.Flags().BoolVar(&selectsCards, "cards", false, "payment card numbers")
	command.Flags().StringArrayVar(&patterns, "pattern", nil, "RE2 expression; with groups (?P<value>...), only those")
	command.Flags().BoolVar(&needsLuhn, "luhn", false, "limit --pattern to matches that pass the Luhn check")
	command.Flags().StringSliceVar(&attributes, "attribute", nil, "key whose whole value is masked")
	return command
}

func findRedactionRule(rules []client.RedactionRule, rule client.RedactionRule) int {
	return slices.IndexFunc(rules, func(other client.RedactionRule) bool {
		other.Name = rule.Name
		return other == rule
	})
}

func addRedactionRule(rules []client.RedactionRule, rule client.RedactionRule) ([]client.RedactionRule, error) {
	if findRedactionRule(rules, rule) >= 0 {
		return rules, nil
	}
	return append(rules, rule), nil
}

func removeRedactionRule(rules []client.RedactionRule, rule client.RedactionRule) ([]client.RedactionRule, error) {
	index := findRedactionRule(rules, rule)
	if index < 0 {
		kind, _ := describeRedactionRule(rule)
		return nil, fmt.Errorf("the tenant has no such rule of kind=%q; see `epochstore admin redaction list`", kind)
	}
	return slices.Delete(rules, index, index+1), nil
}

func describeRedactionRule(rule client.RedactionRule) (kind, argument string) {
	switch {
	case rule.Attribute != "":
		return "attribute", rule.Attribute
	case rule.Pattern == "":
		return "cards", ""
	case rule.Luhn:
		return "pattern with Luhn check", rule.Pattern
	default:
		return "pattern", rule.Pattern
	}
}

func printRedactionRules(output io.Writer, redaction client.Redaction) {
	rows := [][]string{{"KIND", "SELECTS", "NAME"}}
	for _, rule := range redaction.Rules {
		kind, argument := describeRedactionRule(rule)
		rows = append(rows, []string{kind, argument, rule.Name})
	}
	textform.PrintTable(output, rows)
}
