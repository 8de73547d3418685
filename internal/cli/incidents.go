package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func newIncidentsCommand() *cobra.Command {
	flags := &connectionFlags{}
	group := newGroupCommand("incidents", "List, update and export incidents, which group alerts, reports and notes")
	flags.registerInteractive(group)
	group.AddCommand(newListIncidentsCommand(flags), newShowIncidentCommand(flags),
		newUpdateIncidentCommand(flags, &cobra.Command{
			Use: "create", Short: "Open an incident without an alert", Args: cobra.NoArgs,
			Example: `  epochstore incidents create --title "Refunds are slow" --report $id`,
		}),
		newUpdateIncidentCommand(flags, &cobra.Command{
			Use: "update ID", Short: "Add a note or a report, confirm the cause, hold the snapshot or close", Args: cobra.ExactArgs(1),
			Example: `  epochstore incidents update 7 --note "Rolled back." --cause "ledger 1.4.2" --hold 7d --status closed`,
		}))
	return group
}

func parseIncidentID(text string) (int, error) {
	id, err := strconv.Atoi(strings.TrimPrefix(strings.TrimSpace(text), "#"))
	if err != nil {
		return 0, fmt.Errorf("incident ID=%q is not a number", text)
	}
	return id, nil
}

func newListIncidentsCommand(flags *connectionFlags) *cobra.Command {
	var beforeID, limit int
	command := &cobra.Command{
		Use: "list", Short: "List incidents, the newest first", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			incidents, err := connection.ListIncidents(command.Context(), beforeID, limit)
			return flags.printResult(command, incidents, err, func() { printIncidents(command.OutOrStdout(), incidents...) })
		}),
	}
	command.Flags().IntVar(&beforeID, "before", 0, "only incidents with a lower ID")
	command.Flags().IntVar(&limit, "limit", 50, "number of incidents to list")
	return command
}

func newShowIncidentCommand(flags *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "show ID", Aliases: []string{"export"}, Short: "Print an incident as one page of Markdown", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			id, err := parseIncidentID(arguments[0])
			var incident client.Incident
			var page string
			if err == nil && flags.isJSON {
				incident, err = connection.GetIncident(command.Context(), id)
			} else if err == nil {
				page, err = connection.ExportIncident(command.Context(), id)
			}
			return flags.printResult(command, incident, err, func() { command.Print(page) })
		}),
	}
}

// newUpdateIncidentCommand completes command, which creates an incident if it has no argument.
func newUpdateIncidentCommand(flags *connectionFlags, command *cobra.Command) *cobra.Command {
	var update client.IncidentUpdate
	command.RunE = flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) (err error) {
		var incident client.Incident
		if len(arguments) == 0 {
			incident, err = connection.CreateIncident(command.Context(), update)
		} else if incident.ID, err = parseIncidentID(arguments[0]); err == nil {
			incident, err = connection.UpdateIncident(command.Context(), incident.ID, update)
		}
		return flags.printResult(command, incident, err, func() { printIncidents(command.OutOrStdout(), incident.IncidentSummary) })
	})
	command.Flags().StringVar(&update.Title, "title", "", "title")
	command.Flags().StringVar(&update.Note, "note", "", "text for the timeline")
	command.Flags().StringVar(&update.Report, "report", "", "ID of an investigation to add")
	command.Flags().StringVar(&update.ConfirmedCause, "cause", "", "the confirmed cause")
	command.Flags().StringVar(&update.Hold, "hold", "", "how long to keep the report's snapshot, up to 30d; 0s ends the hold")
	command.Flags().StringVar(&update.Status, "status", "", "open or closed")
	command.Flags().StringVar(&update.Author, "author", "", "name for the timeline")
	return command
}

func printIncidents(output io.Writer, incidents ...client.IncidentSummary) {
	rows := [][]string{{"ID", "OPENED", "STATUS", "TITLE", "CAUSE"}}
	for _, incident := range incidents {
		cause, _, _ := strings.Cut(incident.LikelyCause, ". ")
		if cause != "" {
			cause = "likely: " + cause
		}
		rows = append(rows, []string{
			strconv.Itoa(incident.ID), textform.FormatTime(incident.CreatedAt), incident.Status, incident.Title, cmp.Or(incident.ConfirmedCause, cause),
		})
	}
	textform.PrintTable(output, rows)
}
